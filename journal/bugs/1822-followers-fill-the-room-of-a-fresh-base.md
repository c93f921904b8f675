# 1822. Followers' entries fill the room that a fresh base needs

**Found by** `finding` 60000219, `trust` 60000119, and seed 60000524 of three kinds. No release had it. **Changed, but the cause is not proved.**

**How it showed.** With no fault, no cut was whole in 20 s. Every leader had its copy ready at a round's first poll, and had begun another by the second. So the entry of the cut had been trimmed as soon as it was applied, as in [bug 1331](1331-a-gap-starves-the-fresh-base.md).
The three seeds whose limits were read give a node room for two entries in all. No real node has so little, though it may be as short of room in another way.

**Probable cause,** from the messages and the code. Each of a node's two followers keeps the last round's cut. The next poll lets them drop it, but they do so only when they next apply an entry, which is after the leader has applied its own and found no room.

**Change.** A replica trims its log at the poll.

**Not chosen.** A follower with a gap could keep nothing. But it then lacks what follows each fresh base too, and could never take over the trail.

**No test.** `finding` 60000219 passes, but its course may have moved. Two stories with those limits passed without the change too, under 12 and 60 seeds, and were not kept.
