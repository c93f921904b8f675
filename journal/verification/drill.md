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
