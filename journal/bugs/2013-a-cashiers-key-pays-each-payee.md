# 2013. One key from `cashier:PNY` paid each payee that it was sent with

**Found by** a reading of the guide to top-ups, which only warned of it, and then shown on real processes, on `0765af22`. It broke promise 3. **Fixed** in format 7.

**Cause.** The payee chooses the cashier, and a key belongs to its payer. So another payee reached another cashier, to which the key was new.

**Fix.** Before a cashier judges a new key, its leader claims that key at a *register*, which the key alone chooses. A second cashier's claim gets a conflict. [The decision](../decisions/cashiers.md#one-space-of-keys) has the designs that lost.

**Cost.**

- A top-up takes two commits in turn and two records, and leaves the bundles. A retry takes neither. It was not timed.
- It needs the register's shard as well as the cashier's.
- The Parquet files have a new kind of row, `key_claimed`.
- A key whose claim was made, and whose payment then timed out, conflicts with another payee though it has paid nobody.

**What is left.** A key that was first used before `pennyrail upgrade` has no claim. Nor has one that a restore lost and that was reinstated in the pause. Sent with another payee, those pay once more.

**Test.** `one_key_pays_one_payee_in_a_race_and_after_it_has_been_forgotten_and_merged`, which was seen to fail without the fix. The script that first showed it now sees one payment.
