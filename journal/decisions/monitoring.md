# Seeing a whole cluster from any node

**The problem.** There is no master, so no node knows the whole cluster's load or health. The dashboard wants both each
second, from any node, for any number of viewers, on up to 1,000 nodes, and without slowing a payment.

**Options.** Only the last was built, so there are no figures for the others.

- *Each viewer asks every node.* That is 1,000 calls a second for each open page.
- *Gossip the load.* Every node would hear of every shard each second, whether or not anybody looks. It would also put
  facts that go back and forth among hints that only move forward, which is what makes gossip simple here.
- *Add it up along a tree of nodes.* It is fresh at any size, but a dead inner node hides its subtree just when it is
  wanted, and it is one more protocol in the node.
- *One survey on the viewer's node, shared and rationed.* Chosen. It is an ordinary client, so `pennyrail status` is the
  same code, and works when no shard does. It asks about 100 nodes a second at most. The price is that a cluster of 1,000
  is seen only every 10 s. `crates/monitor/tests/surveys.rs` holds 50 impatient viewers of 200 scripted nodes to that bound.

**A handoff is over between two surveys**, so each node remembers its last 32, with their reasons and gaps.

**A payment costs** the node one search of 19 bounds, three additions, and a look at its response. There is no atomic and
no lock: the counts are plain fields, and the Prometheus client sees them only when it is scraped.

**What the screenshots showed** that no assertion had:

- A split's gap fell from 11 ms to 0.5 ms when its leader was killed. The figure then came from a follower, which hears of
  the seal late. Now only the leader that released it is believed, and otherwise the gap is blank.
- During four merges, 121,000 accounts read as 170,000: the receivers counted their staged copies.
- With a node dead, the page said that an idle one could be switched off, just when the repair needed it.
- On a fixed scale 1,000 shards were all the same pale blue, and on a relative one an idle cluster looked hot. The scale is
  now the busiest shard, but no less than an even share of 8,000 a second.

**Not shown.** The page has been run on 1,000 real shards of one node, and on made-up data for 1,000 nodes, but not on
1,000 real nodes.

**The alerts.** A test finds each metric that they name, and `docs/guides/alerts.test.yml` fires all twelve on made-up series, and none
just short of their thresholds. `.ci/run` does not run that file. Five were also seen to fire once, in Prometheus 2.42 on a real
cluster of three that lost its archive and then two nodes: `ArchiveDown`, `ArchiveBudgetHalfSpent`, `NodeDead`, `ShortOfReplicas`
and `KeysNotServed`.
