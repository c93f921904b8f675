# The store's clock is a witness

**The problem.** Bugs 6, 33, 54, 55, 71, 442 and 443 each ended in a proof that the nodes cannot tell a wrong time from a right one. Each proof counted only the nodes' clocks.
Bugs 260 to 262 and 444 came from the timer that every new hold had. The rule is now that a wrong clock may cost a wait, and never a wrong answer.

## What the store's clock may decide

| option | verdict |
| --- | --- |
| It dates everything. | Lost on paper. A bucket tells whole seconds, and one wrong clock would date entries. |
| Wait whenever it differs. | Lost on paper. A file server that drifts would stop a sound cluster, and so would a step of all nodes that their counts refute. |
| It has a vote like any clock. | Built first, in `1c0b53f1`, and lost. A leader whose clocks ran twice too fast carried an old reading along, so the store seemed to side with it, and a key 25 s early was paid. A store on one node's machine would also give that clock two votes. |
| It is needed where no count bears out a majority. It vetoes any winner, and votes only while fresh, and for a clock that some node has counted up to. | Chosen. |
| The same, and it is ignored while a count bears out the majority. | In the same commit, and lost: a cluster that was frozen whole misdated for ever. Now a jump ahead of the store's clock ties the clocks, and drift does not. |

The reading comes with each look at the fence, so no message or format changes. A bucket's costs no request, and a folder's one `futimens`.

**The price.** The store's clock can now stop new transfers: if it jumps ahead, or differs after a restart of all nodes or while most are out of reach.
A leap of every node's monotonic and wall clock that the store's shares, as on one machine, now passes for a pause and shortens holds. That is the price of ending bug 55, since the two look the same.
So is this: a minority that restarts with clocks as wrong as the store's expires holds early, where it used to keep them.

## What confirms a new hold's date

| option | verdict |
| --- | --- |
| The acknowledgements of its entry | Lost on paper. The entry is dated by then, and a quorum that was frozen together bears itself out. |
| A look at the store for each batch | Lost on paper. It puts S3 in each opening's path, and misses a freeze of under two seconds. |
| A check that began after the request came | Chosen. It is the very condition on which the timer was dropped, only before the entry. |

30 holds in 3 s now cost 180 questions, for 24, among 12 nodes or 80. With followers 45 ms away an opening takes 90 ms more.
If the check is slow, or finds no majority, the hold gets a timer as before, since right clocks must not wait for dead nodes. That leaves [bug 445](../bugs/445-a-hold-from-a-minority-outlasts-an-outage.md).

## What could not be deleted

The plan was to delete the timers, the deadlines and the sums of jumps. That was a wrong guess. They are what keeps a hold whole when one time server steps the nodes and the store together,
which on one machine is every step, or while the store is away. Without them promise 25 would be narrower. So `time` and `holds` have grown, by about 350 lines.

## What the seeds found

The judge now also checks dates while most clocks are wrong and the store's is right. Of 800 seeds of `leaps`:

- Five dated entries minutes ahead. A second leap had made the wait for the store seem over.
- Two began the feed at a wrong date, in a tie before any time had been logged.
- Many stuck on a draft of the guard against fast clocks, which ignored the packets of clocks that were far ahead.
