# What grew with the cluster, at a thousand nodes

[Letters](letters.md) has the receipts. This page has the rest of what was found by reading, by a simulated power cut of 1,000 nodes, and by playing parts of `scenarios/thousand-on-one.toml`.

## Changed

| what grew | change | evidence |
| --- | --- | --- |
| One sealed range spoils an audit's cut. | After two lost cuts, a large cluster's audit asks for a *lull*: no leader seals for 1.5 s, once in 4 s at most. | Among 32 shards that split and merge without pause, an audit gave up. With the lull all were answered within 0.7 s. |
| A backup called every leader directly, 25 times a second. | Its calls cross the overlay, and its rounds are a quarter of a millisecond apart for each shard. | Among 1,000 simulated nodes, no node sent over 0.2 MB for a backup. |
| Every node sent every route to all of its fingers. | A binomial tree, beyond 64 nodes. | It was 2.4 MB a node after a power cut of 1,000, and 98% of what they sent. See below. |
| A node that could not enrol yet fetched every node's record from three new peers, five times a second. | It fetches them only from a voter that has shown a vouched replica, and draws a new shard once a second. | By reading. |
| The overlay was built five times a second. | It is built after a change, and kept for a millisecond for each shard. | By reading. |
| Leaders scanned every stream's cursor four times a second, and each cut allocated for each. | The scans are rarer in proportion beyond 256 streams, and a cursor's usual two steps are inline. | By reading. |
| With all nodes down, a caller dialled each shard's nodes many times a second. | Rounds are 2 ms apart for each suspected shard, once an informant has refused too. | 13,038 dials in 3 s among 512 shards, and under 4,500 after. |
| When every node was slow, every path seemed to have failed, and each node went direct to hundreds. | After a burst of 32, it adds four such peers a second. | A node had 428 open files after a power cut of 512, against 104 before it. |

A model of 1,000 nodes compared the ways to push a route. Ten are dead, three announce it, and each pushes twice a second.

| a node passes it to | copies for each node | nodes reached | median, and nearly all, in s |
| --- | --- | --- | --- |
| all 10 fingers | 9.9 | all | 0.4, 0.6 |
| its branch of a binomial tree | 1.4 | 99.4% | 0.8, 1.7 |
| **that, its successor, and one random finger** | 3.5 | all | 0.7, 1.1 |
| the same, with two random fingers | 4.8 | all | 0.6, 1.0 |
| its successor, and three random fingers | 4.0 | all | 0.8, 1.3 |

The other cure for the audit is to count a sealed range's frozen records. [That is wrong](audit.md) unless the receiver knows the giver's cut number at the seal, which would change the closing parcel. It would
also leave the giver that is merged away between an audit's two questions. So it was not built.

## The rehearsals

Each row is one run of a share of the scenario, with the nodes' folders in memory, on a machine that was also compiling. No run gave a wrong answer.

| nodes | cores | share of the load | splits, merges | audits answered, of 66 | verdict |
| --- | --- | --- | --- | --- | --- |
| 128 | 8 | an eighth | 52, 69 | 64 | passed |
| 256 | 16 | a quarter | 119, 154 | 64 | passed |
| 512 | 16 | a half | 325, 388 | 56 | **failed**: 22 ranges stalled after the power cut, and the drill took a move that had just begun for a leftover |
| 512, with the tree and the spaced dials | 16 | a half | 261, 322 | 32 | **failed**: 42 stalls. The drill kept one node's folder locked, so one shard never returned, and the money was not added up |
| 500, with every change | 16 | a quarter | 114, 146 | 59 | passed |

At half of the load, the nodes took 14 to 15 of the 16 cores before the power cut, and had none to catch up with. **The last run has less load, so it does not show that the changes cure those stalls.**
`thousand-on-one-light.toml` is twice that run. `thousand-on-one.toml` is unchanged, and probably needs more than 32 of these cores, on which a wake-up costs about 0.1 ms.

The nodes' own reactions made the overload worse. [Bug 186](../bugs/186-trouble-made-work-among-a-thousand-nodes.md) lists them. With those fixed, a quarter of `thousand-on-one.toml` passed in one run of 250 nodes on 8 cores, without LTO.
It made 76 splits and 108 merges, and 63 audits were answered. At the peak the nodes took 5.4 cores. The drill took 8 s to have them all running after the power cut, and the p99 was back to 30 ms 3 s later.

## Left as it is

- **Every node still hears of every change of route**, so gossip's bytes follow the cluster's rate of splits, merges and elections. Its packets are capped.
- **A drain or release moves every node's record** among the first shard's voters, about 0.7 MB at 1,000 nodes, by arithmetic. The proof that two drains see each other rests on that, and only an operator's order pays it.
- **A revocation calls every node, and needs a majority of every shard.** That is what lets a starting node trust the majority of any one shard. It is in force on every node that answered, even if a dead shard keeps it unconfirmed.
- **Each shard writes a file every 10 s**, which is 35 million a day among 4,000. Rarer files would lengthen what a salvage can lose, and the time for which old copies pass for the latest. They need compaction, which was not built.
- **One node makes all of an audit's or a backup's calls**, and `status` asks every node. The census behind `/readyz` was a tree already.
- **A backup needs all copies ready at once**, and an election restarts one. So it needs a pause in failures that is as long as one shard's copy.
