# Scouts: one node in 32 looks at the fence

## The problem

Only the store's clock shows that every machine in reach was frozen, so format 6 had each node look at the fence once a second. A look is three reads. That is 3,000 a second at 1,000 nodes, where S3 promises 5,500 for a prefix,
and about $3,000 a month. A lease of 20 s would alone need a look every 2 s.

## The options

All but the last were weighed on paper.

| option | reads a second for each node | why not |
| --- | --- | --- |
| A look for the clock alone, with one read | 1.1 | It is still one for each node, and does nothing for a short lease. |
| Only leaders look each second | up to 3 | A large cluster has a shard for each node. |
| Each packet says when a look last bore out the sender's clock | far fewer | It needs an argument of its own about skew and delay. Holds need a look that began after their opening, and a lease needs a question, so it serves neither. |
| **A node asks a scout, which answers from its next look** | 0.23 | It costs each node a packet each way, every 0.7 s. |

The last needs no new argument: the look began after the question came, so it is a look of the asker's own that began when it asked. A report only resets the asker's own timer of a second.
So there is no failure to handle, and a freeze is noticed as soon as before.

## Numbers

Forty simulated nodes, so two scouts, for a minute. Without scouts they look 2,400 times.

| | looks |
| --- | --- |
| the default lease | under 280, of which 160 are the scouts' |
| a lease of 20 s | 361 |
| the same, in the minute after both scouts are killed | about 500 |

Among 300 real processes, a node's thread for the fence took 0.4 to 0.6 ms a second.

## A wrong guess

The first report lent the scout's lease, as a peer's loan does. With a lease of 20 s the nodes then looked 721 times. A loan excuses no more of the other clocks' gains than the lender's own, so those gains add up until the node looks itself.
A report needs no such limit, since its look is later than the question whatever the scout's clocks have done. What is left comes from the simulator's uptimes, which run a tenth slow.

The first test of a freeze missed a planted bug that ignores the report's time, since its leader was itself a scout.

## Left as it is

- Up to 100 nodes, a leader that opens holds follows them with up to four looks a second of its own.
- Each node still checks the archive every 3 s, which reads the cluster's id there and writes a trial mark.
- A node that cannot reach the fence finds that out within 30 s, as in `7e23de0a`.
