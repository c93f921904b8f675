# The handoff

**The problem.** A range of accounts must pass from one Raft group to another, on other machines, under load. There must
never be two owners, the wait must be short, and a lagging replica must not hold it up.

**What real systems taught.**

- CockroachDB, TiKV and YugabyteDB split in place. That is quick, but adds no capacity until replicas move. The first two
  also merge in place, which needs every replica of the vanishing side nearly current and on the same machines as its
  sibling. With one replica far behind, they cannot merge.
- Spanner, MongoDB and Vitess copy in the background, then freeze for the last changes. It costs a copy, and needs only
  majorities. We do this, with one protocol for both directions.
- Undoing a freeze is where data gets lost. Valkey's freeze ends on a timer; TiKV once rolled a merge back on one
  replica's word. So commit and abort are decided in one log, the giver's, and nothing undoes a seal.
- A write that is admitted before a fence can commit after it (Vitess). So we check ownership at apply.
- Retry records that stay behind in a split let a write run twice (YugabyteDB, MongoDB). So everything is filed under
  a key, and a handoff moves whatever is there.
- A merge and a split at the same place can look like no change (CockroachDB). So a merge takes one more than the greater
  epoch, and `Expect` names the receiver's epoch as well as its prefix.

**Where we left our first design.**

- *The giver's log decides the parcels.* At first the leader was to stream a snapshot and deltas from its own memory. A new
  leader would then have had to work out what had been sent. Now `Pack` is a command, every replica packs the same bytes,
  and a new leader just sends the parcel that the receiver asks for. The price is that followers pack too: about 130 ns
  a record.
- *An abort raises the giver's epoch.* A receiver was to ask the giver what had become of a silent handoff. Now either
  ending raises the epoch of the moving keys, so any gossiped marker ends it, and a handoff needs no id but itself.
- *Every parcel carries a digest*, of the buckets copied so far, from the store's own running sums rather than from the
  bytes sent. A bad copy shows while an abort is still possible. After the seal, `Repack` copies the frozen records again.

**Evidence.** The sealed window costs the state machine 27 µs at 40 million accounts ([store.md](store.md)).
`SEEDS=5000 cargo test -p ledger --test random` delays, repeats, misdirects and damages commands while replicas are
restored from running snapshots: 61,181 splits, 48,203 merges, 29,473 aborts and 14,392 repacks, 4,870 of them after the
seal, with no two owners and no money lost. Another test flips each bit of each parcel of a split.
