# What we build on, and what we wrote ourselves

The rule: a library for everything except the ledger's own idea. The figures marked † are from trials made before
the project began, on the same kind of machine.

| need | choice | why, and what lost |
| --- | --- | --- |
| consensus | `raft` 0.7 | A plain state machine, so the simulator can run it and many groups can share a log. `openraft` is better maintained, but is made of async tasks, and 1,000 idle groups took 47% of a core against 3%†. |
| wire | length-prefixed `postcard` frames on `mio` | 4 to 5 µs a request, nearly all in the kernel, against 28 to 40 for unary gRPC†. Postcard has no field tags, so frames and files carry a version. |
| HTTP | `axum` | About 11 µs a request†. It sits outside the node, as an ordinary client. |
| account table | our own, one small table a bucket; `branches` for the prefetch instruction | One big table stalled 2 s when it grew†. Small ones of `hashbrown` cannot be prefetched, and a payment was half as dear again. See [store.md](store.md#narrow-accounts-and-one-cache-line-a-search). |
| node addresses | `smol_str` | A short one is held inline, so forwarding a message allocates nothing for its two addresses. |
| keyed hash | `ahash` | SipHash made a payment 30% dearer in the ledger. See [keyed-hashes.md](keyed-hashes.md). |
| log | our own | `raft-engine` and `fjall` both kept half a log without a word when its middle was damaged†, and neither runs on a fake disk. See [log.md](log.md). |
| gossip | our own, in one file | See below. |
| history check | our own | A general linearizability search gave no verdict at 20 concurrent operations on one account†. Sequence numbers remove the search. See [checker.md](../verification/checker.md). |

## Living with `raft` 0.7

It has six known traps. `crates/node/src/consensus` is the only place that touches the crate, and handles each:

| trap | what we do |
| --- | --- |
| `batch_append` can make replicas diverge | It stays off. One entry holds many transfers instead. |
| ReadIndex gives a stale read if a context is seen twice | No ReadIndex: see [reads.md](reads.md). |
| A read before the leader's first commit is dropped | Likewise. A replica takes requests only after applying an entry of its term. |
| A removed leader goes on leading | A leader never proposes its own removal, and steps down if its predecessor did. |
| A follower that lost entries panics | It never follows: see [vouching.md](vouching.md). |
| Election timeouts come from the thread's generator | We set one from the node's seed before every tick. |

Reading its source showed three more:

- **Its quorum check has the period of the election timeout.** At 250 ms, a group with a 300 ms round trip could never
  keep a new leader. We step down by our own rule, after 450 ms of silence from a majority.
- **A leader's messages are not held for its own hard state.** That is safe when winning took a round trip, but a sole
  voter wins at once, and could hand a learner entries of a term that it then forgets. We hold them.
- **With asynchronous writes, a campaign between taking a snapshot and syncing it reads entries that are gone**, and
  panics. Snapshots therefore bypass the crate: a replica that takes one starts a fresh Raft state from it, just as
  after a restart.

### Its fixes since 0.7.0

We read the titles of the 28 commits to its source up to December 2026, and the changes of the first three below. None is about joint consensus, and none needs a copy of ours.

| upstream | for us |
| --- | --- |
| #557: a stale rejection can set a probed follower's next index below its matched one | It resends entries that the follower has, for a heartbeat. If they are trimmed, the next heartbeat's answer moves the index on (`notice_snapshot`). |
| #530: a campaign reads all unapplied entries at once | They are in memory already, and bounded by the log's budget. |
| #589: the buffer of unstable entries never shrinks | It keeps the capacity of the largest burst, and one entry holds many transfers. |
| #604, #499, and #537 with #543 and #561 | They concern ReadIndex, `request_snapshot` and applying unsynced entries, which we do not use. |

The known stall of a change that is applied only on commit (etcd's issue 12359) was mended before 0.7.0, by a commit index in votes. Our encoding of messages carries it.

## Why not `foca`

SWIM gives two things, a member list and failure detection. We need no failure detector: a leader sees its own
followers' silence much sooner, and placement asks nodes directly. And its list did not converge at 1,000 nodes
without a full exchange of our own†. That exchange, plus pushing news, is all that was left, so it is all that
`crates/node/src/gossip.rs` holds.
