# 149. Throttling failed a backup, and the reading of one

**Found by** a review of `7ef9068b`, on real processes.

**How it showed.** Ten seconds of `503 SlowDown` failed a backup of 32 shards, and 0.3 s failed a check or a restore.

**Cause.** Every request was retried twice, within 2 s. That suits a node, which tries again by itself and must soon report an outage. But a failed part begins its copy again, and a failed read ends a command.

**Fix.** A bucket has two clients. Backups, founding and the commands use the patient one, for which the S3 library retries for 45 s, with a backoff of up to 3 s. It also retries a write whose connection broke, which the library
by itself does not, since every write of an archive's is safe to repeat. An address that refuses the very first connection still fails at once, as it is more likely mistyped.

In the same case the backup now ends after 12.9 s, and a check outlasts 2 s of throttling in 2.7 s.

**Tests.** `crates/archive/tests/stores/throttling.rs` fails every request three times, with a 503, a closed connection and a 500.

**A wrong guess.** The library's retries seemed free. It logs each, so the first run printed hundreds of lines. They are shown only at `--log-level debug`.
