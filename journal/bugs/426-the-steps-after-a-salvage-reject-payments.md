# 426. The steps after a salvage reject confirmed payments for good

**Found by** independent testing of the fix of bug 321.

**How it showed.** A payment and then a freeze were lost, as were a payment and a closing, and a hold and its release. The guide had the second of each pair sent first. The payments were rejected for good, the closing swept the shop's 400 to the heir, and the hold stayed open.

**Cause.** No lost payment or hold passes the pause, and the guide put every freeze, closing and release before `resume`.

**What failed.** The guide set aside whatever followed a deferred request until after `resume`. A card could then pay before its freeze was back.

**Fix.** `resume --only FILE` lets the listed keys through the pause, so every request is sent in its first order while nobody else can pay. [The decision](../decisions/pause-after-a-salvage.md) has the options. It costs the operator one more step.

**The test** is `an_exposed_account_pays_nothing_new_until_it_is_resumed`. `order_of_steps.py` in `scripts/salvage` follows the whole guide, while a thief taps the card after each step.
