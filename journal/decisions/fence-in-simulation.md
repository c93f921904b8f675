# The fence in simulation

**The problem.** The simulator gave nodes their leases from a stand-in. The code that decides them, in looks, restores and moves, ran only on real processes, where few orders of events can be tried. It had bred 43 bugs.

| option | verdict |
| --- | --- |
| Rewrite it as one pure state machine, of requests and answers | Not built. A restore makes dozens of requests in sequence, and each would need a named state. That is more code, and the rewrite would risk those 43 fixes. |
| Keep the `async` functions, and take every other effect out of them | Chosen. The compiler makes the state machine. Its only inputs are a store's answers and Tokio's clock, and a test supplies both. |

**What moved.** A node's looks left the server for `archive::Lookout`, and a restore's steps for `archive::Succession`. The server keeps the thread, the clocks, the witness and the log's messages.
A look ends in a `Verdict`. [Suspensions and a second place](standby.md) came later.

**The simulation** is `crates/archive/src/simulation`. Its buckets delay, refuse, hang and lose answers, and a request can take effect after its caller has crashed.
Nodes look and revoke, while operators move the fence, change its lease, halt it, copy archives, and race restores from any archive or copy. A third of the processes crash.

**What it leaves out.** Folders, with their inodes and marks. The operator's words, such as `--without-fence` and `--old-place-gone`. Rehearsals, clusters from before fences, clocks that drift, and the S3 client's own retries. The simulator of whole clusters still uses the stand-in.

**Every way at once** (bug 822). To take the first answer lost on paper: a later way may begin at a stale copy, and must not overtake a sound one. So the ways run side by side, and are judged in their old order.
The first has 2 s to itself, so that an ordinary look costs no more requests.

**Results.** Seeds 0 to 2,199 passed, with 7,230 ledgers, 7,178 changes, 15,952 revocations and 6 million requests, at about 50 ms each. They found no bug. Five were put in, to see that they could:

| bug | seeds of 100 that break an invariant |
| --- | --- |
| A replacement does not wait. | 92 |
| A restore does not close the fence. | 72 |
| A second restore forgets the first one's wait. | 18 |
| A shortened lease counts at once. | 17 |
| A revocation is confirmed without a look at the fence. | 2 |
