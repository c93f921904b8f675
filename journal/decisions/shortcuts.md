# Shortcuts for payee checks, and no signed handles

## The problem

A payment to an account that its leader has not cached waits for a check, which crossed [the overlay](overlay.md): six hops there and back among 128 nodes, with a wait for a beat or a round at each.
A tenth of the rush pays riders, so those payments set the p99. On [120 machines](../measurements/a-hundred-and-twenty-machines.md#the-answers) one ledger had 2.8 times the p99 of small ones.

## The options

| option | whom it helps | why not |
| --- | --- | --- |
| Signed handles: a read or an opening returns a MAC, which a payment carries | Callers that have read the payee, and stored its handle | The rush's friends and top-ups pay riders that the caller never read. It needs a secret, a new field in every interface, and an argument for each of restores, rolls, rebuilds, salvages and rotations. A mistake in any of those stops the payee's shard. |
| The library fetches a handle before it pays | Callers of the libraries | That is the same direct round trip, but only the leader knows which payees are cold. |
| An exact directory on each node | All | 200 to 500 MB on each node for 40 million accounts, and every node hears of every opening. |
| Commit the debit while the check is under way | All | It saves the commit and not the check, which is the longer. A missing payee needs a second entry, and later payments would have seen the debit. |
| **Ask the payee's leader straight** | All | It costs packets, and a connection between each two busy leaders. |

Only the last was built. It changes no format and no interface, and proves a payee just as before. A build that takes every payee on trust bounds what any handle could gain.

The overlay was built because [direct traffic doubled the p99](overlay.md#the-cause). But most of that was deliveries, which stay in it. Three rules keep the rest of its gain:

- No payment waits for a connection. A node probes at most eight new leaders a second, and only if it has enough checks to keep those connections open.
- At most 500 packets a second take shortcuts. A node with more cold payees sends all by the overlay, as before. It first sent only the excess that way, which shortened no tail, and took the guard on busy callers' packets to its limit of 44.
- A check does not wake a busy node before its beat.

A refund's look-up and the read of a payee's pockets take the same shortcuts.

## Numbers

`b078987c` has the rivals behind the variable `RIVAL`. These are 64 simulated small machines with 2,500 payments a second each, a tenth of them to strangers. Times are in ms, and each row is one run.

| | strangers' p50 and p99 | all commits' p99 | settle p99 | packets for 500 payments |
| --- | --- | --- | --- | --- |
| the overlay | 17.5, 29.5 | 24.0 | 48 | 468 |
| shortcuts, half of them not yet open | 8.5, 24.7 | 18.5 | 45 | 485 |
| **shortcuts** | 7.9, 21.8 | **9.4** | 40 | 500 |
| no checks: the bound for handles | 6.7, 8.6 | 8.6 | 50 | 392 |

So shortcuts give nearly all that handles could in latency. Handles would save a fifth of the packets too, for the callers that have them. The simulator has no slow hosts.

Real processes on one machine decide nothing. These are 32 nodes on ten cores beside compilers, at 6,000 payments a second, in turn:

| | commit p99 | settle p99 |
| --- | --- | --- |
| the overlay | 19.6, 22.6 | 47, 52 |
| shortcuts | **27.4**, 16.1 | **56**, 35 |
| every payee a merchant | 16.5, 14.2 | 33, 31 |

At 20,000 a second the cores were full, and the p99 was 126 by the overlay and **195** by shortcuts, in one run each.

With scouts and shortcuts, one drill of 24 nodes kept every promise: TLS, three zones, 5,000 payments a second, a fault every 3 s, a split and a merge.

```sh
NODES=64 cargo test --release -p sim --test suite a_payment_to_a_stranger -- --ignored --nocapture
```

## A batch's cold payees

Each such payment used to leave its bundle, and was then dispatched, proposed and answered by itself. Now a bundle is divided by its payees' owners, each owner is asked once, and each part goes on as a bundle.
Only the first 64 accounts of a question count towards being popular, so that two payouts to the same riders do not fill every cache.

It gains less than we guessed. This is `bench --nodes 12 --shards 4 --clients 8 --batch 2048 --accounts 4000000 --duration 8s` on ten cores, in turn. A little over half of its payees are cold.

| | transfers a second | CPU-seconds a million |
| --- | --- | --- |
| singled out | 360,000 and 386,000 | 21.2 and 19.5 |
| in their bundles | 374,000 and 436,000 | 21.1 and 18.4 |
