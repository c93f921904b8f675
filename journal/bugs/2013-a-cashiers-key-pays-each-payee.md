# 2013. One key from `cashier:PNY` paid each payee that it was sent with

**Found by** a reading of the guide to top-ups, which only warned of it, and then shown on real processes, on `0765af22`. It broke promise 3. **Fixed** in format 7.

**Cause.** The payee chooses the cashier, and a key belongs to its payer. So another payee reached another cashier, to which the key was new.

**Fix.** Before a cashier judges a new key, its leader claims that key at a *register*, which the key alone chooses. A second cashier's claim gets a conflict. [The decision](../decisions/cashiers.md#one-space-of-keys) has the designs that lost.

**Cost.**

- A top-up takes two commits in turn and two records, and leaves the bundles. A retry takes neither. It was not timed.
- It needs the register's shard as well as the cashier's.
- The Parquet files have a new kind of row, `key_claimed`.
- A key whose claim was made, and whose payment then timed out, conflicts with another payee though it has paid nobody.

**Claims that are lost.** A restore loses a claim with its top-up, and a reinstated top-up made none. A salvage could lose a claim and keep its top-up.

- `resume --only` now lets a listed top-up's claim through the pause too, and the top-up claims as any other does. One that is paused or held back claims nothing, so a wrong payee cannot take a lost key first. The test is `a_reinstated_top_ups_key_pays_no_other_payee`.
- A salvage claims again for each top-up that it keeps or rebuilds, if the register's state may be from before it. The test is `a_top_up_that_survives_gets_its_lost_claim_again`, in the ledger alone.

Both tests were seen to fail without their fixes. After a conflict at a cashier the command line now advises `find`, since `transfer` would look only at the wrong cashier. A listed top-up now needs its register's shard, and `resume --only` again if that has a new leader.

**Open.** A key that was first used before `pennyrail upgrade` has no claim. Sent with another payee, it pays once more. `known_bug_2013_*` shows it. These cures were weighed, and none has been built:

| option | what stands in its way |
| --- | --- |
| Refuse new keys that are dated before the upgrade | It breaks promise 15. |
| Claim every old key at the upgrade | That is a commit and a look-up in the archive for each top-up there has ever been. |
| For a key that is dated before the upgrade, look in all 1,024 cashiers | No date of the upgrade is stored. Every top-up of the upgrade's first 10 s may be such a key, so payments would stall then. |
| The same, with one question for each shard | The next to try. It needs that date as a cursor, a new operation, and a look-up over many accounts. Such a key would wait for every shard. |

**Test.** `one_key_pays_one_payee_in_a_race_and_after_it_has_been_forgotten_and_merged`, which was seen to fail without the fix. The script that first showed it now sees one payment.
