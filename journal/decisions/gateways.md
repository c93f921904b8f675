# Should a client ask every leader, or one node?

**The problem.** Ten thousand clients that each connect to twelve nodes make 120,000 sockets, and at the rush half of
all CPU time was in the kernel. We guessed that the number of sockets was the cause. We also hoped that a node which
forwards would hide a handoff's redirects from clients, and so shorten `handoff_ms`.

## The two designs

| | commit | |
| --- | --- | --- |
| **smart clients** | `7f44d78` | A client sends each request to the leader of its key, and learns routes from redirects. |
| **gateways** | `3871983`, removed by `8158300` | A client has one connection, and no routes. Its node forwards each request with the next packet that goes to the leader anyway, or after 1 ms. If that node is silent or refuses the connection, the next seed stands in until it is back. |

## The runs

Both had the traffic of `evening-rush.toml` at its full rate: 150,000 transfers and 50,000 reads a second, 10,000
clients, one operation a request, and 12 nodes on one virtual machine of 32 cores that ran nothing else. The two commits
ran in turn, each run on a fresh seed, and all twelve runs passed. `flat.toml` is the fixed layout of [speed.md](../measurements/speed.md).
`day.toml` is the day in 60 seconds on 4 million accounts, which made 15 to 17 splits and 14 to 17 merges:

```sh
sed -E 's/^duration = 300/duration = 60/; s/^merge_after = 15/merge_after = 3/; s/40_000_000/4_000_000/;
  s/^(splits|merges) = 10/\1 = 0/; s/resend_after = .*/resend_after = [0, 3]/;
  /^rate/{s/\[20,/[2,/; s/\[80,/[22,/; s/\[160,/[36,/; s/\[200,/[44,/; s/\[300,/[60,/;
  s/\[100,/[24,/; s/\[105,/[26,/; s/\[150,/[33,/; s/\[155,/[35,/}' scenarios/evening-rush.toml > day.toml
pennyrail drill day.toml --seed $RANDOM
```

| fixed layout | smart clients | gateways |
| --- | --- | --- |
| `commit_ms` p50 | 4.3, 3.8, 6.9 | 6.3, 4.9, 10.4 |
| `commit_ms` p99 | 66, 60, 26 | 43, 57, 31 |
| nodes' CPU, s | 347, 337, 314 | 354, 355, 317 |
| the machine's kernel time, s | 345, 296, 267 | 297, 296, 258 |

| the day | smart clients | gateways |
| --- | --- | --- |
| `handoff_ms` p99 | 87, 51, 325 | 87, 110, 167 |
| `commit_ms` p50 | 4.8, 4.5, 15.8 | 4.9, 5.1, 7.6 |
| `commit_ms` p99 | 54, 55, 386 | 64, 76, 76 |
| `longest_gap_ms` | 128, 76, 129 | 48, 56, 55 |
| nodes' CPU, s | 643, 620, 585 | 670, 678, 662 |
| the machine's kernel time, s | 493, 459, 432 | 479, 490, 456 |

In the third pair the host withheld 4 to 6 minutes of CPU time from the machine, against at most 40 s in the others, so its
waits say little. Kernel time includes interrupts, the clients, and opening the accounts.

## Why smart clients stay

- **The guess was wrong.** With a twelfth of the sockets the kernel's time hardly moved. It is paid for each packet, and
  a gateway adds a hop without taking one away.
- **There is little to batch.** A gateway gets 17 requests a millisecond, for 11 other nodes. That falls as the cluster
  grows: with 100 nodes, nearly every request would travel alone, twice.
- **Handoffs were no shorter for payers.** Gateways did halve the longest gap in every pair, and we did not find out why.
  But the p99, which is the figure that we chase, was no better. It was set by stalls that both designs had.
- Gateways cost the nodes 1 to 13% more CPU. They would also let one paused node delay a twelfth of the payments of
  *every* shard. We did not measure that.

Relaying stays for what it did before: reaching a leader that the client is cut off from. And a caller who wants one
connection has the HTTP API, where any node takes any request.

The drill connects its clients beforehand, so neither design paid for new connections during a handoff. A real client that
meets a new leader pays one handshake, which is not in these figures.

## Gateways return, for callers that many nodes pace

**The problem.** On 64 machines of 2 cores, in a climb from 1,280 clients, the p99 passed 100 ms at about 550,000 a second, and `224d617` did no worse. The node's process
took 0.37 of a core then, and its machine sent 11,500 packets a second. Pacing could not help: each client sent one leader 7 payments a second, so a pause of 100 ms gathered less than one.

The first verdict above rested on there being little to batch between nodes. [The overlay](overlay.md) changed that: a relayed payment now shares a packet with everybody else's, at any size.

| one run each, in turn; the p99 of a second at so many thousand a second | 20 | 210 | 400 | 500 | 545 | 605 | packets a machine sends at 450 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `224d617` | 12 | 29 | 71 | 97 | 64 | 129 | 13,500 |
| straight to the leaders, twice | 23, 28 | 34, 33 | 52, 54 | 74, 78 | 88, 111 | 136, 142 | 11,500 |
| a prototype in which every call goes through a gateway, each way on a beat of 10 ms | 40 | 50 | 51 | 52 | 52 | 63 | 7,500 |

A gateway costs about 20 ms at any load, and its latency hardly rises. So the first design (`54420ab`) went direct until nodes asked for pauses.

- **Only the nodes that pace are diverted, and only once four do.** Otherwise one slow machine would add 20 ms for everybody.
- **Diversions end at random times.** If they ended together, the whole load would hit the leaders at once, every few seconds.
- **The client needs no new timer.** A gateway's answers come on a beat, and the pace that callers already keep turns those into frames.

In the simulator, with 16 leaders offered a quarter more than they can take one frame at a time, the p99 was 119 ms with pauses alone and 33 with gateways.

**A mistake on the way.** At first every relay went through the overlay, and the leader counted those reads as load. `overload/retries-are-no-load` then split a shard for its retries.
A request now says whether it is a gateway's first attempt or a detour (`4c5dac9`).

### That design did not get the prototype's latency

Another set of 64 machines, a climb to 1,280,000 a second, and so twice the clients. The three runs were in this order, and all kept every promise.

| the p99 of a second, in ms, at so many thousand offered | 210 | 340 | 420 | 460 | 550 | 670 | 840 | 1,000 | 1,220 | committed at the end |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `d2021c3` | 60 | 116 | 191 | 4,604 | 5,071 | 2,699 | 346 | 413 | 4,669 | 1,194,000 |
| `224d617` | 66 | 103 | 155 | 435 | 245 | 3,523 | 10,691 | 19,890 | 26,526 | 754,000 |
| `d2021c3` | 63 | 105 | 2,640 | 1,912 | 923 | 1,492 | 21,250 | 17,777 | 8,221 | 1,110,000 |

The cluster now commits a million a second where the old build stalls at about 600,000, though its clients were saturated too. **But it takes no more within 100 ms, and from 420,000 to 600,000 its p99 is several times the old build's.**
We have not shown why. Two suspects are next, each with a control to run:

- Diversion starts too late. A node paces only for a queue in its own sockets, and here the p99 is over 100 ms before that.
- Once the overlay takes over 120 ms, gateways send their calls again directly, and after 480 ms so do callers. That may keep a slow spell going.

A review found one more weakness by reading. A caller remembers one gateway, so if a different relay that paces it dies silently, its queued calls can wait up to 4 s. That [has been mended](../bugs/34-callers-pause-as-long-as-the-outage.md#behind-a-dead-relay).

### The caller decides, and stays

The first design was a feedback loop whose signal was the congestion that it cured. Callers left a node that paced them, and came back within a minute. So it settled where every machine was *just* congested,
and a relayed payment crosses about eight machines. The prototype had no such equilibrium. That is our explanation; the runs below changed the signal, the return and the timeouts together, so they do not isolate it.

`0167698` moves the decision to the caller, which sees the queue wherever it is, and switches all of its calls at once. It returns when its own rate has halved. That deleted the table of diverted nodes
and the remembered gateway, and with it the hold of 4 s. A node's patience with the overlay now follows the overlay's median latency.

Another set of 64 machines, a climb to 850,000 a second in 36 s from 1,700 clients. One run each, within 15 minutes, and all kept every promise.

| the p99 of a second, in ms, at so many thousand offered | 90 | 180 | 275 | 370 | 460 | 555 | 645 | 740 | 790 | the run's p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `224d617` | 50 | 66 | 90 | 182 | 250 | 413 | 640 | 4,252 | 4,600 | 3,228 |
| the new build, never through a gateway | 44 | 60 | 82 | 126 | 160 | 276 | 1,005 | 2,531 | 3,443 | 2,488 |
| **as shipped** | 37 | 77 | 94 | 101 | 105 | 130 | 131 | 217 | 249 | **179** |
| through a gateway as soon as a caller has 80 frames a second | 40 | 71 | 73 | 79 | 93 | 109 | 144 | 149 | 136 | 147 |
| four rings, rounds half as long, answers every 12 ms | 45 | 82 | 88 | 93 | 101 | 126 | 123 | 235 | 174 | 154 |
| as shipped, with no payee checks | 21 | 34 | 82 | 113 | 123 | 106 | 133 | 169 | 194 | 155 |

The spells of seconds are gone. But a gateway's p99 is about 100 ms on this set at any load, so the rate *within 100 ms* gains little. Neither shorter paths nor dropping the checks moved that tail.
Switching at once is a little better in a climb, and would double the latency of a busy caller on a cluster that has packets to spare.

**It made one case worse.** In the simulator's `a_cluster_that_is_overloaded_everywhere_stops_splitting`, 2,000 callers make 9 calls a second each at nine swamped nodes. Over 24 seeds the longest wait was 10 to 24 s before, and is 18 to 27 s now.
We think that such callers used to gather once they were paced, and now never have enough frames to. The new patience is not the cause: without it the run was the same. Letting any caller gather whose frames overlap in time
gave 24 s for 28 on one seed. We did not keep that, since it could also send the evening rush's callers through gateways after one slow second. The table of diverted nodes has since come back for long queues only: see [bug 44](../bugs/44-late-recovery-from-an-overload-everywhere.md).

[Among a hundred leaders](many-leaders.md), busy callers swamped their gateways. They no longer use one, and the queue at which a thin caller does grows with the cluster.

## Gateways, as tuned in `7e23de0a`

A pause gathers little for a caller that spreads its calls over a hundred leaders. Such a caller can send all of them through one node, its **gateway**,
in a frame every few milliseconds. The gateway relays them through the overlay, and answers every 8 ms. That adds 20 ms, or twice that among a hundred nodes, and saves most of the packets.

- **The caller decides**, because the queue may be anywhere on the way. It switches when, for a second, most of its payments take longer than its fastest by 10 ms with 8 shards,
  and by 5 ms more for each doubling.
  It stays direct if it has nothing to save: under 80 frames a second, four or more calls in a frame, or fewer than eight shards.
- **A caller of 4,000 calls a second or more uses no gateway.** Each node on the way handles its calls one by one, so it would swamp them.
- **It returns when its own rate has halved**. A short queue is no reason to return, since gathering is what shortened it.
  It also tries the leaders again after 3 s. If the congestion comes back, each stay is up to as long as the congestion has lasted, and 10 minutes at most.
- The gateway leads the shard of a key that the caller picks at random. So it is never a node that is known to be dead, slow or idle, and callers spread out as shards split.
- A former leader passes a relayed payment on to its successor, so a handoff costs it one more hop.
- Only a first attempt goes this way. After a silence, a refusal or a broken connection the call goes straight to its leader, and a silent gateway is replaced.
  Silence is judged against four times the median latency of such calls, and at least 120 ms.

A single swamped leader uses its followers in the same way. Once it asks for a pause of 60 ms, or is said to be that far behind, each caller picks one of the shard's voters, and sends through it
if it leads nothing. That lasts until 4 s after the last such sign, or the follower's last pause. So three nodes serve the frames of one shard.

When four leaders or more show such signs, even a caller with few frames sends its calls for each of them through its gateway. That lasts until 4 s after the last sign, and beyond that by the same rule, for a minute at most. That is how the backlog of an overload everywhere is cleared.
