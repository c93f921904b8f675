# The journal

One file for each decision that shaped the ledger: the problem, what was tried, the numbers, and why one option
won. Wrong guesses stay in, and so do figures that later builds have overtaken: [docs/](../docs) says how things are now.

The load throughout is a transit wallet's day. *Riders* pay *merchants* a fare for each *tap*; the *night* is 4,000 transfers a
second, the *rush* 150,000, and *dusk* is the minute between them. A *drill* runs real processes, and a *seed* or a *script* runs in
the simulator. The [glossary](../docs/reference/glossary.md) has the manual's words, and `git show 7e23de0a:docs/reference/glossary.md` the others, and promises go by [their numbers](../docs/concepts/guarantees.md).

The work on beats, deliveries, gateways and large clusters came into the history as one commit, `d96b85a`. Its entries name the builds that they measured by hashes that are not in this history,
so those builds, and the switches that some of them had, cannot be checked out.

*The brief* is the statement of what the ledger must do, whose promises [are listed](verification/promises.md). A *developer* made a change, a *tester* tried to break one that it had not written, and a *second reader* checked one.
All of them were language models.

Older entries also use these words:

| older word | meaning |
| --- | --- |
| a wait; an aim to *reach* or to *go for* | latency; a target or a stretch goal |
| core thread, porter, door | event loop, client thread, HTTP server |
| lobby, stranger, seat, badge | unauthenticated connections, one of them, a file descriptor, a token's state |
| brake, hurry, patience | backpressure, urgent, timeout |
| courier, lane, archivist | receipt sender, delivery queue, archiving |
| gathering, swamped | consolidation, saturated |
| testimony, sequel | the state in a witness; a call's follow-up request |
| charter, card, tally | cluster configuration, node record, counters |
| a note; the calm | an event that a node reports; the end of a test, with every fault healed |
| a twin | another replica of the same group on the same node |

## The design

- [main-job.md](decisions/main-job.md): the job, and the one number that we chase. Start here.
- [finer-points.md](decisions/finer-points.md): rules and numbers that are too fine for the manual.
- [drill-verdict.md](decisions/drill-verdict.md): judging a run whose callers died, from its seed.
- [fleet-by-total-load.md](decisions/fleet-by-total-load.md): finer shards and a measured capacity won in the simulator, and lost on real machines.
- [the-rush-with-a-profile.md](measurements/the-rush-with-a-profile.md): what a profile-guided build gains at full size.
- [the-rush-on-0a0682d9.md](measurements/the-rush-on-0a0682d9.md): the final rush, which is probably slower, and PostgreSQL.
- [128-machines.md](measurements/128-machines.md): a checked run that failed its limits of time, and what it found.
- [128-machines-again.md](measurements/128-machines-again.md): it failed again; why one ledger is slower than small ones.
- [helm-chart.md](decisions/helm-chart.md): one set of pods for three zones, and how far it was tested.
- [handoff.md](decisions/handoff.md): one protocol for split and merge, and what real systems taught.
- [copy-cost.md](decisions/copy-cost.md): copying in packed runs and then in whole chunks, and one budget for all background work.
- [slow-seconds.md](decisions/slow-seconds.md): a trace that names the cause of each spike, and what it found.
- [beats.md](decisions/beats.md): busy nodes propose together, and half as often. Also where their memory went, and the day over HTTP.
- [wake-ups.md](decisions/wake-ups.md): CPU goes on waking threads. What was avoided, and why `io_uring` and thrifty replication lost.
- [receipts.md](decisions/receipts.md): crediting exactly once between shards that keep changing.
- [overlay.md](decisions/overlay.md): why receipts ride on replication's packets, and not through hubs or a mesh.
- [deliveries.md](decisions/deliveries.md): what deliveries cost a node in a large cluster, and what a large merchant does to its shard.
- [idempotency.md](decisions/idempotency.md): at most once, for ever, in bounded memory.
- [wrong-clocks.md](decisions/wrong-clocks.md): keeping keys from a wrong date apart, with no clock to say which date is wrong.
- [reads.md](decisions/reads.md): why a read rides on a log entry.
- [vouching.md](decisions/vouching.md): why an old disk cannot vote.
- [stand-ins.md](decisions/stand-ins.md), [log-marks.md](decisions/log-marks.md): how a shard bears a machine that is reverted with its memory.
- [witnesses.md](decisions/witnesses.md): how nodes threw out good disks, and what a witness may say of a disk that has been away.
- [rollback.md](decisions/rollback.md): how a shard notices that all of its folders are old copies.
- [backups.md](decisions/backups.md): one cut with no pause, a chain of fences, and why one lost shard cannot be revived.
- [backup-cost.md](decisions/backup-cost.md): why a backup raised the p99, and one pace for all of its copies.
- [standby.md](decisions/standby.md): a lease from either of two places, a suspension as a lease of no length, and which history a cut needs.
- [shipping.md](decisions/shipping.md): every log in the archive, a cut each second that idle shards do not log, and rolling forward.
- [upgrades.md](decisions/upgrades.md): one format number that travels ahead of its bytes, and a rolling upgrade under load.
- [hung-disks.md](decisions/hung-disks.md): telling one hung disk from three, and a flaky test that was right.
- [store.md](decisions/store.md): how a shard keeps its records, so that no step grows with it.
- [counting-bytes.md](decisions/counting-bytes.md): a true cost for all that a caller can make a node hold, with no change of format.
- [keyed-hashes.md](decisions/keyed-hashes.md): tables that a caller cannot flood, and digests that outlive a compiler.
- [log.md](decisions/log.md): the shared log, torn tails, and the threads around it.
- [clients.md](decisions/clients.md): finding the leader, and loading forty million accounts.
- [failover.md](decisions/failover.md): elections and retries that go by evidence, and the timers that they replaced.
- [retries.md](decisions/retries.md): how a crowd of callers kept a slow cluster down, and what stops it.
- [flow-control.md](decisions/flow-control.md): why a node paces its callers, and what became of thirty rules.
- [integrating.md](decisions/integrating.md): batches over HTTP, derived keys, and what Schemathesis found.
- [packages.md](decisions/packages.md): libraries for Rust, Python and TypeScript, and what is generated.
- [gateways.md](decisions/gateways.md): clients that ask every leader, against one node that forwards, and why a paced caller now does both.
- [audit.md](decisions/audit.md): adding up the money without stopping it.
- [growth.md](decisions/growth.md): cursors, audits, gossip and tokens that grew with the square or with the past.
- [holds-and-freezing.md](decisions/holds-and-freezing.md): reserving money and stopping a card, at no cost in memory to the accounts that do neither.
- [cashiers.md](decisions/cashiers.md): topping up faster than one account can.
- [history.md](decisions/history.md): how history leaves a shard and can still be paged.
- [cheap-look-ups.md](decisions/cheap-look-ups.md): filters and a cache, so that late keys do not swamp the store.
- [patching-a-spoiled-copy.md](decisions/patching-a-spoiled-copy.md): copying only the buckets that differ, after the seal.
- [loads-and-batches.md](decisions/loads-and-batches.md): faster loads, why batches kept their format, and what payouts cost in a handoff.
- [waiting-keys.md](decisions/waiting-keys.md): remembering for longer, and keeping fingerprints, while callers have a backlog.
- [late-keys.md](decisions/late-keys.md): a first attempt of any age is applied, and only once.
- [old-keys.md](decisions/old-keys.md): finding any key or page in a few reads, however old the ledger.
- [terms.md](decisions/terms.md): references, fees and refunds, and what they cost a plain transfer.
- [periods.md](decisions/periods.md): statements between two times when time can go backwards, and an archive filed by day.
- [archive-files.md](decisions/archive-files.md): Parquet at under 100 bytes a transfer.
- [monitoring.md](decisions/monitoring.md): seeing a whole cluster from any node, at a bounded cost.
- [security.md](decisions/security.md): tokens that need no leader, and TLS for 120,000 connections.
- [narrow-tokens.md](decisions/narrow-tokens.md): what the thief of a gate's token can take, and what it can learn.
- [fair-shares.md](decisions/fair-shares.md): how one token stopped the others, and the one rule that divides every queue.
- [http-tier.md](decisions/http-tier.md): a drill over HTTP, and what a request costs the node.
- [placement.md](decisions/placement.md): draining, gathering at night, how a node knows what it can carry, and the race at dusk.
- [night.md](decisions/night.md): how machines are released, and how many small ones a load needs.
- [new-connections.md](decisions/new-connections.md): what made every node connect to every other while shards split, and what else a rehearsal of 900 nodes found.
- [copysets.md](decisions/copysets.md): two partners for each node, and even leads with no coordinator.
- [slow-nodes.md](decisions/slow-nodes.md): finding a slow node by signals that leading does not cause.
- [counting-time.md](decisions/counting-time.md): holds that count elapsed time, with no poll.
- [gaps-and-uptime.md](decisions/gaps-and-uptime.md): what tells a pause or an outage from a leap of every clock.
- [the-stores-clock.md](decisions/the-stores-clock.md): a witness outside the cluster, and holds that need no timer.
- [fence-in-simulation.md](decisions/fence-in-simulation.md): how the shipped looks, restores and moves run by seed.
- [fence-lease.md](decisions/fence-lease.md): why a replaced cluster cannot spend, and what that costs.
- [checking-declarations.md](decisions/checking-declarations.md): how a false `--stopped` is found, and when it cannot be.
- [pause-after-a-salvage.md](decisions/pause-after-a-salvage.md): why exposed accounts wait for the operator.
- [lost-disks.md](decisions/lost-disks.md): `trust` names the disks that it gives up.
- [marks-layout.md](decisions/marks-layout.md): marks that a versioned bucket does not slow.
- [old-formats.md](decisions/old-formats.md): old data opens, and old programs are unsupported.
- [format-5.md](decisions/format-5.md): how a folder that is raised gets its first fence.
- [orders.md](decisions/orders.md): how a new voter gets the orders.
- [readiness.md](decisions/readiness.md): when the next machine may go.
- [node-by-feature.md](decisions/node-by-feature.md), [operations-by-audience.md](decisions/operations-by-audience.md) and [states-and-words.md](decisions/states-and-words.md): moves that changed no trace.
- [bundles.md](decisions/bundles.md): batches that stay whole, and what a million a second breaks.
- [edge.md](decisions/edge.md): one edge for both protocols.
- [handshake-ration.md](decisions/handshake-ration.md): spreading the handshakes that follow a stall, and relay links on the event loop.
- [overload-over-http.md](decisions/overload-over-http.md): callers that have left, the door's share of the CPU, and a room for batches that follows the rate.
- [engine.md](decisions/engine.md): a cheaper engine.
- [gathering-packages.md](decisions/gathering-packages.md): packages that gather.
- [edge-floor.md](decisions/edge-floor.md): the edge against a bare echo, `io_uring` for sockets, and what trimming its own code gains.
- [edge-on-crowded-cores.md](decisions/edge-on-crowded-cores.md): why the edge cannot be much cheaper, longer rests, and links ahead of a handoff.
- [routed-callers.md](decisions/routed-callers.md): HTTP callers that find leaders, leave silent nodes, size their pools and gather every call.
- [handshakes.md](decisions/handshakes.md): no handshake in a payment's way.
- [leaving.md](decisions/leaving.md): machines that leave.
- [letters.md](decisions/letters.md): a receipt that nobody awaits takes its time.
- [quiet-nodes.md](decisions/quiet-nodes.md): letting a quiet node sleep.
- [scouts.md](decisions/scouts.md): one node in 32 looks at the fence.
- [shortcuts.md](decisions/shortcuts.md): payee checks go straight, and why there are no signed handles.
- [replica-count.md](decisions/replica-count.md): changing the number of replicas.
- [joint-resizing.md](decisions/joint-resizing.md): from three replicas to five with no roster that one zone can stop.
- [aftermath.md](decisions/aftermath.md): the simulator's invariants for repairs, splits and circuit breakers.
- [thousand-nodes.md](decisions/thousand-nodes.md): what grew with the cluster, at a thousand nodes.
- [zones.md](decisions/zones.md): how a shard outlasts the loss of a zone.
- [change-feed.md](decisions/change-feed.md): the change feed's cursor.
- [feed-after-a-restore.md](decisions/feed-after-a-restore.md): what a consumer must undo after a restore.
- [heavy-handoffs.md](decisions/heavy-handoffs.md): heavy handoffs.
- [gaps-in-history.md](decisions/gaps-in-history.md): why a salvage leaves keys undecided.
- [what-a-credit-keeps.md](decisions/what-a-credit-keeps.md): how a lost debit is rebuilt whole.
- [salvage.md](decisions/salvage.md): one sound ledger from what survives a lost majority.
- [salvage-beside-serving-shards.md](decisions/salvage-beside-serving-shards.md): two attempts at a salvage with no halt.
- [background-writes.md](decisions/background-writes.md): the disk's background work, and the memory of the rush.
- [bulk-and-pages.md](decisions/bulk-and-pages.md): opening in bulk, the archive's encoder, and what is left of a payment's cost.
- [restore.md](decisions/restore.md): a restore loads each shard on its own nodes.
- [single-calls.md](decisions/single-calls.md): the cost of a single call over TLS.
- [many-leaders.md](decisions/many-leaders.md): traffic among a hundred leaders.
- [head-starts.md](decisions/head-starts.md): a rebooted node catches up from its own disk.
- [payment-rules.md](decisions/payment-rules.md): rules on a payment.
- [pockets-and-fares.md](decisions/pockets-and-fares.md): pockets, several caps, and holds that are replaced or captured in part.
- [planted-bugs.md](decisions/planted-bugs.md): one build for all the planted bugs.
- [rotating-credentials.md](decisions/rotating-credentials.md): changing the authority and the nodes' secret with no outage.
- [long-beats.md](decisions/long-beats.md): a node that is short of CPU proposes half as often.
- [busy-loops.md](decisions/busy-loops.md): why taking work off the loops gained nothing, and what holds, seals and full cores add to the p99.
- [where-the-time-goes.md](measurements/where-the-time-goes.md): the rush by stage and by thread, and at twice its rate.
- [a-zones-loss-with-room.md](measurements/a-zones-loss-with-room.md): 48 machines lose a zone, with CPU to spare and without.
- [the-final-build-of-format-7.md](measurements/the-final-build-of-format-7.md): faults at the peak, and the rush in turn with `0765af22`.
- [moving-payers.md](decisions/moving-payers.md): what a payment waits for during a split, at full size, and what each change gains.
- [cpu-of-a-call.md](decisions/cpu-of-a-call.md): where an event loop spends its time among twelve nodes, code in huge pages, the allocator, and builds that follow a profile.
- [commit-path.md](decisions/commit-path.md): what each step of a commit costs, and why the beat matters most.
- [cold-callers.md](decisions/cold-callers.md): ten thousand cold callers in the rush.
- [festival.md](decisions/festival.md): why the festival collapsed.
- [test-tiers.md](decisions/test-tiers.md): where the tests' time went.
- [format-6.md](decisions/format-6.md): records that can gain a field, and one command that pays.
- [reinstating.md](decisions/reinstating.md): a salvage applies what callers were told.
- [given-up-files.md](decisions/given-up-files.md): what follows when a file of history is lost.
- [exact-rewinds.md](decisions/exact-rewinds.md): why a rewind goes by era, and how its cursor stays small.
- [packs.md](decisions/packs.md): old files in a few objects, and what a year costs.
- [remade-forks.md](decisions/remade-forks.md): a lost file hides no other.
- [restoring-paused.md](decisions/restoring-paused.md): no lost key is judged before it is listed.
- [log-mark-tree.md](decisions/log-mark-tree.md): how log marks are filed.
- [slow-store.md](decisions/slow-store.md): testing beside a store with real delays.
- [crews.md](decisions/crews.md): how a shard commits without the archive while a replica is out.
- [scribes.md](decisions/scribes.md): how three other nodes stand in for a replica that is late or away.
- [sound-majorities.md](decisions/sound-majorities.md): when two sound disks need no operator, and the rules that the model refuted.
- [evidence.md](decisions/evidence.md): no vote rests on what only a machine's memory holds.
- [rebuild.md](decisions/rebuild.md): one shard from its survivor, while the others serve.
- [logged-time.md](decisions/logged-time.md): holds that end by time in the log.
- [chimes.md](decisions/chimes.md): how the kernel tells a pause from a leap.
- [orders-in-the-log.md](decisions/orders-in-the-log.md): orders and tokens on the same quorum as a payment.
- [always-wait.md](decisions/always-wait.md): why no declaration shortens a replacement's wait.
- [finding.md](decisions/finding.md): an index for searches that no payment waits for, and past balances by undoing.
- [who-asked.md](decisions/who-asked.md): outcomes name their token, and tokens expire.
- [first-run.md](decisions/first-run.md): a demo that shares its compiled code with the tests.
- [dependencies.md](decisions/dependencies.md): what we build on, and the traps in `raft`.

[changes-up-to-7e23de0a.md](changes-up-to-7e23de0a.md) and [changes-before-0.1.0.md](changes-before-0.1.0.md) list the changes of earlier versions.

## The bugs

[bugs/](bugs) has one file for each bug of `c61c1d0` (1 to 39, worst first), and for each that was found while those were fixed: how it showed, its cause, its fix, its test, and what was tried to break the fix.
Those from 260 on are of `158f405f`, or were found while its bugs were fixed, and [their fixes did have a cost](measurements/what-the-fixes-cost.md).
Those from 900 to 945 are of `7e23de0a`, and those from 1000 on were found while its bugs were fixed. Those from 2000 on are of `0765af22`, or likewise.
Many were first shown on real processes by a script, which these files name as `scripts/…`. No test ran those scripts, so they have been removed. Commit `7e23de0a` holds them all: `git archive 7e23de0a:journal/bugs/scripts | tar -x -C DIR`.
Those that are still open are in [the known issues](../docs/reference/known-issues.md). A number with a K, such as K1, is a limit that `158f405f` had documented.

Together the fixes of `c61c1d0` cost no throughput that we could measure: `pennyrail bench --shards 4 --accounts 10000000` made
53,000 to 63,000 transfers a second with them, and 55,000 to 63,000 without, in three runs each. Its nodes took about 4% more memory.
Nor did the later fixes, from `b542a5d6` to `b1216dc7`: with 2 million accounts that benchmark made 58,000 to 65,000 a second with them, and 59,000 to 64,000 without, at the same CPU. It opens no holds.
From `30d53e97` to `e1241c1f` it made 56,000 to 63,000 with the fixes, and 60,000 to 63,000 without, with medians of 61,600 and 61,500. Opening the accounts took 5.2 to 6.1 s against 5.3 to 5.7.
That includes zeroing the log's segments before each use.

## The evidence

- [checker.md](verification/checker.md): checking every operation without a search, and what that cannot see.
- [the-documents-checked.md](verification/the-documents-checked.md): which promises had been weakened, and what became of each.
- [what-checks-each-promise.md](verification/what-checks-each-promise.md): the scripts, scenarios and tests behind each promise.
- [drill.md](verification/drill.md): real processes, faults at a moment, and what excuses a stall.
- [simulator.md](verification/simulator.md): seeds, planted bugs, and where they are too shallow.
- [fuzzing.md](verification/fuzzing.md): what was fuzzed, what that found, and what is left out.
- [independent-check.md](verification/independent-check.md): a second check, written from the documents alone.
- [independent-check-round-2.md](verification/independent-check-round-2.md): the same check, with late keys, wrong clocks, slow nodes, hostile tokens, cashiers and 18 nodes.
- [independent-check-wallet.md](verification/independent-check-wallet.md): the same check, with the wallet's operations, backups and an upgrade.
- [independent-check-at-scale.md](verification/independent-check-at-scale.md): the same check, after the changes for a thousand nodes, with one open failure of two time promises.
- [promises.md](verification/promises.md): everything that the brief and the documents promised at `c61c1d0`, as a fixed list.
- [independent-check-of-the-list.md](verification/independent-check-of-the-list.md): the same check, with the faults behind the known bugs, and a verdict on each promise of that list.
- [independent-check-format-4.md](verification/independent-check-format-4.md): the same check, with leases, readiness and counted time. The files `verification/format-4-*.md` have an attempt to break each of those fixes.
- [checks-of-format-4.md](verification/checks-of-format-4.md): the rush, the long night, seeds and planted bugs after them, and what is left to do.
- [independent-check-zones.md](verification/independent-check-zones.md): the check from outside, with zones, notices and gathered calls.
- [request-path-read.md](verification/request-path-read.md): a reading of the new request path, zones and leaving.
- [feed-salvage-and-speed-read.md](verification/feed-salvage-and-speed-read.md): a reading of the feed, the salvage and the speed work.
- [independent-check-feed-and-salvage.md](verification/independent-check-feed-and-salvage.md): the check from outside, with the change feed and salvage.
- [final-seeds.md](verification/final-seeds.md): fresh seeds on the final code of format 4.
- [independent-check-final.md](verification/independent-check-final.md): the check from outside, with rules, rotation and reboots.
- [independent-check-format-5.md](verification/independent-check-format-5.md): a verdict on every promise, after the first fixes of format 5.
- [seeds-that-still-fail.md](verification/seeds-that-still-fail.md): a sweep of all kinds of seeds, and the cause of each failure.
- [test-changes-format-5.md](verification/test-changes-format-5.md): a second reading of the tests that changed with them.
- [the-rush-in-format-6.md](measurements/the-rush-in-format-6.md): the production rush, in turn with `7e23de0a`.
- [the-rush-after-the-commit-path.md](measurements/the-rush-after-the-commit-path.md): faster opening, more CPU, and no shorter wait.
- [the-rush-with-crews-and-shipping.md](measurements/the-rush-with-crews-and-shipping.md): no gain, why one run collapsed, and what takes the memory.
- [faults-at-full-size.md](measurements/faults-at-full-size.md): lost zones, a stall, and faults in handoffs.
- [what-the-fixes-cost.md](measurements/what-the-fixes-cost.md): the short rush, in turn with `158f405f`.
- [attacks-replayed.md](verification/attacks-replayed.md): floods of colliding keys, wrong clocks and full nodes, tried again on real processes.
- [independent-check-e31273d2.md](verification/independent-check-e31273d2.md): each promise as held, broken or not exercised, on up to 54 nodes.
- [independent-check-8671ccd4.md](verification/independent-check-8671ccd4.md): the same, with changes of the number of replicas, on up to 150 nodes.
- [independent-check-56818b3e.md](verification/independent-check-56818b3e.md): the same, with log marks.
- [independent-check-scribes.md](verification/independent-check-scribes.md): scribes, mixed batches and tokens on real processes.
- [independent-check-standby.md](verification/independent-check-standby.md): the standby, packs and the Go package, likewise.
- [independent-check-crews-and-pockets.md](verification/independent-check-crews-and-pockets.md): crews, rolls, pockets and searches on real processes.
- [seeds-of-format-6.md](verification/seeds-of-format-6.md): sweeps of all kinds of seeds on format 6, and the cause of each failure.
- [independent-check-disasters-and-searches.md](verification/independent-check-disasters-and-searches.md): restores, salvages and searches on real processes.
- [the-last-check-of-format-6.md](verification/the-last-check-of-format-6.md): what ran on the final code, and each promise's verdict.
- [what-format-6-has-left-open.md](verification/what-format-6-has-left-open.md): the work and the checks that remain.
- [outside-check-format-6.md](verification/outside-check-format-6.md): the upgrade, the scenes, some runs, the scripts of earlier bugs and later dates, on format 6.
- [outside-check-format-7.md](verification/outside-check-format-7.md): the scenes and some runs on format 7, and the check's own faults.
- [the-last-check.md](verification/the-last-check.md): every check on the final code of format 5, and what failed.
- [what-no-design-can-cover.md](verification/what-no-design-can-cover.md): an attempt to refute each case of the fault model.
- [test-changes-format-6/](verification/test-changes-format-6): the tests that changed with format 6, and [a second reading](verification/test-changes-format-6/second-reading.md) of them.
- [format-6-disasters-and-access.md](verification/format-6-disasters-and-access.md): salvages, restores and tokens, checked from outside.
- [format-6-rebuilds-and-clocks.md](verification/format-6-rebuilds-and-clocks.md): rebuilds, logged time, orders and the upgrade, checked from outside.
- [format-7-first-checks.md](verification/format-7-first-checks.md): 0.3.0 and the first fixes of format 7, checked from outside, and the leads that are left.
- [format-7-second-checks.md](verification/format-7-second-checks.md): the work on speed and the later fixes of format 7, checked from outside, and the leads that are left.
- [the-last-check-of-format-7.md](verification/the-last-check-of-format-7.md): the final code against each promise, and what is left to try.
- [single-faults-with-credentials.md](verification/single-faults-with-credentials.md): whether the checks of tokens delay anyone.
- [real-machines.md](verification/real-machines.md): power cuts and partitions on twelve separate machines.
- [operating.md](verification/operating.md): the operator's guide, followed on six machines while payments flowed.
- [test-changes.md](verification/test-changes.md): each test that was changed after it failed, and whether it is as strict.
- [bugs.md](verification/bugs.md): the early bugs: how each was found, and its fix.

## The figures

- [baseline.md](measurements/baseline.md): the first complete version, which later ones are measured against.
- [earlier-builds.md](measurements/earlier-builds.md): every headline run of earlier builds, side by side.
- [three-days.md](measurements/three-days.md): three full days, failovers, backups and a restore at full size, and a plain transfer before and after terms.
- [small-machines.md](measurements/small-machines.md): the day on machines of 2 cores: 32 carry the rush, and miss two to four of the six aims for its waits.
- [many-small-machines.md](measurements/many-small-machines.md): 64 and 120 machines against the same machines as ledgers of 8, and a steep day on up to 863, where it was never checked.
- [scenarios.md](measurements/scenarios.md): every scenario at full size.
- [long-run.md](measurements/long-run.md): half an hour, and what stayed flat.
- [overload.md](measurements/overload.md): what happens under more load than a cluster can take.
- [pacing.md](measurements/pacing.md): why a handoff was felt, and sealing first against copying first.
- [speed.md](measurements/speed.md): what made it faster, and what did not.
- [cost.md](measurements/cost.md): where a node's CPU goes, and one thread against two.
- [packets.md](measurements/packets.md): what nodes send each other, and why the slowest machine sets the p99.
- [scale.md](measurements/scale.md): more machines, a thousand nodes, and what breaks first.
- [production-rush-and-festival.md](measurements/production-rush-and-festival.md): `production-rush` and `festival`: the first runs at full size.
- [after-the-first-pass.md](measurements/after-the-first-pass.md): full-size runs after the first pass over the request path and the engine.
- [a-hundred-and-twenty-machines.md](measurements/a-hundred-and-twenty-machines.md): format 4 on 120 small machines.
- [after-the-second-pass.md](measurements/after-the-second-pass.md): full-size runs after the second pass.
- [the-rush-on-twelve-machines.md](measurements/the-rush-on-twelve-machines.md): the production rush on twelve machines.
- [rules-through-every-interface.md](measurements/rules-through-every-interface.md): the rules on a payment, through every interface.
- [the-final-build.md](measurements/the-final-build.md): the final build of format 4.
- [figures-up-to-7e23de0a.md](measurements/figures-up-to-7e23de0a.md): the latest run of each kind, against its target, as of that release.
- [peers.md](measurements/peers.md): against PostgreSQL, and the cost of a batched transfer.
