# 2008. One leader without the archive stops whole cuts

**Found by** independent testing of backups and the standby, on `0765af22`. It breaks promise 40.

**How it showed.** One leader could not reach the store. Every shard served, but a roll lost 26 to 28 s.

**Cause.** Only a leader stored its shard's entries, only the first shard's wrote waybills, and such a leader gives way after 30 s.

**Fix.** A follower of the first shard runs the rounds once its leader's polls have stopped for 1.5 s. In format 7 a follower also ships for a leader whose probe of the archive stalls while its own does not. [The decision](../decisions/shipping.md#while-one-node-cannot-reach-the-archive) has the designs that failed.

Only a leader makes a fresh base. So once a gap has lasted for two seconds, the shard's nodes probe the archive, and a leader whose probe stalls hands over to a voter whose probe does not. `a_leader_that_cannot_store_a_fresh_base_gives_way_*` shows it.

**Tests.** `whole_cuts_go_on_while_one_leader_cannot_reach_the_archive`, with a store that refuses and one that is silent, for the first shard's leader and for another. The `lasting` seeds have that fault, and now demand fresh cuts.

**Cost.** One empty object every 0.4 s from a node whose upload lasts longer than that, and from its followers while it is stalled. Four fields of polls and their answers, in format 7.
