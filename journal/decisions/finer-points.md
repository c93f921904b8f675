# Finer points of the design

These rules and numbers held in 0.4.0. They are too fine for [the manual](../../docs/README.md), whose pages give their context. The code's constants have the reasons for the numbers.

## [Handoff](../../docs/internals/handoff.md)

From format 7, a parcel leaves out receipts that have been acknowledged meanwhile.

A busy giver first forgets most of the range's archived history, which is several times the size of its accounts.

A step of background work grows with its job's inflow, and so outruns it. A split that races a rising load does not queue. A handoff's steps follow their beat's payments.

## [Receipts](../../docs/internals/receipts.md)

Up to twelve nodes check payees within their own zone first. Each zone asks about a merchant only two or three times. A batch asks each owner once, and stays together meanwhile. A busy leader asks straight, over connections that it opens ahead, unless it has over 500 questions a second. Any other check crosses the overlay. A late one goes to the next replica too.

A large merchant gets about 4,000 deliveries a second at most, because each sender keeps to its share.

In the overlay, a node probes its neighbours, and routes around one that is silent for 200 ms, or under load twice as slow as the rest. A retry goes direct after 500 ms.

## [Placement](../../docs/internals/placement.md)

The signals are stalls for 20% of the time, 2% of packets lost, 40 ms to the nearest other zone, and syncs that trail the other replicas'.

A node whose every instruction is slower only looks busier. Loss between a node and its clients is not seen, and if every voter is slow the lead stays.

A split that cannot go to its own copyset goes to the emptiest, and a repair to a spare node. Many leaders may find the same room, so the receiving node reserves the memory or refuses. Sets that repairs have mixed stay mixed.

## [Failover](../../docs/internals/failover.md)

The first follower campaigns last if its node leads, or is trying to lead, half of its shards.

For a payment or a read, a caller suspects the leader after 40 ms of silence, if its last answer was quicker.

Inquiries go 120 ms apart to each follower, then to a node outside the shard, then to the leader. So a caller finds a shard whose replicas have all moved.

A slow leader is sent no copies of calls, because its followers report how far behind it is. The caller then slows down, and waits twice that delay before it inquires again. Callers [spare the survivors](failover.md#sparing-the-survivors-of-a-lost-shard) of a shard that has lost its majority.

A connection between nodes is closed once TCP has timed out twice in a row, in about 0.7 s, or once data has gone unacknowledged for 2 s. A node whose new dial fails uses a connection that the other has opened.

## [Vouching](../../docs/internals/vouching.md)

Once a leader has asked its scribes, it asks them at once for each entry, until the late voter is quicker than they are. Otherwise it only checks on them every 3 s.

A voter is made again only if its node still has its predecessor. A split waits until each new member has synced an entry, and has the giver confirm that it is not sealed yet.

A split's new group has nothing to compare until it is activated. It may be repaired before that, and its doubt is then *deferred*: every replica logs it.

Provisional voters log nothing of that. The route of a leader in doubt has term 0, and so outranks none.

A survivor that leads alone only runs the ordinary repair, and the roster never shrinks. It logs that it leads alone, and then needs the operator's word again. Afterwards it takes no part until it has stored a mark of a later term, which stops any restored copy of it.

A leader also follows these rules for log marks:

| when | the leader |
| --- | --- |
| it has every vote, but one may be from an old copy | reads the last mark first, unless the archive fails or its scribes endorse it |
| all of its voters may be old copies | only reads the last mark, until it has passed a comparison |
| it is overruled, and the archive fails | commits with every voter whose disk was not given up, or with all three scribes |
| the archive has failed it for 0.5 s | hands over to a voter that reaches it, or holds out for a unanimous election |

A replacement on the same node takes a *head start* from the old replica's shard, if the entries that it lacks lead to the leader's digest. A rebooted node that has missed over 64 MiB of a shard's log is copied afresh.

## [Orders and tokens](../../docs/internals/orders.md)

Each redirect waits for a check of the token too, which runs beside the election or the handoff. So does a retry that the archive answers. The giver of a sealed merge counts in no such check, since it serves no key.

## [Backups and leases](../../docs/internals/backups.md)

A restore's first machine reads the whole backup, however many nodes there are.

After a backup has lost 8 cuts, leaders begin no handoff. An audit that has lost two asks for a *lull* in seals, of 1.5 s.

Every way into a store tests that it refuses a second write. Readers sync a link of the fence before they act on it, and mend damaged copies.

A look also checks that the place still names the node's cluster. Among over twelve nodes, one scout in 32 looks for the others, which look only every 30 seconds or when its report is late. If a look takes 2 seconds, the node also asks by its other ways to the fence.

Nodes of an earlier version confirm revocations after the close too, so a replacement's wait ends only once the old archive or fence is read again. A restored cluster gives no lease until `leases/revocations-inherited` says that it has its ancestors' revocations.

If the fence is lost, any archive may be stale, so the operator declares the longest lease. A longer one counts if a link, a backup or an announcement there shows it. If a place that was declared gone comes back, nodes compare their link with the archive's, and follow the new fence. If an old folder is given its replacement's archive, `leases/replaced` there leads it to its own fence.

Each `fence --move-to` raises the archive's `leases/generation`, and then notes it at the fence's places. A node compares the two at its start and every 30 seconds, and writes no history to an archive that is behind.

## [The shipped log](../../docs/internals/shipping.md)

If the first shard's leader stops polling for 1.5 seconds, as when its own write fails or hangs, a follower runs the rounds until it polls again.

One shard at a time gets a fresh copy once its trail has 20,000 waybills, or eight times its own size and 512 MiB.

Replicas keep up to 64 MiB of unshipped entries each, 256 MiB for a leader, and an eighth of the node's memory in all. A follower ships only up to the leader's cut. It takes over once the archive takes an empty segment from it and none from the leader. A leader that cannot write a fresh copy gives way to a voter that can.

A standby's progress has create-only versions. Signs of life tell it a stopped log from an idle one.

A node with under 16 KiB of entries sends them for the waybill itself. An idle cluster only notes every 3 seconds that its last cut still holds.

## [Salvage](../../docs/internals/salvage.md)

An exposed range's window starts 5 seconds before its last record, or the median date of the last 15 keys if that is earlier.

A restore writes two objects to the new archive. `origin-links` has its backup's links, which lead to exactly the history from before the cut, so a range can be replayed from nothing if that backup is lost. `given-up` names the files that salvages have lacked. Such a file is still read if it is there. If not, a look-up ends as undecided instead of waiting. A lost list of older files is [remade from those](salvage.md#a-lost-file-that-held-a-fork). A file of formats 1 to 3 from before a restore then counts only if something intact proves that it precedes the cut.

In case a mark is lost, a tail is also dropped if any of these holds:

- The archive, or the copy that has won those keys, has another outcome or another entry in its place.
- A payee's cursor has passed one of its receipts without that credit.
- A committed payment, hold or refund could not have followed it.
- It starts before the backup's cut, by number and by date.

## [The edge](../../docs/internals/edge.md)

The event loop runs the first worker itself. A thread is added whenever one is over 75% busy.

At the leader, the event loop itself reads the other nodes' relay links and answers on them, up to 16,000 calls a second each.
Among up to 32 nodes a busy relay keeps a link to each, so no handoff waits for a handshake.

A node delays hellos once it is over 40% busy. While it is over 90% busy, its door works half of the time at most.

## [Storage](../../docs/internals/storage.md)

A checkpoint starts when the log has outgrown both 256 MiB and the snapshots, or both 8 MiB and eight times the snapshots. A fast-growing log puts it off, so a restart then takes longer.

A node's state on disk is 24 bytes for each account, 64 for each record or receipt, and at most their memory for the rest. Its files take up to three times that, or seven while checkpoints are put off.

The log's last record is followed by *filler*, which is never zero. A gap is damage if a later record says that it had been synced, and may be if the filler is missing.

## [Flow control](../../docs/internals/flow-control.md)

| backlog | soft limit | hard limit | holds back |
| --- | --- | --- | --- |
| receipts for one other shard | 62,500 | 2 million | transfers to that shard |
| changes that a handoff has yet to copy | 163,840 | 1,310,720, and it aborts | the giver's commands |
| unarchived records | three quarters of the budget | the budget | new transfers |

While a node owes a caller answers, the caller's next calls wait up to 3 ms to share a frame, or 20 ms among more than 12 nodes. A caller with two open calls or fewer never waits.

A node with long beats tries short ones now and then, and keeps them if they bring more requests, as they do from callers that wait for each answer.

A quiet node sleeps through idle ticks, and sends all its heartbeats together.

A follower applies entries while its disk syncs. Other threads apply large ones.

Retries go straight to the leader and not through a gateway, and so does a caller of 4,000 calls a second or more. A single swamped leader uses its followers as gateways.

A bundle has the payments of one turn. A call that needs more, such as the archive, goes on alone.

## [The change feed](../../docs/internals/change-feed.md)

A cursor has room for 33 ranges. With more, it keeps the old places, and a reader asks the shards for a few cuts at a time. A cursor from `now` [keeps its start](change-feed.md#rewinding-a-cursor-from-now).

A shard gives events by bucket, then feed time, then account, and then commit. Reads take turns with statements.

## [Clocks](../../docs/concepts/clocks.md)

After a start, a pause or a jump a node asks up to 30 others at once. If their answers are slow, entries also wait out what those leave uncertain.

The logged readings are an *anchor*. A leader logs a new one when a reading no longer fits, and once a minute. A new hold starts from readings that were taken after its request came, and one check serves all waiting holds. A kernel counts a pause of its processes by the keep-alive probes of a connection on loopback.

## [History](../../docs/concepts/history.md)

In an overload keys wait, and fall below their floors. So a shard then remembers for longer, and keeps a *fingerprint* of each key that it must forget, in up to a twentieth of the memory. A key that matches none is new.

## [Top-ups](../../docs/guides/top-ups.md)

Refills number themselves in the currency's logbook, so that a late one pays nothing.

## [Configuration](../../docs/reference/configuration.md)

A look-up of a host's name goes on after a call's timeout, and its answer is reused for twice as long as it took. `up` and `drill` divide the cores among their nodes' `--http-threads`.

## [Small costs under load](../../docs/reference/known-issues.md)

Among a hundred busy nodes, a payment to an account that is seldom paid waits 10 ms or more for its payee check. Several callers may also pick one gateway, and load it.

Callers that each wait for an answer lose about 6% of their rate at a busy node, which tries longer beats now and then.

## Founding

A founder's group grows from one voter. Before it adds a second, its boot claims `leases/joined` in the archive, so two boots of one image cannot both grow. While there is no claim, a rebooted founder vouches for itself.
Any other short roster is unanimous only if it is most of a full one, and the voter that its log adds agrees too.
