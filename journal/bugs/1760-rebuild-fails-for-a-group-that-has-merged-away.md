# 1760. `rebuild` fails for a group that has merged away

**Found by** a tester, once, in a random run on real processes. Nothing was lost.

**How it shows.** A node that was cut off during a merge still has its replica of the group that ended. `rebuild` takes that for a shard, and rightly refuses it as late.
It then exits with 1 and advises a salvage, although every shard has been rebuilt.

**Fixed.** A replica that is refused as late is left out of the result if another group owns its keys in a later epoch. It is still asked, and any other refusal still counts.

**Test.** `only_a_late_replica_whose_keys_have_a_later_owner_is_left_out` in the client library has the rule alone. Five staged tries did not show the fault again, so the command has not been run on it since.
