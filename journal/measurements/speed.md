# What a payment costs, and the first things that we did about it

**The problem.** With overload under control ([overload.md](overload.md)), 110,000 operations a second still used all 32
cores: 62% in the kernel, for 120,000 sockets that each carry one small request now and then.

Unless said otherwise the load below is the rush on a fixed layout: 25 s at 150,000 transfers and 50,000 reads a second, 16
shards, 2 million accounts, a fresh seed for each run, and the two versions in turn on a machine that ran nothing else.

```sh
sed -E 's/^duration = 300/duration = 25/; s/^shards = 2/shards = 16/; s/^autoscale = true/autoscale = false/;
  s/40_000_000/2_000_000/; s/\[20, ([0-9_]+)\], \[80,/[1, \1], [6,/; s/\[100, 0\], \[105,/[1, 0], [6,/;
  s/^(splits|merges) = 10/\1 = 0/; s/resend_after = .*/resend_after = [0, 3]/' scenarios/evening-rush.toml > flat.toml
pennyrail drill flat.toml --seed $RANDOM
```

## Fewer wake-ups (`516b141`)

A thread now rests 200 µs between passes instead of being woken for each request. Entries are at least 1 ms apart, and
syncs 0.5 ms. Sockets use Reno where the system would use BBR. The drill's clients do likewise. We made these together and
on a busy machine, so we cannot say what each gave: a like load collapsed to 65,000 a second before, and held 150,000 after.
The price is at night, where the median commit went from about 1.0 to 1.5 ms.

## Clients' sockets on a thread of their own (`30b383b`)

The core thread spent 45% of its time in `send`, `recv` and `epoll`, and a node that led two shards was saturated.

| | `commit_ms` p99 | p99.9 | nodes' CPU, s |
| --- | --- | --- | --- |
| one thread (`7b4660e`) | 232, 138, 92 | 714, 400, 308 | 288, 280, 280 |
| two | 63, 53, 70 | 117, 128, 121 | 340, 341, 344 |

Kept, at 21% more CPU. On a machine where other work took a third of the cores it was *worse*, in one run, and on a node
with one core it can only cost. That is not measured yet.

## Touching memory ahead of need (`2617bca`)

Nodes and clients stalled together for 50 to 500 ms with half the cores idle. A loop that only touches fresh memory showed
why: in this kind of virtual machine a huge page took 6 ms alone, and **51 ms** with twelve processes at it. Turning huge pages
off did not help (p99 753 ms against 569, one run each). So a thread keeps a reserve touched.

| | `commit_ms` p99 | p99.9 | nodes' memory, GiB |
| --- | --- | --- | --- |
| without (`0d26e16`) | 98, 187, 44 | 252, 334, 67 | 5.2, 5.1, 5.4 |
| with | 46, 34, 57 | 79, 56, 120 | 9.2, 9.1, 9.1 |

The ranges overlap, so **the gain is not proven**, and it costs 4 GiB and the tree's only `unsafe`. It stayed, and
[now also gives memory back](pacing.md#memory).

## Loading accounts in order of key (`7b4660e`)

About half of a bulk load's time went on cache misses. Sending neighbours together took 40 million accounts from 269 s to 104 s
(one run each; the first shared the machine with other work).

## The plateau, on a machine that is nearly full

On a machine of 32 EPYC cores the fixed layout alone has a p99 of 33 to 56 ms, with 22% of the cores idle. Each row is three runs in turn.

| | `commit_ms` p99 | generator's lag, p99 | nodes' CPU, s |
| --- | --- | --- | --- |
| `ed2bbb8`, 40 s | 56, 48, 47 | 29, 23, 24 | 557, 548, 542 |
| with passes, entries, deliveries and syncs twice as far apart or more | 72, 68, 94 | 35, 22, 54 | 455, 456, 445 |
| `4777f07`, 32 s | 172, 48, 41 | 85, 26, 16 | 396, 429, 429 |
| `5dcfeaf` with link-time optimisation, and 20 processes of clients for 12 | 45, 36, 33 | 2.6, 1.7, 2.3 | 390, 415, 395 |

Doing less, in larger bursts, saved a sixth of the CPU and made the tail *worse*. We blamed fresh memory, and the runs on warm memory were no better.
We blamed the host, and a real-time thread on each core saw no stall of over 8 ms in five runs of six. No packet was lost.
So part of the wait was the drill's own clients, which now have more processes. For the rest our guess is that two busy threads
share a core for tens of milliseconds while others idle: the nodes' threads spent about a fifth as long waiting for a core as running.

## What is left

An operation still costs the nodes 55 to 80 µs of CPU in all, half of it in the kernel, for each packet. Two threads for clients' sockets, or
fewer and larger nodes to a machine, would test the guess above. [pacing.md](pacing.md) has what handoffs cost.
