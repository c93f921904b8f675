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

**Keys from before `pennyrail upgrade`** have no claim, so each paid once more with another payee. That is fixed too.

- A shard keeps a *horizon*, before which every such key is dated. A cluster that is founded in format 7 starts with a horizon of 0, and never asks anything.
- In an upgraded one, a shard's first top-up asks every shard for the latest date of any key of its cashiers, and logs the answer. To be asked puts a shard in format 7, so the answer stays true.
- A new key that is dated before the horizon takes one question for each shard. Then each cashier that has it, or may have forgotten it, is searched. It is a conflict if one has it, and is claimed as usual if none has.

| option | verdict |
| --- | --- |
| Refuse new keys that are dated before the upgrade | It breaks promise 15. |
| Claim every old key at the upgrade | That is a commit and a look-up in the archive for each top-up there has ever been. |
| Take the date of the upgrade as the horizon | Keys may be 10 s ahead, so every top-up of those seconds would ask every shard. It is also wrong: in the simulator, a shard paid without a claim after `upgrade` had been confirmed. |
| **Ask the shards for the latest key that they have** | Built. It needs no clock, and leaves only the top-ups that were in flight. |

It was measured once, with a debug build on three busy cores: three nodes, four shards, and batches of 50 top-ups through a rolling upgrade from `0765af22`. None of 719,500 was rejected.

| | median | slowest |
| --- | --- | --- |
| a batch, before `upgrade` | 10 ms | 32 ms |
| from 1 s before it to 2 s after | 14 ms | 64 ms |
| later, with claims alone | 15 ms | 52 ms |
| an old key that the cashiers remember, or have never seen | 16 ms | 23 ms |
| one of a date that they have forgotten, at a store that takes 20 ms | 169 ms | 464 ms |

That archive was small, and few searches reached the store. In a large one, such a key may take 1,023 searches, 32 at a time. Neither that nor the walk of the cashiers' buckets was timed at full size.
If a cashier has used a key that was dated far ahead, each top-up asks every shard until that date.

**What no fix can avoid.** While a shard is down, a key from before the horizon waits, since only that shard knows whether it has paid. So does every top-up of a shard that has no horizon yet.
The silent shard may merely be cut off, be still in format 6, and be paying any key at all. To pay without hearing from it could pay twice, and to refuse for good would break promise 15.

The tests are `a_key_from_before_the_upgrade_pays_no_other_payee_and_an_unused_one_pays_once` and `a_top_ups_key_from_before_the_upgrade_pays_no_other_payee`, which both fail without the fix, and `fresh_keys_after_the_upgrade_wait_for_no_third_shard`.

**Test.** `one_key_pays_one_payee_in_a_race_and_after_it_has_been_forgotten_and_merged`, which was seen to fail without the fix. The script that first showed it now sees one payment.
