# An overload over HTTP must not feed itself

**The problem.** Callers give up after a second or two, close their connections, and ask again. Once any queue in a node is longer than that, all of its work is for nobody, and the handshakes of the retries keep it so.
[Bug 2030](../bugs/2030-abandoned-handshakes-keep-the-ledger-down.md) was such a queue of hellos, and [2047](../bugs/2047-the-rate-falls-in-a-long-overload.md) one of calls.

**How it was measured.** Three nodes shared one core, and their callers had three or four others. Builds had no LTO. The machine's load average was 25 to 85, and a core's speed varied by half from run to run. **Each figure is one run, so only large differences mean anything.**
Temporary counters gave each second's accepts, hellos, jobs and refusals.

## Who has left

TCP shows a caller that has closed its sending half just as it shows one that has gone. A hello or a frame can have no answer in either case, so they are dropped at once. For HTTP we weighed these, and built only the last.

| rule | against it |
| --- | --- |
| Any close is a departure, as in nginx | `nc` and some proxies work today. |
| A close that comes well after the request | TLS's farewell is data too, and acknowledgements blur the kernel's times. |
| Any close while the node is behind | A crowded host would refuse prompt requests at random. |
| **A close, and 750 ms of waiting** | Work for a caller that left sooner is still done. That much cannot keep a queue over a second long. |

## The door's share

Seconds until the p99 was under 1 s again, after a stall of 3 s with 4,000 callers. The load then fell to 30%.

| | 9,000 calls a second | 11,000 |
| --- | --- | --- |
| dead hellos dropped, and the backlog emptied | 10 | 16 |
| with the ration, which one core had lacked | 4 | 12 |
| with rests instead | 6 | 9 |
| **with both** | not run | 9 |

At 8,000 a second `0765af22` had not recovered after 20 s, and left 24,000 payments unanswered. The fix took 9 s, and left none. Rests of three times a pass gained nothing in two runs, so they are as long as the pass.
A lower priority for the door's thread was not built: it does nothing under a quota, and beside other programs it could starve `/healthz`.

**A wrong guess.** The first rests seemed to do nothing, and we blamed the scheduler. They had never begun, since a node with one core did not measure its load.

## The room for batches

24 gathering callers of the drill offered two or three times what the nodes could take, for 15 s.

| | commits a second, mean and worst | payments with no answer |
| --- | --- | --- |
| the door mended, and a room of 35,000 | 5,900 and 0; 12,000 and 2,400 | 1.4 million; 0.5 million |
| **a room by the rate,** with spaced refusals | 47,600 and 27,300 | none |

Those rows offered 120,000 and 90,000. The room shrinks only while the node is behind or a leader refuses, and calls queue. Otherwise a slow store, or a light load, would pass for a slow cluster. The first draft lacked the second condition, and left a lightly loaded node with room for two batches.

Then four callers of each package offered 20,000 or 24,000 settled payments a second for 12 s, while the nodes were stopped for 70 ms in each 100. These are thousands of commits a second in the second half of that.

| | Go | Python | TypeScript |
| --- | --- | --- | --- |
| `0765af22` | 0 | not run | not run |
| a room by the rate | 3 to 7 | 0 to 1, mostly | 1 to 4 |
| **with refusals and validation scaled by the room, and the node's own queue counted** | 5 to 9 | 3 to 12 | 8 to 11 |

All were normal 5 s after the load fell. Before the last row, a node took 256 requests in each pass of 300 ms, and spent the rest on refusals. With 10% of the core, the middle row committed nothing, and was normal after 6 to 8 s. That was not run on the last.

Over 50 s, with two splits, the drill's backlog grew to 2 million. Refusals grew to 9,000 a second, of about 50 payments each, and the rate sank from 60,000 to between 20,000 and 45,000. Holding each refusal for 250 ms kept them at 3,500.
The rate was no better in that run, at 35,000 on average against 40,000, but the splits' seconds and the host moved it by more. A profile then had no function of the refusals among its first ten. **So nine tenths of the best rate is not shown.** It needs a quiet machine.

Not built: to keep a batch waiting for room. A few dozen callers with 128 connections each would queue for longer than they wait.

## The ordinary path

Nothing is added to a request but a few comparisons. Its speed was not measured on a quiet machine.

| near the core's limit, with no fault | `0765af22` | now |
| --- | --- | --- |
| 4,000 callers of single calls: the best second's p50 in ms | 78, 57 | 176, 113; on a later build 14, 93 |
| 24 gathering callers: the same | 163, 46 | 68, 47 |
| their longest wait, in s | 0.9, 0.6 | 1.5, 1.9 |

The first row moved as much with the rests and the ration switched off and on. The last is probably real: a hiccup of a full node now brings refusals, and with them a pause of a second, where the calls used to queue.
To shrink the room only after two or three late intervals might spare those, and would let a real overload overshoot further. It was not tried.
