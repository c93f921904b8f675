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
