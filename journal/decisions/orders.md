# How a new voter gets the orders

**The problem.** An order is confirmed on a majority of the first shard's voters, outside its log. A later voter learned it only by gossip ([bug 13](../bugs/13-confirmed-orders-are-lost.md)).
With gossip of orders dropped, the simulator lost a confirmed edit after a single repair.

| option | what it takes | verdict |
| --- | --- | --- |
| Orders in the shard's log | A command, and state in snapshots, digests and backups. Only format 4 could have it, so both protocols would run until format 3 ends, with a handover between them. | Not built. It adds the most code, and leaves format 3 open. |
| The learner keeps them before its promotion | A read of a quorum, since the leader may lack an order; a write to the learner; a gate in the repair; a rule for orders in between. | Not built. It misses the voter that a power cut puts back, which is vouched for without ever being a learner. |
| Orders travel with the shard's own messages | One function over each outgoing packet, with no state, timer or new message. | **Chosen:** `crates/node/src/membership/succession.rs`, 50 lines. |

A vote, a roster and a leader's first entry are where Raft itself hands its log on. With the orders at the head of the same packet, its argument covers them too.
They are ordinary gossip, so a node of release 0.1.0 takes them, and it holds in format 3 once the first shard's nodes run this build.

**The cost** is every node's record with each such message of one shard: by calculation about 80 KB at 1,000 nodes, at an election or a change of roster. A payment's packet pays one look at each entry.

**What else the argument needed.** Writing it down showed three more gaps.

- A node with no replica counted as a keeper, though it cannot know that the leader has been deposed. It counts only beside a sole voter.
- The leader took its keepers from its routes. It takes them from its own roster.
- A backup held the policy that its gathering node had heard of. The first shard's answers bring it.

**A wrong guess.** The first version compared a message's number on the wire with the `raft` crate's, and so sent nothing with votes. `an_order_outlasts_a_repair_by_a_leader_that_was_not_its_keeper` caught it.

**Later.** A leader that was elected by such votes has every order. So once no voter can run 0.1.0, the first round of each order can be deleted.

**Format 6** has the first option after all: see [orders-in-the-log.md](orders-in-the-log.md).
