# Tables that a caller cannot flood, and digests that outlive a compiler

## The problem

Commit `224d617` was attacked from outside. A token for one empty account sent idempotency keys that collided in the
index of outcomes. After 20 s of that, a payer on another shard was down for 34 s, and a restart replayed the attack from
the log. Account ids with one key did the same to the index of accounts, for ever.

`crates/ledger/tests/rules/floods.rs` was written first. Applying and restoring 20,000 colliding transfers took 17.7 s, against
12 ms for ordinary ones. Its test of accounts with one key failed too.

## Every table, and who chooses its keys

| table | keys come from | before | now |
| --- | --- | --- | --- |
| a bucket's outcomes | callers | unkeyed and invertible | keyed |
| a bucket's accounts | callers | the account's key, whose formula is public | keyed, over the whole id |
| popular payees | callers | Fx | keyed |
| payee cache | callers | the account's key. Sets have 4 ways, so nothing slowed down, but a few chosen accounts evicted any merchant | keyed |
| an archive file's index of row groups | callers | by key, so accounts that shared a victim's key lengthened the victim's reads | by key and id |
| the load meter's recent reads | callers | Fx, one slot each and no chain | unchanged |
| tokens, and connections by address | callers | std's keyed SipHash | unchanged |
| peers, links, replicas, call numbers, cached footers | nodes | Fx, or std's | unchanged |

Open requests are in queues and B-trees. `clippy.toml` now refuses the unkeyed types, and each use that remains says who chooses its keys.

## Which hash

`cargo run --release -p ledger --example measure`, on a machine that was busy with builds. The times are the best of three
runs side by side, with 2 million accounts. The instructions are Cachegrind's count of a whole run with 200,000, and are the figure to trust.

| hash | a payment between any accounts | instructions |
| --- | --- | --- |
| unkeyed | 972 ns | 26.1 billion |
| SipHash-1-3 | 1,257 ns | 33.1 billion |
| **aHash** | 956 ns | 26.4 billion, with the new digest |

SipHash was the first choice, because it is a cryptographic function and needs no argument. It lost because a payment hashes
about ten times, between prefetching and applying. It is in commit `c9c9ebb`, "Key the tables whose keys callers choose, with a secret
that stays in memory". aHash is enough here: a caller never sees a hash or a table's order, and each node draws a new secret at each start.
foldhash was not tried, because part of its secret must be a `'static` value, and we pass the secret in.

The secret is a field of its own in the node's `Config`. Deriving it from `entropy` would have been shorter, but that seeds
a generator that is not cryptographic, whose outputs are published as file and group ids. The simulator does derive it, so seeds replay.
The ledger's random test gives each replica another secret, and compares their digests after every command.

aHash differs between processors. That cannot be seen in an index, but in the payee cache it would decide evictions, and a seed would
run differently on another machine. So the cache uses the account key's own formula on the id XORed with the secret.

## A crowded bucket

An account's key can never be secret, so a caller that may open accounts can put them all in one bucket. The account index was one
table for each bucket, which doubled all at once. It is now the same linear hashing as the index of outcomes.

| account index | longest batch while opening 2 million accounts in one bucket | bytes an account, at 10 million spread evenly | a payment, under heavy load |
| --- | --- | --- | --- |
| one table of 4-byte slots | 151 ms | 66 | 1,571 ns |
| **linear hashing, 8-byte slots** | 4 ms | 73 | 1,502 ns |

What remains is that no split divides a bucket. [secure.md](../../docs/guides/secure.md) says so.

## The digest

Snapshots hold a digest, which was fed by `std::hash::Hash`. That trait promises nothing between compiler releases, so an upgrade could have
made every snapshot fail to load. The digest is now a serde `Serializer` with a stated encoding, in `crates/ledger/src/digest.rs`. One test
pins the encoding to a separate implementation, and another pins a whole shard.

Two options were rejected without being built. A trait of our own would need a method on each type, where a new field could be forgotten.
Hashing postcard's bytes would encode each record a byte at a time, on the hot path.

Gossip's summaries still use `Hash`. Nodes built by different compilers might then send each other more than they need, but nothing wrong.

## An archive file's id

A file that was copied over another's name passed every checksum, and a look-up of a paid key in it gave no rows. Now that a late key is
applied when the archive has no row for it, that would pay twice. The footer holds the file's id, under its checksum, and a mismatch is
reported as damage. Ids are 64 random bits, so the cluster's id is not needed as well.
