# 25. A surviving leader confirms no payee, and opening an account needs the reserve's shard

**Found by** the review of `c61c1d0`.

**How it showed.** With both followers of a shard dead, transfers to its uncached accounts were refused, though its former leader held them all. With the reserve's shard out of reach,
a healthy shard whose leader had a cold cache opened no account.

**Cause.** Once a leader was doubted, a payee check went only to the follower that had been heard last. And the only proof of a currency was its reserve.

**Fix.** The check goes to each replica in turn, the last heard first. The leader counts as heard only if it has spoken since it was doubted, so a failover costs what it did.
Any account in a currency now proves that currency. A node that has none, and cannot reach the reserve, asks other shards' nodes, one at a time.

**Tests.** The scripts `failover/last-replica-confirms-payees`, `failover/opens-without-the-reserve` and `failover/empty-shard-opens-without-the-reserve`, and two tests in `crates/sim/tests/isolation.rs`.

**Cost.** A set of currencies in each replica's memory. No format has changed.

**What was tried to break it.** The runs in [bug 24](24-a-dead-shard-stops-healthy-ones.md) check payees through each kind of outage. By reading: a currency is deduced only from an applied account in a served range,
never a staged one, and a check that fails gives no final answer.
