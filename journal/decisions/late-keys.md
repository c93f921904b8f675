# A key of any age is applied exactly once

**The problem.** A key at or below its payer's [floor](idempotency.md) that had never been used was rejected for good, as `id_too_old`.
That refused real payments: an offline bus's fares, a top-up dated by the bank 75 seconds ago, and even a fresh payment that had queued
in a flood. `pennyrail bench --nodes 3 --shards 1 --clients 8 --batch 4096` failed on it three times out of three. The archive had
just shown that the key was unused, and we threw that proof away.

The proof cannot simply be trusted, though. Between the search and the moment that the transfer is applied, a duplicate can be applied,
archived and forgotten. The log must be able to tell whether that could have happened.

**Options.** Only the last was built. The others lost on paper.

- *Hold back forgetting while a search runs.* The hold would have to be replicated and handed over, and a slow store would make
  memory grow.
- *Count the late keys that each bucket has forgotten.* A search notes the count, and its transfer is applied only if the count is unchanged.
  This is safe, but it starves. A bucket with a stream of late keys forgets one on every pass, which is every 2 seconds, so a longer
  search never succeeds, even if those keys were applied before it began. A count does not say where a second search may resume.
  It also needs a mark on each record and a field in each bucket.
- *Prove absence up to a position.* A bucket's records already have positions, which never change and move with the bucket. We chose this.

**The rule.** A look-up checks the remembered records, and then the files with the forgotten ones. If it finds nothing, it yields an
`Absence`: this key has no outcome before position P, where the bucket's history ended when the look-up began. The transfer carries P
through the log. When it is applied:

1. A remembered key is replayed.
2. A key that cannot have been forgotten is new.
3. Any other key is new if the bucket has forgotten nothing at or after P. The proof covers all before P, and memory covers the rest.
4. Otherwise the look-up resumes from P, and reads only the files with records that were forgotten since.

An absence is a fact about the past, so any replica may make one, and it stays true across splits, merges and changes of leader. The
shard stores nothing new, and an ordinary transfer grows by one byte in the log. A proof is outdated only by forgetting a record
that was written after its look-up began, which normally takes the whole retry window. Resuming ends as long as the store reads a
file faster than the shard writes one.

**A search that finds nothing answers nobody.** A node shares one search among all who ask about a key, and keeps its result for a second.
That was safe while "no outcome" was final. Now it could be stale, so each waiting request takes the absence and is dispatched again.
`GET /v1/accounts/ID/transfers/KEY` pays for that with a second confirmed read.

**An older bug that this exposed.** With late keys in it, seed 109 of the ledger's random test found a used key reported as absent. Our first
guess was the new code that skips links. In fact a damaged parcel had filed a link under another bucket. A link does not name its bucket,
and the digest of a copy was a plain sum over buckets, so the copy passed. That used to cost a wrong `id_too_old`, and would now have paid twice.
Each bucket now has its own weight in the sum. `no_damage_to_a_parcel_hides_a_used_id` flips every bit of a parcel, and failed before that.

**What it still costs.** A late key widens the range of dates on its file's link, so later look-ups in that bucket read that file too,
one file after another. With a steady stream of keys an hour old, a look-up for an unused key reads every file of that hour in which its bucket
had one. `LookUp::descend` is the only place that chooses files, so a filter for each link belongs there.
[cheap-look-ups.md](cheap-look-ups.md) says what was done instead.

**Evidence.** The times were taken on 32 cores that other builds shared, with a load average near 50.

| test | result |
| --- | --- |
| The benchmark above | Passed three times out of three, at 199,000 to 236,000 transfers a second. |
| 2,200 seeds, with late callers whose duplicates race forgetting and handoffs | All passed. 16,963 first attempts were committed after a read of the archive, and 10,839 duplicates of them were replayed. |
| 3,000 seeds of the ledger's random test | All passed. 78,385 outdated proofs were of a key that had been used since, and none paid again. |
| `pennyrail drill scenarios/late-keys.toml`: 12 handoffs, and 8 seconds without the archive | Every promise held. Late keys waited up to 8.1 s, and fresh keys 370 ms at most, when a leader was paused. |
| The script `hard-cases/late-keys`, where a look-up outlasts the retry window | All 440 transfers are paid within 25 s. The script fails if look-ups do not resume. |

Eight planted bugs are aimed at this rule, and all are caught. The seeds catch four within the first 22, and the ledger's own tests catch three.
The eighth answers a look-up from a search that began before it was asked, and **survived 6,000 seeds**. It needs a key to leave a node, be paid
and forgotten elsewhere, and come back while that node still searches. `many-seeds/look-up-outlasts-its-key` stages that.

**An exhaustive model** (`crates/ledger/tests/rules/late_keys.rs`) was added by a second reader. It runs the shard's own code through every order of payments,
look-ups, archiving by a slow leader, forgetting, opening the payer, and splits, merges and aborts, and checks each state again after a snapshot.
It has one payer and at most three keys, and found no fault. Its first draft let `absence-of-a-remembered-id` survive, because no unused key's date
was ever inside a span. So each run must now reach an outdated proof of an unused key. Of 20 planted bugs it catches 19, six of them new.
`archived-out-of-order` survives it, and is left to the random test.
