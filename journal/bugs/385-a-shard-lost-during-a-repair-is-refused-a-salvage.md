# 385. A shard that is lost during a repair is refused a salvage

**Found by** independent testing of the operator's tools.

**How it showed.** A second machine was lost just as a repair swapped the voters. Status advised a salvage, which said that no shard had lost its majority.

**Cause.** The survey was content with a quorum of any roster, even one that was only in the log and could never be committed.

**Fix.** It needs a quorum of the applied roster and of every later one. It costs nothing.

**The test** is `a_shard_that_loses_a_second_voter_while_the_first_is_replaced_has_stopped`.
