# The check from outside, against the list of promises

[promises.md](promises.md) is the fixed list: what the brief and the documents promised at `c61c1d0`. It is not changed when a document is.
[`outside-check/`](../../outside-check) was brought up to it by someone who wrote none of the ledger's code and did not read it. The sources were the documents and the reports of the known bugs.
[The first round](independent-check.md) has the method. To repeat everything:

```sh
cargo build --release
sudo outside-check/check.py all /tmp/check --older PROGRAM   # a release build of c61c1d0, to upgrade from
```

**Every run here was made on a shared and very busy machine.** The check had six of its 32 cores, often with two clusters to a core, and compilers ran on those cores too. The load average was 30 to 170.
That can break a promise of time. It cannot excuse a wrong answer.

## What was added

- **[Scenes](../../outside-check/README.md#scenes)** stage the requests and faults behind the known bugs, each on a secured cluster of real processes. Most have the clients of a run beside them, and all have their money judged as a run's is.
- **A hold is judged from when it was asked for**, and no longer by the `expires_at` in its answer. One machine's wrong clock excuses nothing, however many nodes it has. Both rules are [stricter](test-changes.md#the-outside-check-counts-a-hold-from-its-request).
- **`check.py all`** gives each listed promise a verdict, with counts.

A promise is *held* if it was tried and never found broken. That is no more than the checks say: several promises have clauses that nothing here tries, and [the check's README](../../outside-check/README.md#what-it-cannot-show) lists them.
One breach is counted against every promise that its verdict [bears on](../../outside-check/promises.py), so the counts overlap.

## The malformed batch that got a 503

At `c61c1d0` the judge demanded a 400 for a malformed batch outside a flood, and http.md allowed a 503 from any node that was a second behind. So a failure of seed 51 could be blamed on either.
**The judge is right, and is unchanged.** G13 promises an error that says what to do, and "send it again" is not that for a batch that can never succeed.
`d96b85a` [mended the node](bugs.md#a-node-that-had-been-paused-refused-a-malformed-batch-with-a-503), and http.md now promises the 400 except in a flood, which is the judge's rule.
The scene `requests_that_waited` aims at it, but **does not fail on `c61c1d0`**, in any of three forms. Only the project's own test shows that fix.
