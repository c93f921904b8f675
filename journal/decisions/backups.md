# Backups and restores

## The problem

A shard that lost two disks never served again, and nothing could bring the ledger back. The archive is not enough: an account with no entry is not in it, and
shards archive at different moments. Copies of the folders are [worse than nothing](rollback.md).

## Getting every shard at one cut

The audit already has a consistent cut, whose number spreads like a Lamport clock. Snapshots already copy a shard while it changes. They do not fit together: a snapshot stands
for its last slice, and a cut comes when it comes. Only the last option was built, and the figures for the others are arithmetic.

| option | why not |
| --- | --- |
| Pause payments for the last slices | Every shard waits for the slowest, and a coordinator that dies leaves them paused. |
| Copy on write, by bucket, from the cut on | At 150,000 transfers a second nearly all 16,384 buckets are written within a few tenths of a second, so the whole ledger would be serialized in that time. |
| Copy on write, by record | It needs an undo record for every kind of state, in a store that was gaining three new kinds that day. |
| Snapshots, and each shard's log up to the cut | A restore would replay handoffs, and a backup would depend on the format of commands. |
| **A copy that follows its shard, and has an ending at every cut** | A cut is lost if any shard is younger than its copy. The others then follow for longer. |

The last treats the store as opaque slices. Holds, freezes, fees and refunds arrived while it was being written, and needed no line of it.

Its weakness is a very large cluster in which some shard is always new. A backup gives up after 64 setbacks, and the schedule tries again. If that is ever seen, the
receiver of a split could start its copy while it is still importing. (It was seen later, and [mended another way](../bugs/22-backups-are-starved.md).)

## Restoring onto one node first

Each group is founded on the first node with one voter, and repair adds the others. That is the path by which every cluster already begins, so a restore adds no
state to a running node. The price is that one machine must hold one copy of the whole ledger for a while, and that it begins with a replica of every shard.
On twelve idle nodes, all 17 shards of one restore ended on the same three.
The alternative, in which each node fetches its own shards from the store, needs a roster for each group before any node has joined.

## The fence

A second `--replace` from the same backup was the hard case. To refuse it strands an operator whose first restore died after fencing. To allow it makes two live ledgers.
So a fence names its successor, a restore follows the chain, and `--replace` takes the id of the cluster at its end. A command that is run twice by mistake names the
wrong one, and is refused.

A rehearsal's backup cannot replace anything. Otherwise rehearse, back up and replace would give a live ledger that had fenced only the rehearsal.

The fence is also written into the object that nodes already read every 3 seconds. A second object would double those reads, and S3 answers 403 for a missing one
unless the whole bucket may be listed.

## A shard lost for good: not built

The wish was to bring one shard back from its last replica, with money constant, one owner for each key, no key applied twice, and no number used again. The last replica may lack
any suffix of what the other two committed, and the rest of the ledger has acted on that suffix.

| the lost suffix had | what the revived shard would do | can others repair it? |
| --- | --- | --- |
| a debit whose receipt was credited | Money is made. | Partly. The payee's shard has the credit, but in memory for only a minute, and then somewhere in the archive. |
| a credit whose receipt was acknowledged and dropped | Money is lost. | Likewise, from the payer's debit. |
| a debit whose receipt had not been delivered, a payment within the shard, or a rejection | The key is judged again, after its caller was told the outcome. Its sequence number is used again. | **No.** Unless it was archived, no other copy ever existed. |
| a seal | Two shards own the keys. | Only by asking every group, and a receiver that is waiting for its closing parcel may get one that is still in flight. |

The third row decides it. Numbers could be skipped, but statements promise that they have no gaps, and nothing says how many to skip. And "exactly what may have been lost" would be:
any key of any of the shard's accounts. Meanwhile the other shards would keep effects whose causes are gone, which a restore never does. So status points to a restore.
What would change this is a log that is shipped to the archive before a payment is confirmed, at the price of the store's latency on every payment.

## What the tests found

- A node that started on a fenced folder checked its archive before it stopped, and so could end its log with a warning instead of the reason. It now stops before any other effect.
- A leader that could not list [the marks](rollback.md) wrote no files and reported no trouble. An existing test of status caught that.
- Following the guide, a restored cluster began its scheduled backup while its shards still had one voter each. That backup failed, and the next attempt would have come a quarter of
  an hour later, with status warning meanwhile. The schedule now waits until the shards are formed.
- Of nine planted bugs, one survived the 100 disaster seeds of `cargo test`: a restored giver that keeps the cursors of keys it has given away. It needs a cut between an activation
  and its release, and then a merge. `crates/ledger/tests/rules/backups.rs` now stages that. Seeds 100 to 5,099 of `--faults disaster` passed, with 59,453 faults.

## The fence in the simulator

`--faults fence` is a disaster in which nobody stops the old cluster. It is fenced under load and faults, while none, half or all of its nodes cannot reach the archive. A node that stops
loses power at that moment half of the time, and is started again every 3 s. Each must stop once it can see the fence, and do nothing in any later run, even with the archive out of reach.
The packets that the old nodes sent after the fence are then delivered to the new cluster's nodes at the same addresses, and the new cluster's history must still continue the backup's.

Seeds 0 to 2,999 passed, and found nothing. The 30 seeds of `cargo test` catch four planted bugs: a fence that is taken for an outage, one that is not read back from the log, a stop
before the sync, and a node that hears any cluster's packets.

The simulator's archive is a model, so that a real one refuses a fenced or foreign writer is left to `crates/archive/tests/stores`. The packets of joining are not delivered, since an empty node
joins whichever cluster welcomes it. Nor do the new cluster's packets reach the old.

## What was measured, and what was not

The guide was followed once on one machine: nodes on five loopback addresses, with TLS and a real S3 server, and shell functions in place of systemd. It was an unoptimized build on
a crowded machine, so these figures show only that nothing is stuck. The ledger had 3 million accounts, each funded within the last minute, on 8 shards.

| step | took |
| --- | --- |
| a backup, of about 360 MiB, most of it recent history | 7 to 10 s |
| a backup once that history had been archived, of 52 MiB | 2.4 s |
| `init --restore --replace`, with its 6 s of waiting for old nodes | 7 s |
| from starting five nodes until status was content, which included a scheduled backup | 47 s |

[At full size](../measurements/three-days.md#backups), 40 million accounts were restored in 149 s. [backup-cost.md](backup-cost.md) has what a backup costs the payers. To repeat both:

```sh
pennyrail drill scenarios/rush-backup.toml --keep run --report rush.json    # prints the p99 before and during three backups
time pennyrail up --data restored --restore "$(jq -r '.backups[-1].name' rush.json)" --from run/archive --nodes 12    # Ctrl-C once it serves
```

Most of a restore is the first node sending two copies of every shard. Its budget allows 2.56 million accounts a second, and a record of history counts as three. So 40 million accounts
with a minute of the rush's history cannot take less than about 75 s.
