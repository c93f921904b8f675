# One caller must not hurt the others

**The problem.** Each token had a rate and a number of connections, and we thought that enough. An attack from outside
showed that it was not. A `read` token with a rate of 1 stopped every payment over HTTP for 20 s. Another token's old keys
had a third of honest batches refused. 3,000 connections from `wrk` got no answer at all. And a `pay` token opened accounts
until nodes with `--memory 64MiB` held 500 MiB.

We then listed everything that callers share, and wrote a test on real processes for each. All thirteen failed. They are
`crates/pennyrail/tests/processes/fairness.rs`. Both columns were taken on a shared 32-core machine at a load of about 18,
so the floods are judged by the node's CPU time, which depends little on that.

| what one token does | before | after |
| --- | --- | --- |
| pipelines `HEAD /openapi.json` on 200 connections for 4 s | an honest batch got 503 | 0.38 s of CPU |
| pipelines requests that are refused, likewise | 4.07 s of CPU | 0.40 s |
| sends frames over its rate on 100 connections, for 4 s | 4.26 s of CPU | 0.32 s |
| sends a malformed batch of 1,000 | it cost 1 request | it costs by its size, before it is parsed |
| leaves batches unanswered | another's batch got 503 | it is taken |
| fills the open requests, the searches of the archive, or the queue for an audit | another token was refused | it never is |
| sends 30,000 old keys over HTTP | another token's old keys never reached the archive | they do, and its new keys are paid |
| takes every connection | another was closed | it is served |
| leaves 300 MiB of frames unfinished | another's large frame was closed | it is answered |
| opens 3,000 connections, and only then writes | 1,024 answered | all, at both ports |
| opens accounts, with one follower short of memory | never refused | refused; payments go on |

There were two causes. Some work was free: paths that need no token, refusals, empty frames and parsing. And every bound
was on the total, so whoever came fastest had all of it.

## Dividing a queue

Only the last of these was built. The others lost on paper.

| option | why not, or why |
| --- | --- |
| A fixed part for each token | Most clusters have one busy token, which must get nearly everything |
| The capacity divided by the active tokens | A lone token fills the queue, so a newcomer is refused until it drains. With a slow archive that is seconds |
| A queue for each token, served by deficit round robin | It orders work, but most of these are places that are held, with no order to choose. It would also need its own code in each of six places |
| **A token may take more while it holds at most eight times what is free** | One counter for each token and one comparison, whatever the resource. Some room is always free |

The rule is `wire::Share`, and it takes the free amount as an argument, so admission control can change without touching it.
Its price is that a lone token gets eight ninths. At first we took the ninth out of the node's existing limits, and thought
that harmless. But behind a slow disk, throughput is the open requests divided by the latency, and the script
`flood-meets-a-merge` then committed only 19,895 of its 20,000 transfers in time. So the node's three queues were each made an
eighth longer, and a lone token has what it had before. The script is unchanged.

A claim is released when it is
dropped, so no path through the node can forget to. Counting requests and responses on the thread that reads the sockets
would have kept the node out of it, but a drill drops requests between that thread and the node, and the count would have leaked.

At first a node knew only the token of each connection. But the HTTP server reaches the cluster as one client, so all its
callers were one token beyond it, and they also waited in one line in that client. A client for each token would have
multiplied its connections by the number of tokens. So each request now names its token, which costs it 1 to 5 bytes. The
node that reads it from a client overwrites that name, unless the client has the nodes' secret.

A caller over HTTP could have shed its claim by hanging up, while its transfers stayed in the queue. So a request now runs to its end.

## Refusals

A refusal is cheap, but a flood of them took a whole core. Charging them to the token's rate would starve an honest client
that is a little too fast, as each retry would put off its next success. Closing the connection would trade a refusal for a
handshake. So refusals have a rate of their own, and beyond it the token's connections wait. The token's ordinary rate
builds up meanwhile, so it still gets that.

When HTTP got several threads, a flood of refusals cost 0.9 to 1.1 s of CPU again, where its tests allow 1 s. Each refused connection
had a timer of its own, and the eight threads went to sleep 9,400 times for about 5,000 refusals. Delays now end at multiples of 50 ms, so
those connections wake together. The same floods cost 0.3 to 0.4 s.

## Connections that have shown no token

"The oldest makes way" was meant for silent attackers, but a client that opens thousands of connections is silent too, for a
moment. Each that was closed came back and pushed out another. More places alone would only move the point at which that begins.
So when the places are full, the listener now stops accepting until the oldest has had a grace period. The period is in
proportion to the places, since a fixed second would let a few hundred silent sockets block a small node for many seconds.
One address may now use every place while nobody else wants one. `wrk -t1 -c3000` is served with no errors. With `-c10000` no
connection was closed, but 686 requests took over 2 s, at a load of 45.

## TLS handshakes

All the tests above ran without TLS. [The second check from outside](../verification/independent-check-round-2.md) used it, and its two attacks
with many connections made honest calls at that node late or unanswered. One of them pipelines requests, so we first suspected the refusals. But once its 990
connections were open it cost under a tenth of a core. The cost was the handshakes, at about 0.5 ms each, and a thread's runtime served them and the requests in one queue.
A test that pauses the node counted 3,000 of 3,000 handshakes ahead of a read on an open connection. A caller that times out connects again, which probably prolonged the stalls.

Handshakes now have a queue of their own on each thread, and get eight steps in a pass, as they do at the binary port. The test counts 24.
Two other options lost on paper. A limit on handshakes in progress would let silent connections hold every place. A thread for handshakes would take half of a one-core node.

The check's `--seed 23 --specialists --faults hostility` then ran on the old and the new code at the same time, twice. The first pair was before the change to refusals above.

| load average, on 32 cores | probe payments over 2 s, old and new | the slowest, old and new | all late calls, old and new |
| --- | --- | --- | --- |
| 61 to 72 | 12, 0 | 2.38 s, 0.51 s | 59, 4 |
| 72 to 90 | 11, 0 | 2.42 s, 1.76 s | 74, 25 |

**So the check still fails on its rule that every read is answered in 2 s.** The late calls that we looked at began as the 3,000 connections opened, and took about 2.5 s.
They probably needed a new connection, which waits behind the crowd's; the record does not say. A thread that is full of requests now also does fewer handshakes, and we have not measured how few.

## Memory

The leader refuses, before it proposes, if any member of its group says that it is out of memory. A replica that refused
an entry as it applied it would diverge from the others. The limit is a third above the point at which a node starts to move replicas away.

With `--memory 64MiB`, `pennyrail load 5000000` now stops at 709,861 accounts. The process then held 194 MiB, against 30 when it
was empty. The allocator may keep up to 128 MiB in reserve. So the growth is bounded, but `--memory` is not a limit on the process: it counts only accounts.

## What is left

- Tokens have no quota of what the ledger stores: accounts, receipts and unarchived history.
- Callers without a token are bounded in number, but not in how often they connect.
- The simulator gives each client its own token, but sets no limit on accounts. That refusal is tested only on real processes.
