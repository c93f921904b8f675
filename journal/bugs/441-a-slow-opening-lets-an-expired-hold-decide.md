# 441. A hold whose opening commits slowly decides payments after its date

**Found by** independent testing with hung disks.

**How it showed.** Both followers' disks hung for longer than a hold of 1 s. After its `expires_at` a capture was paid, and a payment rejected.

**Cause.** Only holds that had been applied were looked at.

**Fix.** `Proposals` keeps the dates of the holds in flight, and their payers' new payments wait from then on.

**Cost.** One more look-up for each payment, in a set that is usually empty. It was not measured.

**Tests.** `a_hold_whose_opening_is_not_applied_by_its_date_decides_no_payment` fails without the fix.
