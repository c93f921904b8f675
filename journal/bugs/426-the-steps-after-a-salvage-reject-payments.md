# 426. The steps after a salvage reject confirmed payments for good

**Found by** independent testing of the fix of bug 321.

**How it showed.** A payment and then a freeze were lost, as were a payment and a closing, and a hold and its release. The guide had the second of each pair sent first. The payments were rejected for good, the closing swept the shop's 400 to the heir, and the hold stayed open.

**Cause.** No lost payment or hold passes the pause, and the guide put every freeze, closing and release before `resume`.

**Partial fix.** The guide keeps each account's first order: what follows a deferred request waits until after `resume`. Any other freeze is still sent during the pause. Resuming before all requests would have brought bug 321 back for every frozen card.

**Still open.** A card with a lost payment before its lost freeze can pay between `resume` and that freeze, unless its callers are kept away. Letting an admin's requests pass the pause would close that. The new steps have not been run as a whole.

**To see it,** run `order_of_steps.py`, which follows the former steps, in [scripts/salvage](scripts/salvage).
