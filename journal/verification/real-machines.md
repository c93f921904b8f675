# Real machines

**The problem.** On one machine a killed process still closes its sockets, the page cache survives it, and all clocks
agree. So we ran [`real-machines.toml`](../../scenarios/real-machines.toml) on separate virtual machines: 12 nodes of 2 cores,
two machines of clients, and one with `s3s-fs` 0.14.1 as the archive. The load is 8,000 transfers and 2,000 reads a second on
a million accounts, 64 of them contended, for 330 seconds. A split or a merge is asked for every 0.75 seconds.

```sh
s3s-fs --host 0.0.0.0 --port 9000 --access-key test --secret-key test /srv/s3     # with a folder /srv/s3/ledger

# On each node, with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY set. `init` on the first only.
NODE="--data /srv/pennyrail --listen $HOST:7100 --name $NAME --archive http://$STORE:9000/ledger/run"
pennyrail init $NODE --no-autoscale
pennyrail node $NODE --http $HOST:7101 --join $SEEDS --drill

pennyrail drill prepare scenarios/real-machines.toml --nodes $NODES
pennyrail drill play scenarios/real-machines.toml --nodes $NODES --start $START --part 1/2 --history 1.history  # and 2/2
pennyrail drill judge 1.history 2.history --clock-error 4ms --faults faults.toml
```

## The faults

All came from outside the program. A power loss kills the node without closing its connections and drops its unsynced
writes; we removed the witness before starting it again. Each fault was stated to the judge from the moment that we
began to cause it until the moment that we had undone it, which is at most 0.6 s longer than it lasted.

| second | fault | stated as | worst p99 of a second, on `30b383b` |
| --- | --- | --- | --- |
| 18 | one node loses power for 4 s | `reboot` | 274 ms |
| 43 | two nodes are cut from the other ten for 15 s; clients reach all | `cut` | 112 ms |
| 73 | what one node sends to the others is lost for 8 s | `cut` | 22 ms |
| 93 | five nodes are cut from seven for 14 s | `cut` | 306 ms |
| 128 | every node loses 2% of its packets, repeats 1% and reorders 1%, for 25 s | nothing | 176 ms |
| 173 | **all twelve lose power** for 5 s | `reboot` | 8.7 s |
| 208 | one node is cut from nodes, clients and archive for 8 s | `cut`, `cut-clients` | 306 ms |
| 233 | one machine is destroyed, for good | `wipe` | 246 ms |
| 268 | the founder loses power for 15 s | `reboot` | 152 ms |
| 298 | what the others send to one node is lost for 12 s | `cut` | 391 ms |

## The runs

Each had the same scenario, seed and faults: 2,638,802 transfers and 660,274 reads, none unanswered.

| commit | verdict | splits, merges | audits answered | longest gap of a moving range | clock error stated |
| --- | --- | --- | --- | --- | --- |
| `2e4449c` | **failed**: replicas left behind | 168, 162 seen | 155 of 166 | 62 ms | 4 ms |
| `5decaf5` with the fix `ddd4f2b` | passed | 215, 210 | 157 of 166 | 1,700 ms | 11 ms |
| `30b383b` | passed | 217, 208 | 148 of 166 | 159 ms | 4 ms |
| `4726587` | passed | 211, 210 | 155 of 166 | 7,812 ms, in the power cut of all | 27 ms |

**The failure was the drill's.** It named three replicas of "a group that owns nothing", but `pennyrail shards` showed that
group owning `100001*`. A machine that loses power closes nothing, so after the power cut the drill waited for ever on
its dead streams of notes. Statuses, ten a second, missed a split that took 36 ms, and its picture of the shards stayed
wrong. The stream now has TCP keepalive. No rule of the judge changed, and every promise about money held in that run too.

In the passing runs only the power cut of all cost any shard its majority. On `30b383b` the nodes took up to 3.4 s to
read their logs, and the ledger was back at full rate within a second of that.

The run of `4726587` had three machines of clients, chose the faults' nodes afresh, and stated a fault for at most 0.8 s too long. Its power cut of all came 50 ms into a merge, which ended 10.7 s later.
Payments waited up to 10 s for that cut, and the last shard had its majority again 3.9 s after the nodes were started. Under every other fault the worst p99 of a second was between 29 and 425 ms.
The eleven nodes that were left were all running at the end.

## What this does not show

- Faults were not aimed, and a handoff here takes 0.05 to 0.2 s. On `30b383b` four faults began during one, and 105 handoffs
  ran during a partition or while a node was down. The power cut of all fell between two handoffs in the first two passing
  runs, and before a seal in the third; `broken-machines.toml` aims one at a seal.
- The clients' clocks drifted apart by about 1 ms a minute. We measured that (every 5 s in the passing runs, before and after
  in the first) and stated the largest. Two operations closer than that could be judged in either order.
- A few transfers waited 15 s, the length of a partition, though every shard had a majority. That fits promise 9's
  payee whom no reachable node can confirm; we did not trace them one by one.
- That no node stopped by itself. A drill on many machines cannot see their processes, though its reports [said so](test-changes.md#the-simulator-asks-which-replica-was-trusted) until `e747ab6`.
- The waits are no measure of speed. The network ran through tunnels that took more of each node's CPU than the ledger
  did, most nodes were over 80% busy, and the clients started one operation in a hundred over 400 ms late (256 on `4726587`).
