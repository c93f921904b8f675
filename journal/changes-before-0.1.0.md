# Every change before 0.1.0

This was the changelog at `7ef9068b`, with the cost of each fix. "The last release" in it is `c61c1d0`.

## Breaking changes

- **The disk, wire and archive formats have all changed**, for the last time without an upgrade. Start a new cluster, and rebuild callers that use the library.
- **Only a 201 or a 422 to a transfer is final.** A 400 says nothing about earlier attempts: fix the request and keep its key. After
  `idempotency_conflict`, look the key up. In the library a conflict is now `PayError::Conflict`, and `PayError::Invalid` is not final.
- A key of any age is applied exactly once. The rejection `id_too_old` is gone, and an order never needs a new date.
- **Opening an account needs the new scope `open`.** `pay` no longer allows it.
- `insufficient_funds` shows the balance only to a token with `read`.
- Opening an account shows its balance only to a token with `read`. In the library, `Opened` has only `created`.
- The Rust library is now `pennyrail-client`. It re-exports its types, and no longer depends on the ledger's state machine.
- An archive's URL may not hold a password.
- In the JSON of `/drill/status`, `charter` is now `cluster_config`, `tally` is `counters`, and `waits` is `latency`.
- The documents are sorted into folders: see [the index](../docs/README.md). The systemd unit and the alert rules are in `docs/guides`.

## Added

- **Format 3**, which several of the fixes below need. This build supports formats 2 and 3, so a cluster that still writes format 1 must finish its upgrade first.
- **Format 2.** A shard logs about a byte for each receipt that has been credited, where a busy one took four or five.
- [Upgrades in place](../docs/guides/upgrade.md): nodes of two releases serve together, and can go back until `pennyrail upgrade`. `--version` shows the formats.
  Status has `format`, each node's `newest_format`, and the findings `upgrading` and `release_too_old`.
- [Backups and restores](../docs/guides/backup.md): `pennyrail backup`, `policy --backup-every`, `backups list|check|prune|lost`, `up --restore` and `init --restore [--replace]`.
  Status has `backup`, `rehearsal_of`, and the findings `backup_overdue` and `rehearsal`. A library client keeps to the first cluster that it meets. Drills have the event `backup`.
- A transfer can carry [a reference, up to 7 fees, and the payment that it refunds](../docs/concepts/references-fees-and-refunds.md). The archive has the columns `reference`, `fees` and `refund_of`.
- [Python and TypeScript packages](../clients/README.md), which make keys, retry across nodes, and tell "rejected" from "unknown" in their types.
  `examples/transit_wallet.py` uses every wallet operation, and replaces the fare gate.
- A token can be [limited](../docs/guides/secure.md) to given payees and a largest amount.
- The dashboard looks up accounts and transfers, charts rejections and refusals, and fits a phone.
- [Statements between two times](../docs/concepts/history.md): `since` and `until`, in HTTP, the library and the command line.
- The archive has a folder for each day, `history/date=YYYY-MM-DD`, so that [a query for one day](../docs/guides/analytics.md) opens no other.
- `/openapi.json` is valid OpenAPI 3.1, and lists the error codes. `pennyrail openapi` prints it.
- [Holds](../docs/concepts/holds-and-freezing.md) reserve money until they are captured, released or expire. An account shows what is `available`.
  Open holds count in a node's [limit on accounts](../docs/reference/limits.md), and a transfer's terms in the limits on history.
- Drills can send [references, fees, refunds, holds and freezes](../docs/reference/scenarios.md), and a report says which promises were not `exercised`.
- An account can be [frozen](../docs/concepts/holds-and-freezing.md), with a token that has the new scope `freeze`.
- A shard that starts on [old copies of its folders](../docs/guides/recover.md) notices that the archive is ahead of it, and refuses to serve (`shard_outdated`).
  Nodes now need the right to list and delete under `marks/` in the archive.
- Shards are placed on fixed sets of three nodes, so a node replicates with two or three others, and leads are spread evenly.
- Beyond twelve nodes, receipts and payee checks are [forwarded](../docs/internals/receipts.md), so a node has about six peers at any size. So are retries and audits.
- A node that stalls or loses packets far more than its peers gives up its leads, and after 20 s its replicas. Status has the warning
  `node_slow`, and each node's `slow`. Drills have the event `lossy`, and `slow_nodes` in the report and in `[expect]`.
- Splits, merges, snapshots and archiving share one budget on each node, and a split that races the load copies up to three times as fast.
  The space of a deleted snapshot comes back over about a minute.
- An account takes about half the memory. On one core, a node has no separate thread for its clients.
- [Failover](../docs/internals/failover.md) is faster. An election starts as soon as a leader's connections break, or after 110 to 250 ms of silence, and callers learn of it from a follower. A killed node's links close before its clients' connections. A split vote costs 30 ms, and no election timeout.
- A node serves HTTP on several threads (`--http-threads`), with less CPU for each request. Status, the dashboard and the `http_*` metrics show their load, and `busy` includes it.
- Status warns of a full HTTP thread (`http_saturated`), and names archive files that are missing or damaged (`archive_file_lost`).
- A congested node [paces its callers](../docs/internals/flow-control.md), so that they send fewer and fuller frames. The library does so by itself.
  A busy caller whose payments queue at many leaders sends them through one [gateway](../docs/internals/flow-control.md).
- The receipts for a shard that is down hold up only transfers to that shard.
- A large merchant is sent about 4,000 deliveries of receipts a second at most, however large the cluster, and the other payees of its shard do not wait for it.
  A shard that is owed more credits than it can apply [leaves them with their senders](../docs/internals/receipts.md), and goes on answering its own payers.
- A credit that no caller waits for may arrive up to 10 ms later, so that it shares a payment's sync.
- Machines can go off at night. `pennyrail fleet` and `GET /v1/fleet` say how many are wanted, `pennyrail release` makes it safe to stop one, and
  `examples/scheduler.py` does both. `--capacity` keeps small machines from looking hot at any load.
- A node with eight cores or more keeps its threads off a core that serves most of its disk's interrupts.
- [Cashiers](../docs/guides/top-ups.md) pay top-ups faster than one shard can: `cashier:CODE` as a payer, and `pennyrail cashiers` to refill them. Drills have the pool `cashiers`.
- `pennyrail drill --http` sends a scenario's load over HTTP. The problem `insufficient_funds` has `balance` and `sequence`, and `unknown_account` has `field`.
- `GET /readyz` is 200 only while this node serves and its replicas vote. Gate a rolling restart on it.
- Each token has [a share](../docs/reference/limits.md) of a node's connections, buffers and queues, and a token that is refused
  very often is made to wait. Thousands of connections may open at once.
- A node that is out of `--memory` refuses new accounts, with 507 `out_of_memory`.
- Status has the findings `clock_wrong`, `out_of_memory` and `version_mismatch`, and each node's `clock_error_ms`. The command line and the logs also report a wire version that differs.
- A log line with `event="slow"` names its cause, and says where the thread's time went.
- Drills: a flow may date its keys in the past (`age`), an event may `stutter` a node, and the report has `fresh_ms` and `late_ms`.
- Old keys and late first attempts rarely need the store: archive files have filters, and each node caches up to 128 MiB of what it has read.
- `pennyrail drill --archive` runs a scenario against an S3 server.
- A node serves clients on its event loop until that is short of time, and only then on a second thread, which saves some CPU.

## Fixed

- If a node lost power while an old copy was being replaced on it, `trust` could not take the replacement without the old copy. The node now asks the shard's other nodes whether that still votes, and status says when it is passed over.
  Until then it asks each of them for its status five times a second, while the shard has no leader.
- While a sealed split waited for its receiver, a client or an HTTP server that waited for the frozen half could hold back or refuse its calls for the half that stays.
  A node now sends such a caller the other half's route with each inquiry.
- After a restore all shards chose the same spares, and gave them several times what their memory holds. A repair now counts the copies that are on their way to a node, and a restored shard's copy
  leaves a node that lacks the memory for one that has it. Such a copy begins again, and nodes that are short of memory get more partners. **Start a restore's first machine last.**
- While a handoff waited, the unarchived records that it had frozen or staged counted against the keys that were still served, which could refuse every payment. They now count only in their nodes' memory,
  and status and `shard_unarchived_records` leave them out. Such a replica may hold a second budget of records meanwhile, and a split's seal visits each moving bucket once more.
- A redirect or a page from a gateway in front of S3 was taken for the store's answer, which could lose history, or let old folders serve. **A store may no longer answer with redirects.**
- Any 404 from a gateway in front of S3 was taken for a missing object, so a second restore could lose sight of its oldest archive. A 404 without S3's error code is now confirmed by a listing. The size of a missing file takes one more request.
- Of two `backups prune` that overlapped on a folder, one could fail because the other had deleted a file first.
- A refill that followed an interrupted one could report too little as `drawn` or `returned`.
- `served_keys_ratio` counted leaders that waited for the archive, were outdated or lacked their voters, so `KeysNotServed` did not fire in those outages.
- The packages called every payment "unknown" whose key was in quotes, and the Python package raised `OverflowError` in a long outage if it had no timeout.
- A handoff that waited for a dead shard kept healthy shards on the same nodes from moving, even off a drained node. A copy that pauses for 5 s may now find another beside it.
- A `load` did not recover the money that an interrupted one of the last release had drawn, unless it began at account 1. It reads 64 more accounts for that.
- A `load` never ended while somebody kept paying one of its distributors. What such a payer sends late now stays there until the next load.
- While one leader's node could not reach the archive, every backup failed and that shard's history was not archived, for hours or for ever. It now hands over after 30 s, and `pennyrail backup` asks a node that reaches the archive.
  A store that can be read and not written may cost each shard a handover to each of its voters.
- An archive behind a narrow link never caught up after an outage, and could take no backup, since every upload ran out of time. Files and a backup's parts are now sized to the link. If the store takes seconds for any write, a backup takes up to twelve such writes longer.
  After a hang the first files are small, and a large shard's backup has a few more parts.
- A backup waited for up to half an hour while the archive hung. It is now given up once its copies have kept failing for a minute, under any leader. One that waits its turn counts the failures of those before it.
- A refill whose token was limited by `--payers` could succeed on the command line, and could then undo a later one. It is now refused, as it is over HTTP. **Give such a timer a token without that limit before upgrading.**
- The packages took a proxy's own JSON for a success or a rejection. They now move on unless a success has its call's fields, or a problem has a code that they know.
  So a code that a later release adds is retried until the timeout, and ends as unknown or in `NoAnswer`.
- The Python and TypeScript packages began every call at the same silent nodes, and might never reach one that served. They also gave up a change of tokens just before its answer whenever a node was down, and made several tokens.
  Such a change now takes 6 s to pass a silent node, and took 2.
- A broken record that the last release had dropped was forgotten, so `trust` could undo a confirmed payment. A start now notes it while its bytes are still in the log, and `trust` then needs `--broken-logs`.
- **`backups prune` counted a backup with a damaged part, and could delete the last one that can be restored.** It now reads each backup that it keeps, which takes as long as to download them.
- A giver's snapshot could be too long for a frame, and a giver that needed it for its majority did not serve. From format 3 on a long slice is sent in fragments, by one new message, and its receiver copies it once more.
  In any format, a packet whose messages are together too long for a frame is now sent in several.
- A revoked token came back after a restore by the last release, or once an abandoned restore's archive and the fence to it had been deleted. A node that starts, and a restore, now read the revocations of every archive of the ledger.
  A restore writes under `revoked/` in each archive whose fence it changes. A rehearsal is refused while a fence leads to no archive.
- A shortened `--backup-every` takes effect at once. A backup that is asked for no longer waits behind one scheduled backup after another, and is given up if no node takes the request.
- `pennyrail shards` and `/v1/shards` give a renamed node's present name, which takes one more request.
- Damage to a log's last sync passed for a torn write after a power cut, so `trust` could undo a confirmed payment. **`trust` now passes over a node whose log ended in a broken record**, and status names it.
  If the missing disks are gone for good, the new `trust --broken-logs` takes it. The log's segments are now zeroed before each use, which doubles the bytes that a busy node writes to them, off the commit path.
  A write that outgrows its segment is 4 KiB longer, and a power cut in the middle of one may leave a broken log. While a log counts as broken, its folder holds an empty file named `broken-*`.
- A shared folder that was unmounted during a write could swallow a file of history, or hide a mark, a revocation or a fence. Each request to a folder now reads `cluster` there first, and each write syncs one or two more folders.
- **The payments of a refill that had failed could empty the cashiers after its repeat had succeeded**, and a refill to 0 could succeed while earlier credits were in flight. A refill now shuts out the earlier ones,
  through a new account of each currency, its logbook. The cost is up to nine more calls, and thousands more after a refill that failed, which may then need the archive. Of refills that overlap, all but the last get 409.
- **A token with only `pay` could take the reserve's money from a running `pennyrail load`**, which drew it again and reported success. A load's distributors now take the scope `reserve`.
  Before it draws again a load reads their statements, and stops if anything but a load has paid from them. It draws 100 times at most. `BulkError` has two more variants.
- Splits grew slower and slower on a node that led hundreds of busy shards.
- Status called a running node dead if a node that was gone had the same name, as a clone of its machine does.
- Of two backups that began in the same millisecond, one failed and was called damaged. It now begins again under a name of its own.
- `pennyrail pay` and `hold` could say "already paid" or "already held" under a key that they had just made.
- A node behind a link of 1 MB/s or less caught up late or never, since slices of snapshots were sent again until they filled it. They now share a window, which adds a few round trips to a copy.
- A spare that writes more slowly than its shard grows, or whose copies keep coming too late for the log, gives way to another.
- A new leader pays the accounts of a dead shard that the old one had paid. Followers now cache payees too, which costs each a look-up in that cache for every payment to another shard.
- A cluster that was overloaded everywhere recovers within ten seconds. Callers that four leaders keep waiting go through a gateway for 10 to 60 s, which adds about 20 ms.
- A crowd that calls a dead shard asks its last node a third as often. That node tells it of the new leaders of its other shards, and of the shard's return.
- A node no longer calls itself slow when a loss of packets that all had shared for seconds comes back.
- Receipts no longer wait for a retry when their path first crosses a node that stopped long before. In a large cluster, a busy node now probes each of its neighbours at least five times a second.
- A slow leader whose links stall gives up its lead sooner, and failover is less often late just after an overload.
- Receipts go round a cut between their sender and every node of their shard, and a node is reached through its own connection when a proxy closes those that are dialled to it.
- When every folder is put back from copies, idle shards are outdated with the others, so the latest folders serve again and lose nothing. While any shard writes files, each idle one stores a mark every 10 seconds.
- Old copies that were given `trust --without-archive` cannot get the latest replicas deleted. Such a shard is not repaired, moved, split or merged until the archive is back.
- `trust` passes over an old copy however often that has rebooted beside another old copy or a node that was long away, and such a node no longer gets a sound replica taken for an old copy.
  A group's messages carry about 25 bytes for each boot that a member has named since the unanimous election before its latest boot.
- Status does not ask for a `trust` that would pass over a known old copy. A late packet from such a copy costs no sound replica its vote. Of two routes to a shard with no leader, the later roster is kept.
- An audit was refused while any shard held over 32,768 undelivered receipts. From format 3 such a shard adds them up itself, which takes a new request. A replica keeps the receipts of its last four cuts in memory, which is 144 MB for each at most.
- Failover took over a second at round trips of 100 ms, and could just after a cut had healed. Nodes whose round trip is over 450 ms no longer connect.
- A crowd's TLS handshakes no longer hold up new HTTPS connections from other addresses, or later ones from its own. New credentials have keys on P-256, not P-384, which makes a handshake cheaper.
- Refills of the cashiers and lists of tokens that arrived together went beyond their token's rate, and could stall payments or take gigabytes. **Each fee of a payment now counts as a request** against the rate.
- A flood of requests no longer starves new HTTPS connections.
- A revoked admin's token could make or revoke tokens at a node that was cut off, and that outlived the cut. A node now asks a majority first, which adds a round trip and up to 20 ms to each request
  about tokens or nodes. A node that can reach none takes no revocation, except with the nodes' secret. Until it has enrolled, a node asks a majority before `trust` too, and before status if it holds no replica.
  Status names such a node in the new finding `status_withheld`, and the library has `ConnectError::Unenrolled`.
- Status said nothing of a node that votes nowhere and is cut off from the others. It now has the finding `node_cut_off`. That costs one new request to each such node that supports format 3, and two seconds while one is cut off.
- Status said that all was well while the network parted two sets of nodes that each hold whole shards. It now has the finding `shards_parted`.
  That costs one call for each set of nodes that holds a shard, one more peer for two nodes of each, and two seconds during such a cut.
- After every node had restarted during a sealed split, status could give `no_majority` for the sealed half, and advise a restore, with every node up.
- A token that revoked itself by the command line or the library was often told that this was unconfirmed. It now reads each node's status first, which takes a second while a node is down.
  A revoked admin's connections to the binary port are closed up to half a second later than others, and still within 2 s.
- Status gives `needs_trust`, `disks_lost` and `no_majority` for the new shard of a sealed split too, and names its latest members. It had said that this mends by itself.
- `/readyz` follows the repairs of a sealed split's new shard. A node that lacks its replica of one asks all others again every 2 s.
- `/readyz` passed on a node of a sealed split's new shard though that had no majority. During a split, each probe of such a node now asks up to six others for their status.
- Status names the nodes of a sealed split's new shard that have come back on copies from before the split. It had said only that the split was stuck.
- The packages' `revoke_token` ended in `unauthorized` when a token's revocation of itself had got a 503. It now ends in `NoAnswer`, with the node's reason.
- A key in quotes, which a payment takes, got a 400 in a look-up, a release, a capture or a refund.
- A new leader goes on taking transfers to a dead shard's accounts for which receipts already wait.
- In a cluster of over 50 nodes, neighbouring addresses are no longer chosen to hold the same shards.
- A freeze that took effect could get 409, and a late copy of a thaw that had got 409 could be applied. A change now reads the version first, so it takes two round trips. One that cannot tell whether it
  was made gets 503, or the new `Unknown::Overtaken`. Callers of the Rust library must be rebuilt to gain this.
- The request that opened an account or created a currency could be told that it already existed. It now asks first whether it does, so a new account takes two round trips and counts twice against a library token's rate; `load` does neither.
  From format 3 shards remember the latest openers, in up to 4 MiB for a copy of the whole ledger. Before that, an opening that meets a failover or a rival can get 503, or the new `Unknown::Opener`. Callers of the Rust library must be rebuilt to gain this.
- A confirmed change of policy could be undone by another, or be on one disk only. A drain that a stale node took was confirmed and dropped. Such orders now need the majority of the first key's shard.
  From format 3 that shard's leader makes each change of policy, field by field, in two rounds. The library has `edit_policy`.
  A write of the whole policy, as the last release makes, is refused as a conflict if somebody else has changed it since that connection read it.
  In this release's library a `Policy` carries what was read, in its new field `basis`, and `set_policy` is refused if anybody has changed that, even the same client. It asks for a status first.
  Edits no longer undo each other at a change of leader before the upgrade, and so wait there too for the first shard's replicas to be vouched for.
- **A `drain --undo`, removal, release or change of policy that had timed out could undo an order that was confirmed after it**, so that a node which had been called empty was given a shard. Such an order now names the version that it replaces,
  which takes one more round trip. An undoing or a removal needs the first shard's leader, as a drain does. Callers of the Rust library must be rebuilt to gain this.
- **A node that woke from a pause carried out HTTP orders and refills whose callers had hung up**, and so undid later ones. It now refuses them. The cost is a 503 for a caller that half-closes after sending one, if the node takes 0.1 s to read it.
- **An HTTP order about a node or the policy, or a refill, that a proxy held up undid a later one.** Each can now [name a version](../docs/reference/http.md), and the dashboard and the example scheduler do.
  The cost is in protocol: three more paths, the query `version`, and one more request for each order. One that names no version is served as before, and can still undo a later one.
- An HTTP request that was not answered within 20 s got 408 `body_incomplete`, even if it had arrived and been paid. It now has 25 s, and then gets a 503, which says that it may have taken effect.
- **Under a low limit on open files, a crowd of connections could stop a node.** A node that cannot open a file in its data folder now waits until it can. Under a limit below 256 it takes fewer connections.
- A token that revoked itself while a node was down got no answer over HTTP, and the command line said that a shard had no majority. Both now report the success, though the command line still cannot confirm it if two nodes are silent.
- `pennyrail backup` and `pennyrail audit` failed, and blamed the shards, if they happened on a node that was cut off from the others. They now turn to a leader. While a node is down, a backup may begin a second later, and an audit that reaches no shard fails a second later.
- Two drains at once were both confirmed though too few machines remained. A drain now takes two rounds of syncs, and from format 3 needs the first shard's leader. The repeat of a drain that cannot finish is refused, and says so.
- Old copies of a shard that had confirmed nothing could make its latest folders `shard_outdated`, though those held more payments. An idle shard now keeps two objects under `marks/`.
- `pennyrail upgrade` is refused if any node says that it lacks the format, even one that its peers cannot hear.
- A power cut that destroyed the sector being written could take earlier, synced records with it. Each sync of the log now begins a new block. The cost: a sync takes at least 4 KiB of the log,
  so a lightly loaded node fills its log and checkpoints sooner. The layout is unchanged, and the last release reads it.
  A start no longer writes the last records again in place: it copies the log's last segment, which takes up to about 16 MiB of writing and of free space.
- **`pennyrail load` funds each account once**, however it is interrupted, repeated or overlapped by loads of this release. A later load in the same currency may need the archive, and a large load takes about a sixth longer.
- **The Python package may be forked.** A rejection names its key in the header `Idempotency-Key`. Both packages keep their timeouts in the middle of an answer, and take a key in any form that a node does.
  The Python package depends on httpcore in place of httpx.
- Two refills at once could both succeed, and leave the cashiers with twice their balance. A refill now reads them once more, and counts a quarter more against a token's rate.
- **A backup that was restored a second time brought back the tokens that the first restored cluster had revoked.**
- **On an S3 server that ignores `If-None-Match`, a restore or a rehearsal could take over the live archive.** `init` now refuses such a server.
- `pennyrail drain` called a silent node empty though it could hold a shard whose nodes were all away. It now fails, and says to keep the folder.
  No silent node is called empty while any shard lacks a leader, and none can be removed while a shard has had no leader since every node restarted.
- **While a split was sealed and its receiver's nodes were away, status, `drain` and `remove` all said that nothing counted on those nodes.** They now count as dead, and cannot be removed.
- **The last release's `drain` and `remove` still did so against upgraded nodes.** Nodes now refuse those orders while they know of a sealed split, or of an unsealed one that has chosen the node, so that command line may have to try again after a split. Upgrade it first: part of this is a known issue (136).
- **`drain` called a node empty that a split had chosen, or whose volume was not mounted yet.** It now needs the word of every shard's leader, so it fails while any shard has none. A drain aborts a move, or an unsealed split, that has chosen the node, and a drained node takes no new replica. The answer to the order itself says `draining`, even for a node that holds nothing.
- **In Python and TypeScript, a release's `hold_not_found` and a freeze's `version_mismatch` were not final, and a rival's freeze could be reported as the caller's own.** After an attempt that had no answer they may now raise `NoAnswer`.
  A freeze takes an optional `Idempotency-Key`, by which its retry is recognised. A node of the last release ignores it, so there a freeze whose answer is lost ends in `NoAnswer`.
- Both packages ask the other nodes before they report a 401, so a wrong token takes a request to each, and ends in `NoAnswer` while one of them hangs.
- A split was sealed on to two copies after its third node had come back on a new disk or from a reboot, and that node passed `/readyz` meanwhile. Such a split is now aborted, and status warns of it meanwhile.
  `/readyz` is now 503 there too. For that, a node asks every other for its status once after it starts, so its first 200 takes a second longer while any node is down. There is one new request, which only nodes of this release are sent.
- `/readyz` stayed 503 on a shard's nodes if its leader changed while a sealed split of it waited for the new group.
- After a node's `--name` had changed, status said that no shard counted on it when it was dead. It now goes by the present names.
- A release that crossed a drain could leave too few machines, and a drain that had timed out could undo a later release. From format 3 on, the first shard's leader makes releases too, with one new message.
  A release then needs that leader, and takes three rounds of syncs. After one that timed out, the node takes no replica until it reaches that leader.
- A request to release a node that was held up could undo a later order. It now names a version, which takes one more round trip.
- A released node that was removed while it ran came back as released. `remove` now refuses one that answers, which takes a second for one that is off, and a node that is removed after its release stays removed until it is started again.
- A drain was accepted though it relied on a machine that had long been dead, and status then gave the wrong advice. A running node's drain now does not count a silent node that no shard counts on, and may take a second to find that out. Status names the drain to undo.
- A repeated release was confirmed from a stale record, though the node served again. For a node that is off, a repeat now takes a second, and needs the first key's shard.
- A node could not be removed while another, with a different address, listened on its port.
- A drill that could not read every account reported conservation as held. It is now "not exercised".
- A refill whose credits have not arrived is answered 503, and a repeat does not draw their money again. It takes twice as many reads and transfers.
- `pay` and `hold` print a new key to standard error before they send it.
- **A sealed split's new shard was not repaired while its giver was away**, so two machines that it lost in turn ended its keys for good. From format 3 it replaces a voter that has been silent for 10 s,
  and tells the giver where it now is, by one new message. If the split is then aborted, that copy was wasted. Status names the nodes that such a shard needs beside the giver's.
  After a power cut of its own it is repaired once the archive has answered, and still serves only after a comparison at its activation. That costs one more listing of the marks, which the activation's may have to wait for.
  A replica that sleeps through the activation costs one more comparison, if the next election needs its vote.
- A sealed range is served although its giver's leader is cut off from the receiver: other nodes pass the last parcels on.
- A rebooted node with many shards catches up. It receives 32 copies at once, and a copy takes one more round trip.
- A repair gives up a spare that gets nowhere or stays behind, and promotes one that is far away. From format 3 on, a new leader does not start its 10 seconds again.
- A replica moves when a change of `--machine` has put it beside another. Status warns of `shared_machine`.
- Memory was not bounded in an outage. The log that a node keeps for dead members is now an eighth of its `--memory` in all, or 72 MiB if that is more, so a member that returns needs a snapshot sooner.
  Without the archive, a shard takes credits only up to twice its budget. Further ones stay committed at their senders, and settle when the archive is back.
- After a shard had been paused, callers of the Rust library waited as long again. No pause is now over 2 s, calls no longer wait for a relay that has fallen silent, and a caller that has seen an overload end fails over at the usual speed.
- Any token could hang a node for seconds, or fill its memory, with a burst of large frames. A request in a frame is now at most 4 KiB, and its token pays for its bytes.
  A request that only nodes may send now closes the connection.
- A reader's statements could depose a shard's leaders one after another. Statements, statuses and lists now share a million records a second on each node, divided equally among tokens.
  That is about 250 pages of 1,000 entries, or 10,000 of 20, and a statement that passes over a million recent entries now takes a second. Over HTTP an answer of over 80 KiB counts for more of its token's rate.
- A node that sees a replacement's fence now stops the nodes that cannot reach the archive too. That takes a new message, in format 3.
  It repeats that for 3 s before it exits, and again at each later start, serving nothing meanwhile.
- Old copies of a shard's folders could spend a balance again, since they waited only a second for the archive. A leader whose election needed an unvouched vote now waits until it has compared its shard with the archive.
  **So recovery from a power cut needs the archive**, or `pennyrail trust --without-archive`. Status has the finding `awaits_archive`, and a shard the state of that name.
- Old copies that were made while a merge was sealed could serve its keys for a moment. After a power cut, a sealed merge now waits until its giver has read the archive too.
- A shard on old copies could write a backup, which then hid what was lost. No shard is copied for a backup until its leader has read the archive's marks.
- The latest folders, put back after `shard_outdated`, are no longer set aside, and a node or caller that stayed up finds them. The witness has grown by 8 bytes.
- **A disk that had run on another machine, or whose clone had, could vote again as it was before**, where its witness could not see that, and undo committed payments. From format 3, replicas
  remember each other's boots, such a folder loses its vote, and `pennyrail trust` refuses any copy that is found out so. The cost: about 25 bytes in each of a leader's messages for each member that has been through a reboot.
- A member that is restarted with another `--archive` takes no replica until that archive has answered as its cluster's. The address is kept in a new record of format 3.
- A parcel that is damaged on its way is sent again by itself, and no longer costs a whole copy of a sealed range. Each has a checksum, in a new operation of format 3.
- Without the archive, the budgets of a node's shards added up to more than its memory. Their leaders now refuse new transfers once unarchived records fill a quarter of `--memory`, so a small node serves through a shorter outage, and writes smaller files when it is busy.
- A node that was down or draining could be given more accounts than its memory holds, and a small follower more unarchived records. From format 3 each node tells the nodes that it votes with what room it has, in a new message
  and a new record, and their leaders keep to that while it is away. The cost: a full node stops new accounts even when it is dead, until it is replaced, and in an outage of the archive a shard stops at the limit of its smallest node.
  Credits wait at their senders once a node holds twice its limit. The message goes once a second, and five times while the room changes.
- With a node dead, the others kept the empty slots of the log that they had held for it, and grew far beyond their budget. A leader now copies each entry once more.
- A repair on to the only spare threw its first copy away if that was slow, and took about twice as long. A slow learner now gives way only to another spare that answers.
- A burst of changes could end a copy behind a narrow link, and a copy that had just arrived could be taken for lost. A slice now carries about 2 s of its link at most, so a member that takes longer than that to answer is copied to more slowly.
- Status gave only the warning `no_leader` for a shard whose voters had come back on folders from before they held it. It now says `no_majority`, and names them.
  That takes one more request to each node that lacks its replica of a shard with no leader.
- A library client that first met a node which had not joined yet could later use another cluster at that address.
- After the archive of an abandoned restore was deleted, a further restore could not find the live cluster to fence it.
- **A hold could expire early**, after a pause or with a minority of wrong clocks, and entries could be dated before they were sent. Now [doubt about the time](../docs/concepts/history.md) makes a hold
  last longer: up to 3 s after its leader's node starts, and up to ten minutes after most clocks step. After a full restart, older holds are late by up to the outage until most nodes are up, and in format 2 all are late by their lifetime and 10 s. A leader that was paused for over a second waits 0.1 s.
- A leader [polls every node's clock](../docs/concepts/history.md) before it opens a hold, and in format 3 times the hold if most do not agree. So a hold is whole even if every clock that its shard hears is behind,
  and a minority that is ahead dates no entry while most nodes answer. Opening a hold takes a round trip more, and up to a millisecond for each node: a quarter of a second at most. Nodes that open holds talk to most others, with up to 1,000 questions a second each.
  When doubt about the time begins, entries wait for a poll: half a second at most.
- A leader whose monotonic clock runs fast no longer expires holds up to 3 seconds early, nor dates them minutes ahead.
- Packets that had waited, or a slow clock that had slipped back, could date an entry seconds before it was asked for, and a clock that was set right could date one a second ahead. Now entries wait for a round trip after a node's clock has stepped, or when its packets look over a second old: half a second if the answers disagree.
- A poll from before a machine was frozen could date entries early by the length of the freeze, and in format 2 shorten a hold by as much. Now a clock that gets over a second ahead of a poll calls for a new one, for which entries wait half a second at most.
- A leader whose two clocks ran fast could expire a hold early just after a follower had died. Now a peer whose two clocks fall over a second behind delays expiry until most nodes have been heard again.
- **A leader whose two clocks leapt ahead together could expire holds early.** Now, while no majority of all clocks agrees, a peer whose clocks are behind delays expiry by as much, and after a pause expiry waits a second.
- A late duplicate of a snapshot's first slice could keep a replica from ever catching up, until its leader changed.
- After a power cut with the clocks behind, a new key that is over a day ahead of the last logged time is refused. So are right keys, until the clocks are set, if the power was off for longer than that.
- After a power cut with the clocks behind, every rightly dated key was refused. In format 3 every node logs the time at least every 10 s, and refuses no key for its date while the clocks are behind that, unless its peers have kept the time.
- A node that came back with a new release or label could undo a drain, or its undoing, that it had missed.
- A node could call itself slow, and give up its leads, just after a loss of packets that all nodes shared had ended. A slow node now waits twice as long for a leader before it campaigns.
- **Calls that waited for a dead shard stopped the healthy ones.** They now hold only that shard's share of a node, and none of a client's room. Over HTTP, a request that needs a shard which has
  been failing for 2 s gets its 503 at once, and no longer after 5 s. A batch of only such transfers gets one 503, and not an outcome for each. A node whose shard has lost its majority may take 3 s to tell a crowd of its return. Drills have `[expect] isolation`.
- A shard whose last replica had been its leader confirmed no payee. No account could be opened while the reserve's shard was away.
- After every node had restarted, one shard without a majority made all nodes unready, and status said that its absent nodes had been replaced. Replicas now gossip a route that has no leader.
- A merge could overfill an outbox, after which the merged shard refused transfers to every other. Each shard may now have 3,907 receipts waiting beyond the limit.
- A caller with very many calls waiting for a dead shard slowed its own others, by looking through them all whenever a dial failed.
- Many refunds at once blocked their own look-ups.
- Old copies of a shard's folders went unnoticed if their log ended in an uncommitted archive mark, and then had the latest folders condemned. A mark's number now grows with the epoch and the term.
- A reader's frequent audits, or 20 handoffs a second, could keep every backup from completing. Once a backup has lost 8 cuts, new handoffs now wait until it ends.
  From format 3, a backup's copies leave out the audits' cuts.
- One crash during a backup could stop scheduled backups for good. `backups prune` could delete the latest backup if the cluster's clocks were behind.
  `init --restore` and `up --restore` gave every ledger 3 replicas, and now keep the backup's number.
- A restored cluster's new file could hide an ancestor's file of the same name, so that a used key read as unused. It now asks its ancestors first, and so needs them for archiving on the day
  of the restore. An edit of `ancestors` takes effect without a restart, for one more request in each read of an ancestor.
- **`backups lost` left out payments of which only a credit was archived**, and an analyst's totals after a restore were too high. It lists them now, and `backups cut` gives what
  [the query](../docs/guides/analytics.md) needs. A statement's cursor from after the cut showed lost entries, and is now refused. That costs a restored cluster a few more reads for each archived page.
  From format 3, cursors are longer.
- **The machines of a rehearsal could join the live ledger**, and be given its shards. An empty node now joins only the cluster that its archive belongs to, and a member with another
  cluster's archive takes no replica. The cost: a new or wiped node does not join while it cannot reach the archive, and one that restarts takes no new replica until its first check has ended.
- **A shard that had been merged away or moved could come back to life, and a balance be spent twice**, when a node that was long away met old copies of idle nodes' folders.
  A replica is now made only in the boot for which it was placed. The cost: a split begins to copy only once all of its new replicas exist, and is aborted if one of their nodes fails
  before that; and after a power cut, a shard one of whose folders is older than its replica waits for `pennyrail trust`.
- **A revoked token no longer works** at a released node, on an old folder, at a newcomer or after a restore. A node takes no token, except for status and `trust`, until it has
  [heard from a majority of some shard](../docs/guides/secure.md), and a released node takes none. While any shard has no majority, a revocation takes effect but is answered 503
  (`Error::Unconfirmed` in the library). The archive has a new folder, `revoked/`.
- A node that starts learns the archive's revocations, so a revoked token cannot `trust` an old folder. **While a node cannot reach the archive, it takes `trust` only with the nodes' secret.**
  HTTP's admin routes pass their caller's token on, so other nodes refuse it if it is revoked. A revocation is confirmed by the rosters that replicas have now, and not by routes.
- A revocation works however long the list of tokens is, counts only confirmations from the node that was meant, and says "no such token" only if a majority of every shard agrees.
  Format 3 has three new requests for that, and a keyed digest of the tokens. Revoked tokens count against the limit of 10,000. `Ask::Tokens` now takes a node.
- A client of the Rust library whose token has been revoked is told so. Once its connections had been closed, its transfers waited for their timeouts and reported silence.
- The binary port refuses a new key that is not a UUIDv7, as HTTP does. HTTP and the command line can look up, refund, capture and release what was made under such a key.
- In a cluster of more than 12 nodes, a cut link between two leaders could hold up a backlog of receipts, or a merge, for as long as payments went on.
- A busy node makes half as many log entries, which saves CPU and adds up to a millisecond to a commit at moderate load. A large node takes about 150 MiB less memory.
- A backup holds up the nodes' logs less: its copies keep one pace, and it writes to a folder in small pieces. A quiet shard is now copied at 256,000 accounts a second.
- A crowd of seldom callers could keep one leader overloaded after the load had fallen. Its idle followers now relay for it, and callers repeat fewer inquiries.
- A cluster that is overloaded everywhere stops splitting before it has two shards for each node.
- A node that was slow for only a moment is no longer called slow for 30 s. Its probation is ten times as long as its trouble.
- Two nodes stay in touch if either of them can connect to the other. One could go on dialling, and ignore the connection that it had been offered.
- A malformed or forbidden batch gets its 400 or 403 from a node that is late or full, except in a flood.
- A very slow node that won an election could take so many waiting calls in one turn that it was deposed, and so could each successor.
- A leader whose disk is slow in one sync after another hands over, and its node is called slow. Only a single long sync counted before.
- A node no longer pauses about a second after a merge or a move, for a time that grew with the shard that it had given up.
- With a `split_above`, a split now hurries when the load rises steeply, as it does without one.
- A node that restarts shortly before or while most clocks are set back no longer refuses rightly dated keys.
- A crowd of TLS handshakes no longer delays requests on the HTTP connections that are already open.
- `/readyz` is 503 after a second in which a shard cannot commit because its voters' disks hang. Status lists those voters as `missing`, even the leader.
- A drain, a release, a removal or a change of policy is on two nodes' disks before it is confirmed. It could be lost with the disk of the node that took it. The wire format changes.
- A node that stops ends each HTTP connection in use with `Connection: close`, where it used to cut off the next request. The 507 `out_of_memory` comes at once, not after 5 s.
- A split no longer stops payments for longer after the cluster has had many shards. An audit, a change of route and a change of token no longer cost the square of the cluster.
- A clock fault no longer freezes accounts: once the clocks are right, every account pays without the archive. A key that has been used gets its outcome even if it is dated in the future.
- A caller can no longer slow a node with account ids or idempotency keys that were chosen to collide in its hash tables.
- The digest in a snapshot no longer depends on the compiler that built the node.
- A node no longer sets a sound disk aside after a late mount, a move between machines, or sharing `--witness-dir` with other
  containers. A volume that is mounted over a running node is not written to.
- Status asks for `trust` when the first node has rebooted before the others joined, and says how to put back unmounted folders.
- A new data folder's new parent folders are synced too, so a power cut cannot lose it.
- `/healthz` and status no longer repeat the archive's URL or its store's errors.
- Status notices an archive outage within 8 seconds, even when nothing is being archived, and a read-only store stays down until it takes a write.
- An archive file holds its own id, and one that is found under another name is reported as damaged.
- Two shards merge only if their unarchived records fit in one `--archive-budget`.
