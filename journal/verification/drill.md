# The drill

**Problem.** A drill must load the ledger with 10,000 separate clients, land faults inside moments that last
milliseconds, and then decide which stalls were owed an excuse. Each of the three can quietly flatter the ledger.

Figures here are from a 32-core virtual machine with a load average of 40 to 60 from other work, so they are pessimistic.

## The clients

- **Processes, not threads.** 10,000 clients on 12 nodes are 120,000 connections, and a process may open 20,000 files.
  Seven processes opened them all in about 4 seconds. Sockets close with a reset, so none lingers to use up ports.
- **Every process runs through every arrival,** and works out only its own clients' operations. The alternative, a share
  of the rate and a seed for each, would make the load depend on the machine, and keep resends within one process. A
  test checks that any division gives the same operations.
- **One process costs about 47 µs an operation,** 70% of it in the kernel and half of that in waking and being woken. At
  19,000 a second it was 89% busy and its own lag showed in the waits, so a process was given 10,000 at most. Once its
  turns were 200 µs apart and batched their requests it got 17,000, but [that showed too](../measurements/speed.md#the-plateau-on-a-machine-that-is-nearly-full), and it is back at 10,000.
- **Tried and dropped:** setting the timer only when its deadline changed. CPU for 4 seconds at 9,500 a second was 178 and
  182 ticks without, 186 and 186 with.
- When a shard stalls, its retries are the generator's work too, and `generator_lag_ms` rises with them (p99.9 of 34 to
  307 ms in drills with 4-second outages). That only lengthens waits.

## Faults at a moment

A sealed range can be gone in a few milliseconds, so nodes hold the handoff until the fault has landed. The checker could have
excused that time as an outage. It does not, because an outage brings 5 seconds of grace, which would hide the very
stalls that such an event is there to find. Instead the hold is short: nodes are named from the stream of notes, with no
round trip. Whether the moment was met is decided afterwards, from the nodes' own times.

## What excuses a stall

The easy way is to believe the nodes: no leader, so no majority. But then any bug that loses a leader excuses itself.
The drill starts from its own faults, and asks the nodes only when the effect of one has ended: whether a restarted node
answers, whether it kept a damaged disk, whether a rebooted replica is vouched for. After a power cut, a group counts as back
as soon as all its voters answer, elected or not.

The limit: a restarted node is out until it answers, so a slow recovery lengthens an outage instead of breaking a promise.
It shows in `majorities_lost`, and a node that never answers fails the drill.

## Picks

`count = 64` could mean the 64 most popular riders. The fares would then empty them within seconds, and the contended flow
would test only rejections. So each distinct pick starts at its own place in the pool.

## Found so far

- Setting most clocks back stopped all transfers ([bugs.md](bugs.md#setting-most-clocks-back-stopped-every-transfer)), found by `scenarios/odd-faults.toml`.
- Funding left one remembered id for each rider under the reserve's key. In `evening-rush` at a tenth of its size,
  handoffs that moved the reserve took 10 to 16 seconds, and most others 1 to 4. It now goes through
  cashiers ([clients.md](../decisions/clients.md)).

## Cold clients, zones, and a million a second

**Problem.** The drill flattered the ledger: every client was connected to every node beforehand, and nodes were no distance apart. It also could not carry `festival`: a client sent each call in a packet of its own, the drill's
main process decoded every record twice, and much of the judge ran on one thread. Figures are from `small-rush` and `small-festival` with `--tls`, on 8 cores of a machine with a load average of 60 to 100, 3 of them the clients'. Each is one run.

**The distance between zones.**

| option | outcome |
| --- | --- |
| `netem`, or `TCP_TX_DELAY` with `fq` | Not built. Each needs root, and a queueing discipline that not every kernel has |
| a proxy between the nodes | Not built. It doubles the packets, on the same cores |
| the sender's gate holds each packet, as for `slow` | Chosen. It costs a timer's wake-up for each pass that sends. A long pass makes a packet later than a wire would, so it errs against the ledger |

**Handshakes.** Two things were wrong once clients connected on demand.

- All the clients of a process shared rustls's cache of tickets, and every node has one name. So a client could resume with another's ticket. We found this by reading, and each client has its own cache.
- One client's handshake delayed all the others of its process. With 10,000 clients on two cores the generator fell 8.5 s behind. Handshakes moved to a second thread, which with `--client-cores` gets only spare time. Without that flag it has
  the usual priority, since among busy nodes it might get no time at all. The two changes together took the lag's p99 from 1,836 to 237 ms with 4,000 clients, while the machine was at its noisiest.

When a whole zone is cut off, thousands of clients ask around and dial at once, and the generator's lag still had a p99 of 500 ms for a second or two. `series` gives the lag by the second, so that this can be told from the ledger's own wait.

**The generator's cost,** in µs an operation over a whole run, the quiet ends included:

| load | | µs |
| --- | --- | --- |
| `small-festival` | one flush for each client in a turn, and workers that pack their own records | 8.6 |
| | with the library's own gathering | 5.5, and 3.9 at the peak |
| | `--http --scale 0.6`, where each read is a request of its own | 12.6 |
| `small-rush` | at the peak, before these changes | 38 |
| | whole runs, with their handshakes | 50 to 61 |

For single calls about half is the kernel, which on loopback includes the receiver's side, and most of the rest is cache misses on thousands of cold clients. Clients that are told equal routes share them, which took `Route::leader` (4.6%) out of the
profile. The total did not fall by more than the noise. **So single calls are no cheaper than they were.** The main process took 1.1 µs for each gathered operation before workers packed their own records.

**The judge** takes a history in the pieces in which it was recorded, and collects from them on all cores, as does the report. It reads every account once, before it begins. That is stricter than reading those that were touched, needs no
history, and lets the cluster go first. A read that fails marks its whole range by the nodes' routes, so a dead shard costs one timeout.

`by_hand_the_whole_festival` judges the 109 million operations that a model in memory answered. In the test profile it took 1,060 s of CPU in 9 slices, and 14.4 GB with the packed history, which is about 5.
That was 284 s on the three or four cores that it could get.
On 32 free cores [a real festival took 50 s](../measurements/production-rush-and-festival.md).

**What the zones' delay costs.** In one pair of 10-second runs on six nodes, at 14,000 operations a second on average, a round trip of 2 ms took the nodes' CPU from 21.3 to 24.1 s, and the median commit from 2.9 to 5.3 ms.
