# 1733. A shard waits for its crew, and neither `rebuild` nor `trust` frees it

**Found by** seed 71 of `zones`, after scribes had dealt the seeds afresh. **Open.** No invariant broke, and no answer was wrong.

**How it shows.** Four nodes are in three zones, so there are no scribes. The leader n3 records n2 as out. It then comes back on a disk from before its replica was made, and n1 reboots.
n2 wins, and awaits its crew. A rebuild from n1 is refused as late, and one from n2 as out. The shard has no leader 30 s after all faults have healed.

**Two things stand in the way.**

1. n2 refuses nearly every request as overloaded, with room for 8. The simulator's operator shares a client with callers, and its command waits in that client's throttle behind their calls, for good.
2. With the operator on the other client, the commands arrive, and `trust` trusts nothing. It names no lost disk, since n3 is up. Whether the product or the simulator's operator is at fault there was not traced.

So the first guess, that only the shared client was to blame, was wrong. A salvage was not tried.

**Seed 129 of `replicas`** looks like the first cause alone: the winner never answers the operator's rebuild, and its follower is refused as late. In both seeds a waiting group is the receiver of a handoff. In this one the giver sends it 148 imports a second, which wait and are then refused. They may take four times the callers' room, so they keep the node full.
A real node has far more room than 8, so this half probably needs the simulator's small limit. A winner that awaits its crew could refuse imports at once, and the operator could have a client of its own.

**Tests.** `known_bug_1733_*`, one for each seed.
