# The changes of formats 4 and 5

The changelog keeps the upgrade steps of these versions. This is the rest of what it said.

## 7e23de0a

### What the fixes cost

| when | cost |
| --- | --- |
| A replica is away, 12 ms late, or rebooted and not yet replaced. | The archive stands in for it. A payment or a read waits for two to four requests to the archive, and a failover for up to eight, which can take it over a second. With a store that takes 30 ms, the median payment took 73 ms in place of 8. |
| The archive is away too. | The shard serves nothing, and replaces no replica. So the promises on handoffs, failover, repair, archive outages and zones (7 to 11, 15, 16 and 31) now need the archive while a replica is away. |
| A zone is lost while the machines are saturated. | The median commit takes two to three times as long, and payments can wait for 40 s or more (bug 716). |
| The clock of the fence's store differs from the nodes'. | New transfers can wait from 1 second, and stop beyond 3. They also wait if all the nodes' clocks leap at once, step while the store is away, or are reset with the store's in a power cut. |
| Most clocks have stepped ahead. | The capture of a hold that then seems overdue gets "try again". |
| A hold is opened. | One more round trip, and among seven nodes or fewer a look at the fence: 200 ms at most together. |
| A page of the feed is read. | A commit on each shard that it reads. |
| A payment has fees, in format 5. | With one fee it weighs 14 records in place of 6, so such payments fill a shard's budget sooner in an outage of the archive. |
| Accounts are opened and funded in bulk. | 40 million took 98 s in place of 54. |
| Callers have a backlog. | Shards remember keys for longer, within their limits on memory. |
| A Python or TypeScript client is busy. | It has at most 256 requests open of each of three kinds, and further calls wait. |
| Always. | Each node makes about two more small requests a second to the archive and the fence. |

With every node up, the rush's median commit went from 14 to 25 ms on a nearly full machine, and the nodes took 3% more CPU. The costs of holds and of the feed have not been measured apart.

### What needs format 5

Until `pennyrail upgrade`:

- `load --balance` and `clear-cap` are refused. So is a change of the number of replicas in three zones or more.
- A leader that is restored with its memory has two narrow ways left to give a wrong answer (bugs 614 and 617).
- A later salvage may rebuild a payment of this time without a fee, or with the wrong payee.
- Nodes log no uptime, so for holds and dates each restart counts as a reboot.
- A parcel that is damaged after a handoff's seal closes its range for a whole copy.

### Fixed

Old and damaged disks:

- A machine that was restored with its memory let a balance be spent twice, left a replica that differed, or gave a payment another's answer. `trust` for an old copy undid payments.
- An old folder that had run on its own could rejoin the latest ones, and skip payments. A torn sector that could not be read stopped every start.
- A replica erased its committed entries if a leader contradicted them. It now keeps its folder, and stops its shard.
- A power cut destroyed folders that had just been moved, and could damage the folder of secrets.

Backups, restores and the archive:

- A replaced cluster confirmed `up_to` payments, closings and revocations.
- Two restores of one backup, or a power cut at the fence, could leave two live ledgers. A new fence forgot a salvage, and a damaged link could not be mended.
- A running cluster could be declared stopped. A failed `init` kept its archive, a restore fenced the live cluster before it tried its folder, and a fence inside the archive blocked restores. The same command now finishes an `init` or a restore that has failed.
- A plain copy of the archive on a new volume passed for the fence, and `up` made its fence anew unasked. Either could leave two live ledgers. So could nodes that were declared stopped while paused or cut off, or were started with their replacement's archive.
- A copy of the archive beneath its mount point, or a gateway that dropped writes, lost history. Status passed on a stale copy.
- After a move of the archive, a node with the old place wrote history there. A restart made status forget a missing file.
- `prune` could delete the only backup whose history was whole, or the one that a replacement still needed. One that failed left part of a backup for a day.
- A restore from a copy of the archive revived revoked tokens. A restore misread a `fence` that was saved with CRLF, and nodes kept to a fence's place that had been declared gone.

Salvage:

- A salvage failed `/healthz`, could not finish beside a damaged file, a repair or another salvage, dropped holds, and left a new currency with a tiny supply.
- A salvage lost balances or paid twice on old copies of lost disks, or if a restored cluster's backup was gone. It overflowed with the largest supply, and let a rebuilt payment be refunded twice. `prune` counted its backup.
- A salvage's backup could be listed before older ones. After a salvage from a backup of format 3, the feed lacked freezes and ends of holds.
- A salvage could show a closed account making plain payments, or keep a closing that was never committed.
- After a salvage, a card whose freeze was lost could pay, and no cap counted a rebuilt payment.
- A salvage rebuilt a payment with the wrong payee or without a fee, and the retry of a rebuilt closing got a conflict.
- Without some file of history, a salvage credited payments twice, gave them a second outcome, let keys pay again, or never finished.
- After a salvage, a lost payment that was sent again could be rejected for good, because a later one had been rebuilt, or its hold had expired.
- Refills failed or reported unpaid money after a salvage, and stopped beside a dead shard.

Clocks and holds:

- An expired hold could be captured, or stall a new leader. A minority of clocks could date entries.
- Wrong clocks on most nodes misdated entries, paid early keys and expired holds early.
- A hold from just before an outage or a backup blocked its payer.
- Several steps forward of all clocks shortened holds, as did a small step back of most.
- Clocks that were set right at a restart shortened holds, and frozen ones refused right keys.
- A frozen leader served beyond its lease if its clock was ahead, or a follower's was behind or stepped back.

The change feed:

- After a restore or a salvage, a consumer kept lost payments, and counted some others twice.
- The feed lacked a shard's first entry after an upgrade. `changes` and a dropped `Follower::next` could skip events. `changes` tore lines, and let a blank cursor file override `--cursor`.
- The feed stalled on quiet history and beside a dead shard, and a node that stopped dropped its requests. Generated clients could not name a statement's period.
- A feed cursor could pass 2,000 characters with hundreds of shards.

Access:

- A rotation showed the new secret to the holder of the old one.
- A replacement revived tokens that were revoked during its wait. A revocation was confirmed while a paused leader lacked it. A narrow token could close a large hold as it was being opened.
- A token's own revocation could be confirmed without a shard's majority or its leader. A deposed leader could give a revoked token old events.
- A token with `feed`, a slow reader or a stranger could stop others' calls, fail probes or fill memory. A token could look up a payment beyond its largest amount.
- A narrow token closed larger holds, and a revoked one could use a drill's controls.

Libraries and packages:

- Python could resend a key with other contents, mix statements after a fork, swallow a cancellation, and hang in `close`. TypeScript took NaN for no rule.
- TypeScript dropped a rule or a limit that was a getter or inherited, and read the arguments of `follow` and `entries` late. `changes` skipped events that were left in a socket, as under Node.js.
- The packages took a proxy's 204 for a release. Every client could report a change as refused after an attempt that had made it.
- A pause of one node stopped a busy Python or TypeScript client for good, and a busy event loop made it drop sound connections.
- Calls that waited for a dead shard, or that an older node could not read, held up a client's others.
- A Rust client failed for good once its first nodes had gone, or after a shard's folders were put back. It found new shards slowly, and with a timeout of 120 ms or less no new leader.
- After a restore, a busy Rust client was told to try again for ever, and not that the cluster was another.
- A Rust client's calls for a dead shard or the archive held up its others, and used up its token's rate.
- A crowd of the Rust library's callers held up healthy shards on the node that had led a dead one, and could take a shard for down after its return.
- Good transfers ended unknown behind nginx, beside malformed ones or a dead shard's, and after a balancer's failover.

Zones, repairs and overload:

- `leave` succeeded on a node that had not joined, and a drain could be forgotten after a notice.
- A drained node that had left on notice came back undrained with a new disk.
- A zone's loss stopped a shard whose number of replicas was changing. `init` and `policy` took a number that one zone could stop, and `policy` counted a dead voter's machine. No shard split while a machine for the new number was missing.
- An order for fewer replicas that was outbid during a partition stopped the shards that had obeyed it.
- Splits or repairs got stuck after a zone left on notice, beside a full disk, or while replicas were being reduced, and waited 40 s in a zone with many silent nodes.
- A shard with a replica on a nearly full disk could not merge, and splits chose such a disk, or an idle one that hung. Replicas now move off a node that is short of disk. A drain that had no place held up another.
- A zone that was cut off held freezes, closings and look-ups for 5 s. Audits at several nodes refused each other.
- `/readyz` counted a machine twice if only one of its nodes named a zone. A full node could hold two shards twice after a reboot.
- A parcel that was damaged in memory after the seal closed its range for a whole copy.
- In an outage of the archive, a merge could end with two budgets of records.
- A long overload cut the rate.
- Credits that had waited through an outage jammed narrow links.

Commands and monitoring:

- `load` paid an account that was first used at that moment.
- A space around a cap's name made another cap, a change of policy could be answered with an older one, and a large body got no 413.
- Two runs of `credentials` or `rotate` at once mixed their files, and one of two `leave`s could say that no node answers.
- Status, metrics and alerts missed refused payments, and `NodeDead` fired for a drained node.
- The fleet wanted no machine when memory ran out. `leave --undo` succeeded in any folder, and the dashboard called an order of unknown outcome not done.
- The example scheduler could switch off machines that were needed.

## 158f405f

### Added

- Rules on a payment: `if_sequence`, `up_to`, `cap`, repeated partial refunds, and closing an account.
- `pennyrail rotate` replaces the certificate authority and the nodes' secret with no outage.
- A change feed: `GET /v1/changes`, `pennyrail changes`, `follow` in the three libraries, and the scope `feed`.
- `pennyrail salvage` backs up all that survives when a shard has lost its majority for good.
- `POST /v1/accounts/batch` and Rust's `open_batch` open up to 1,000 accounts.
- Zones: `--zone` and `up --zones`. Given three, none holds a majority of a shard, and shards split and merge while one is out. Restart each node with its label, and replicas move by themselves. Status shows what the loss of each would stop.
- `pennyrail leave` empties a node on a termination notice, and `pennyrail policy --replicas` changes the number of replicas in service. A guide covers scaling groups, spot machines and Kubernetes.
- The finding `disk_nearly_full`, with metrics and an alert.
- The Python and TypeScript packages send a busy caller's transfers in batches, spread over the nodes. Python has `AsyncClient`, and needs `h11` in place of `httpcore`.
- With `Accept: application/x-ndjson`, a batch's outcomes are streamed as they become ready.
- Drills have zones, cold clients, `gather`, `reclaim`, `--consumers` and `--client-cores`, and send every kind of call over HTTP. `drill balances` lets the machines go before `drill judge`, which must be of the build that played.
- A lease on the fence, so that a replaced cluster cannot spend even if it is cut off: `pennyrail fence`, `--fence`, `--lease`, the findings `lease_ending` and `no_lease`, metrics and an alert.
- `GET /servez`, a probe for load balancers that one dead shard does not fail.
- A node raises a folder of format 1 or 2 as it starts.
- A node that returns on a disk which `trust` gave up stops, and erases nothing. `node --take-back` lets it rejoin.
- `backups check` reads all the history that a backup needs. A restore refuses a backup that lacks some, unless given `--skip-history-check`.

### Changed

- A shard applies transfers about three times as fast, and archiving keeps pace. `--archive-budget` and the keys that a shard remembers follow the node's memory.
- A large cluster carries far more from busy callers, which use no gateway. Beyond twelve nodes their calls may wait up to 20 ms to share a frame.
- A restore loads each shard on its own nodes, and `pennyrail load` feeds each leader separately. Both are faster.
- A busy shard splits ahead of a rising load, and forgets a moving range's archived keys, so merges take seconds and more retries need the archive. A busy node gives free memory back, unless its log grows by over 5 MB a second.
- A rebooted node catches up from its own disk, and is sent only what it missed.
- A node that is short of CPU proposes half as often, which adds about 3 ms. One whose log grows fast puts off its checkpoints, and so takes longer to restart.
- A long outage of the archive also stops openings and freezes.
- One set of threads serves both protocols, and grows with the load up to `--http-threads`.
- The Python and TypeScript packages keep an idle connection for 30 s, so give a proxy a longer idle timeout.
- The Rust library connects to up to 16 nodes ahead of need, does not wait for a TLS handshake with a new leader, and finds a dead leader's successor sooner. A busy caller's call may wait 3 ms to share a frame.
- An overloaded node keeps its rate. With no `split_above`, the ledger keeps fewer and fuller shards.
- A quiet node takes about half the CPU. Among more than twelve nodes, a credit that nobody waits for can take a few tenths of a second.
- An HTTP request with both `Content-Length` and `Transfer-Encoding`, or a coding other than `chunked`, gets 400.

### Fixed

- With only two clocks in reach, the wrong one could date entries and judge keys. The leader now waits, and status shows `clocks_tied`.
- A capture could be paid after its hold's expiry when clocks leapt, or its leader was paused.
- Checkpoints and handoffs could fill a node's disk, and stop it.
- A failover could be late just after a short cut, and a handover of the lead just after a change of voters.
- Replacing machines in turn by `/readyz` could lose every shard.
- Zeros at the end of a log passed for a clean end, so `trust` could undo payments.
- A cluster that was replaced from a copy of its archive could spend again.
- A late order or refill could undo a later one, and a new voter could miss an order.
- Clocks that leapt could expire holds early. An overdue hold could be captured, or get a payment rejected for good; both get "try again" until it is closed. Opening a hold no longer polls the cluster.
- A revoked token could see status at a node that was cut off, or run `trust` on an old folder.
- A variable could override the host in an archive's URL, so `backups prune` could delete at another server.
- Status could call a parted cluster well, or a running node dead. It has the findings `node_out_of_reach`, `no_status` and `links_untried`, the state `withheld`, and `--all-links`.
- A node could take replicas that its memory could not hold, or while it had another cluster's archive.
- A versioned or slow bucket could keep shards from serving after a power cut, and brief throttling failed backups. Idle shards make far fewer requests.
- pyarrow, pandas and Polars refused `history/`.
- Clients generated from `/openapi.json` had 32-bit amounts.
- Units, spaces in lists, byte order marks, bundles of authorities and offsets in times were misread or refused with no cause.
- A slow name server or one silent address kept callers from connecting. The TypeScript package uses `node:http`, so a mock of `fetch` does not affect it.
- The TypeScript package could call a refusal final though an earlier attempt had arrived.
- A thousand calls at once from Node.js over HTTPS all timed out.
- Threads that shared a Python client lost their connections.
- `--memory` defaulted to the root cgroup's limit, and missed systemd's `MemoryMax=`.
- A node with TLS stalled for up to 200 ms as it began to listen.
