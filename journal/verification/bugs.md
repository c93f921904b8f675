# Bugs

The bugs that were found in the ledger, oldest first. Most cost time. These could have cost more:

| at stake | |
| --- | --- |
| a committed transfer | [an election across a rollback](#a-unanimous-election-could-straddle-a-rollback); [a copy of the founder's disk](#an-early-copy-of-the-founders-disk-made-a-second-owner-of-every-key); [a failed sync](#a-write-whose-sync-had-failed-was-taken-for-synced); [a note that came too soon](#a-replica-said-that-it-was-vouched-for-too-soon) |
| a right answer | [a false currency in an audit](#an-audit-listed-a-currency-that-was-never-issued); [a UUID that named another account](#a-uuid-without-hyphens-could-name-another-account); [a fare that the example lost](#the-fare-gate-lost-a-fare-that-had-waited-too-long) |
| a revocation | [a decoy token](#a-stolen-admin-token-could-dodge-its-revocation); [a new node](#a-new-node-took-the-revoked-first-token); [a joining node](#a-node-that-was-just-joining-missed-a-revocation), and [again](#a-nodes-restart-could-hide-a-newcomer-from-a-revocation) |
| a node, to a stranger | [a bad certificate](#a-bad-certificate-stopped-the-node); [a crowd of connections](#a-crowd-of-http-connections-could-stop-a-node) |

A *seed* is one run of the [simulator](simulator.md), and its *calm* is the end, when every fault is healed and all work must finish.

## A unanimous election could straddle a rollback

- **Symptom:** two leaders commit different entries at one index, with one old disk. X asks for votes in term 5, gets
  Y's, and is paused. Y wins term 6 and commits with V. V is rolled back, gets X's delayed request, and grants it. X
  wakes, wins unanimously, and commits with V.
- **Found:** by review.
- **Cause:** Y's vote was older than what V forgot, so it could not object on V's behalf.
- **Fix:** an unvouched voter votes only if the request names its present run, which the candidate learns from the
  pre-vote.

## An early copy of the founder's disk made a second owner of every key

- **Symptom:** the founder's disk is copied just after `init`, and restored later with a reboot. Its replica is the only
  voter that it knows of, elects itself unanimously, vouches for itself, and grows a second root group.
- **Found:** by review.
- **Cause:** unanimity is safe only if some voter has forgotten nothing. A roster that is still short of voters does not
  promise that: with two, one may lag and the other be the old copy.
- **Fix:** a short roster is never unanimous, and its unvouched replicas do not campaign.

## A split asked of a deposed leader of a new group panicked its node

- **Symptom:** the first leader of a group made by a split is paused. The others activate the group. It wakes, hears the
  route by gossip, and is asked to split or merge: `a request reaches a shard by its marker`.
- **Found:** by review.
- **Cause:** an operator's request skipped the check that the shard serves the key, and this replica had no marker yet.
- **Fix:** such a request goes only to a leader whose shard has a marker.

## A new group waited for ever for a member that was never created

- **Symptom:** one of a split's three `Create`s is lost, and the other two members take the copy. If their leader then
  dies, or the power is cut, no election can be won though the third node is up. After the seal, the range stays
  unserved.
- **Found:** by review.
- **Cause:** only a leader invited missing members, and the giver stops once it has been answered.
- **Fix:** a candidate invites them too.

## A sealed range waited a second for a receiver that had a new leader in 400 ms

- **Symptom:** the receiver's leader dies after the seal. The giver tries a follower, which relays the closing parcel to
  the dead leader until the call's deadline. The giver is patient with a node that is alive, so half of the two seconds
  is gone.
- **Found:** by review.
- **Cause:** a follower relayed to its leader however long that had been silent.
- **Fix:** it holds the parcel instead, and passes it on as soon as there is a new leader.

## A wait for a credit sat out its 100 ms at the old owner

- **Symptom:** a caller who waits for `settled` when the payee is sealed hears nothing for 100 ms, though the credit
  reaches the new owner within a few.
- **Found:** by review.
- **Cause:** a seal handed back the requests that were in the log, but not those that waited for a credit.
- **Fix:** it hands those back too.

## A new leader could not send the snapshot that its first commit needed

- **Symptom:** a group with a leader and a live majority commits nothing, for ever.
- **Found:** by the simulator, in one seed in eight (69 among them).
- **Cause:** snapshots were sent by the part of a replica that exists only once it has committed in its term. With one
  voter lost and the other beyond the tail, neither could come first.
- **Fix:** whoever leads in Raft sends them.

## A snapshot that arrived too late stalled a group for five seconds

- **Symptom:** after a single reboot, no write is answered for 5 s.
- **Found:** by the simulator's time promises (seed 39).
- **Cause:** the tail had moved past a learner's snapshot by the time that it was installed. The leader promoted the
  learner, so that every commit needed it, and waited for the finished copy to time out before it sent another.
- **Fix:** another is sent at once, a lost report of a snapshot is made up from heartbeats, and a learner that needs
  one is not promoted.

## Two split votes made a failover take 1.4 seconds

- **Symptom:** a payment waits 1.41 s after its leader's machine loses power.
- **Found:** by the simulator's time promises (seed 239).
- **Cause:** two followers drew the same one of 13 timeouts twice running, and the third attempt backed off.
- **Fix:** the followers of a failed leader campaign in the roster's order, 30 ms apart. Only later attempts are drawn.

## A snapshot was given up as soon as one slice was overtaken

- **Symptom:** with `abort_after` at 500 ms, a learner never gets its snapshot over a network that reorders.
- **Found:** by the simulator (seed 1545).
- **Cause:** slices were sent again only after a fixed 500 ms.
- **Fix:** after a tenth of `abort_after`, which by default is the same.

## No leader could last on a disk that took half a second to sync

- **Symptom:** a winner sends nothing until its first entry is synced, hears nobody for 450 ms, and steps down. On any
  disk, each election costs one sync more than it needs.
- **Found:** by review.
- **Cause:** the wait is meant for a term and vote that are not synced, but it began at any change of role.
- **Fix:** it begins only when the hard state has changed too.

## A power cut just after a voter's removal left its group waiting for an operator

- **Symptom:** the removed voter syncs its tombstone, and the power is cut before any other member has synced that the
  removal is committed. They come back with the old roster, which can never be unanimous.
- **Found:** by review.
- **Cause:** a replica left as soon as anybody had applied its removal, in memory.
- **Fix:** it leaves only on a route, and a route is published only by a member that has synced its roster.

## A snapshot made an unvouched voter refuse the leader that it had elected

- **Symptom:** after a power cut, a laggard takes a snapshot from before the winner's first entry, and then refuses that
  entry. It is copied afresh under a new id or, if its leader needed it, the group elects again.
- **Found:** by review.
- **Cause:** starting from a snapshot drew a new run, which the leader's messages do not name.
- **Fix:** the run outlasts a snapshot.

## An audit listed a currency that was never issued

- **Symptom:** an audit shows `EYB`, with a supply and balances of 0, beside the true totals.
- **Found:** by the simulator (seed 557).
- **Cause:** a damaged parcel gave an account another currency, and a later change in it put the account right, so the
  digest matched. The bucket's running sums kept a zero for the false currency.
- **Fix:** a cut leaves out sums of zero.

## Setting most clocks back stopped every transfer

- **Symptom:** with every node's clock a day behind for 4 seconds, no shard answered a write for 4.3 seconds.
- **Found:** by the drill `odd-faults`, as a broken promise of progress.
- **Cause:** ids dated in the future are refused, by the median clock. That outvotes a minority of wrong clocks, but with
  a majority behind, every new id looks early.
- **Fix:** that check believes a step back only after 10 minutes. A node's elapsed time tells it that the step is one.

## A crowd of HTTP connections could stop a node

- **Symptom:** with the HTTP port holding all of the process's open files, the log cannot make its next segment, and the
  node stops.
- **Found:** by review, and then shown by a test under `ulimit -n 128`.
- **Cause:** only the frame port had a cap on connections.
- **Fix:** both ports draw on one allowance, which leaves files for the disk and for other nodes.

## An unreadable entry under a good checksum panicked the node at every start

- **Symptom:** `a committed batch is readable`, `a committed roster is readable`, or `2^255 buckets are too many`.
- **Found:** by fuzzing files with their checksums made right.
- **Cause:** recovery decoded a record, but left the entries inside it and the charter's depth until they were used.
- **Fix:** recovery checks them, and treats the disk as damaged.

## A call that queued behind an overloaded node was never sent again

- **Symptom:** after a spell of overload, one call waits until its deadline while the node answers all the others.
- **Found:** by the simulator's calm phase, in one seed in thirteen (57 among them).
- **Cause:** a late redirect for a queued call took it out of the table of open calls, and made room in the queue in
  the same breath. If the room went to that very call it was skipped as ended, and then put back with no place.
- **Fix:** room is made after the answer has been dealt with.

## One slow answer made a caller wait too long for a lost one

- **Symptom:** a call whose answer was lost is sent again after 1.1 to 1.8 s, on a healthy network.
- **Found:** by the simulator's one-second bound, in seeds 417 and 3377.
- **Cause:** a caller gives a node twice the longest that it has lately taken. A split that waited for a paused node,
  or one burst after a pause, counted as the node's pace.
- **Fix:** only payments, reads and openings count, and only the latest.

## For a moment in each repair, one machine held half of a group's votes

- **Symptom:** a group with two sound voters out of three never elects a leader again.
- **Found:** by the simulator's calm phase, in seed 1642.
- **Cause:** a replacement was promoted first and the lost voter removed after, so there were briefly four voters. Both
  were on one node, which failed between the two steps. Had that machine been destroyed, so had the shard.
- **Fix:** the swap goes through Raft's joint consensus, in which the two sound voters are a quorum throughout.
  Removing first would have closed this gap too, but leaves two voters, who cannot survive a power cut unaided.

## A client sent a call to a silent leader twice before it moved on

- **Symptom:** a payment waits 0.9 s for a failover that took 0.27 s. No promise was broken, but by little.
- **Found:** in the simulator's table of longest waits (seed 90449).
- **Cause:** a node that had once been slow was allowed 500 ms of silence, but a call counted as lost after 400. It was
  sent again to the same node, and that began the 500 ms afresh.
- **Fix:** a call is not lost sooner than its node could be found silent.

## A restart took so long that the node was replaced

- **Symptom:** at 40,000 transfers a second a killed node took 10 to 38 s to serve again, and lost its replicas meanwhile.
- **Found:** by the first attempt at [the long run](../measurements/long-run.md).
- **Cause:** up to 1 GB of log was applied on one thread, one shard after another.
- **Fix:** each shard is replayed on a thread of its own, which about halves the time on 4 cores.

## A replaced voter left before a majority knew that it had

- **Symptom:** after a run of reboots a group never elects a leader, though no voter is gone that it still needs.
- **Found:** by the simulator's calm phase, in seed 61613.
- **Cause:** a removed voter left its tombstone once *one* remaining member had synced the removal. That member's disk was
  then rolled back. The other two had lost power before they recorded the commit, so they still waited for its vote.
- **Fix:** a replaced voter is demoted to a learner, and removed by a further change. That change can commit only once a
  majority has the demotion's commit on disk.

## A leader with a hung disk could not hand over

- **Symptom:** none seen. It would have kept its shard stalled until the disk came back.
- **Found:** by review. No test hung a disk then.
- **Cause:** the message that tells the successor to campaign waited for the leader's own sync.
- **Fix:** it goes at once, like an append.

## Searches for old keys held up every other call to their node

- **Symptom:** for minutes, payments and reads through most nodes got no answer in 3 s, with no election and no handoff.
- **Found:** by the outside check, which retries many forgotten keys.
- **Cause,** by reading the code: a node with no room for another search of the archive said "overloaded". A caller then
  queues *all* of its calls for that node behind a probe, and each HTTP port is one caller.
- **Fix:** a limit on one kind of request has its own refusal, and only that call backs off. The runs that showed the
  symptom were [repeated only after further fixes](independent-check.md#earlier-rounds).

## A made-up cursor looked like a damaged archive

- **Symptom:** `entries?cursor=2rb` waited 5 s and got a 503, and the node told its operator to restore a missing file.
- **Found:** by Schemathesis.
- **Cause:** a cursor names an archive file, and a node cannot tell a file that never was from one that is lost.
- **Fix:** cursors carry check digits, so a wrong one gets a 400 at once. They are no secret: a caller who may read, and
  forges them, can still raise that false alarm.

## A write whose sync had failed was taken for synced

- **Symptom:** a node that had stopped on a failed sync, and was started again, acknowledged entries that its disk did not
  hold. After the next power cut its log had a hole. Had that happened to a majority, as on a shared volume that fills up,
  **committed transfers would have been lost**.
- **Found:** by review. With the fake disk made to behave as Linux does, the recovery test and about one seed in seventy failed.
- **Cause:** Linux marks the pages of a failed sync clean. The next run read them from the cache, and its own sync wrote nothing.
- **Fix:** a restart writes again every record that no later one says was synced.

## A hung disk was noticed only by a leader that was serving

- **Symptom:** a node whose disk hung just after it won an election led for ever, and served nothing. A follower or a learner
  with a hung disk was never replaced, and a learner blocked its group's repair.
- **Found:** by review, and shown by `scripts/disks/hung-*`.
- **Cause:** heartbeats wait for no disk, and the one check was in the part of a leader that exists only after its first commit.
- **Fix:** `node::stall` watches the node's disk. Its leaders hand over after 300 ms, and then its replicas fall silent.

## A lost snapshot was waited for, for five seconds

- **Symptom:** a shard with two good replicas of three stalled for 3 to 4 s.
- **Found:** by seeds 29309 and 31322, once disks could hang.
- **Cause:** a receiver that restarted, or lost sight of its leader, dropped the copy and said nothing.
- **Fix:** it says so, and the leader starts another. Losing sight of the leader no longer drops a copy of the same term.

## Two voters on one machine

- **Symptom:** a group of five stayed on four machines for ever.
- **Found:** by the calm, in seed 25160.
- **Cause:** while the first group grew, a voter was taken for lost and its machine was given to a newcomer, who replaced nobody.
- **Fix:** a group that is short of voters keeps clear of the machines of its lost ones too.

## Requests for a split were not counted against the bound

- **Symptom:** none seen. While a split waited for its receiver, any number of requests for it could pile up.
- **Found:** by going through every queue.
- **Fix:** they count as open requests.

## A roster that Raft cannot hold panicked at start-up

- **Found:** by fuzzing, once `resealed-files` started nodes again.
- **Fix:** a roster with no voter, a repeated id or an id of 0 is damage.

## A bad certificate stopped the node

- **Symptom:** a node died when a caller showed another cluster's certificate. It needed no credential of ours.
- **Found:** by the test that poses as a node, on its first run after the change to unbuffered TLS.
- **Cause:** to fetch the alert, rustls was called again after its error, and still pointed into bytes that had been dropped.
- **Fix:** after an error only what is queued is taken, and the connection's state is then thrown away. A new test meddles
  with 3,000 handshakes a run, and fails on the old code.

## A merge just after a restart was refused for a false reason

- **Symptom:** "the sibling is split; merge its parts first", of a sibling that was not split.
- **Found:** by a drill whose power cut ended in the second of its merge.
- **Cause:** routes are not logged, and a leader that had no route to its sibling took that for a deeper one.
- **Fix:** it says "try again" until it has heard.

## Old keys were answered at 100 a second, and a first page could be empty

- **Symptom:** with a 2 s retry window, retries of forgotten keys took 4 to 9 cores, and an idle account's statement began with no entry.
- **Found:** by the [outside check](independent-check.md), which could not finish its final reading.
- **Cause:** both walked an account's files one by one, those with only rejections too, and decoded 8,192 rows in each.
- **Fix:** [a catalogue of files for each bucket](../decisions/old-keys.md), reads that decode only their rows, and threads that give way.

## A flood of old keys starved the archive's writes, and its callers' payments

- **Symptom:** 8,000 connections at the store, writes timing out and the backlog rising; and reads that waited seconds beside old retries.
- **Found:** by [the long run](../measurements/long-run.md#the-breakdown), and by raising the load of `old-keys.toml`.
- **Cause:** a node could have 1,024 reads at the store, and each refused search was sent again by itself, every second.
- **Fix:** [16 reads at a time, and a queue in the client](../decisions/old-keys.md#a-flood-of-them).

## A sealed range was copied again at the gentle pace

- **Symptom:** in a script, a merge whose closing parcel was damaged left its range unserved for 2.8 seconds.
- **Found:** by a review of the pace. The seeds that damage parcels owe no time promise, so none could have shown it.
- **Cause:** the pace spares the payments that a copy would delay. It did so even when they all waited for that copy.
- **Fix:** after the seal, parcels are large and go with no pause. `hard-cases/spoiled-after-the-seal` allows half a second.

## A stolen admin token could dodge its revocation

- **Symptom:** `token revoke` succeeded on every node, and the token went on working.
- **Found:** by a review of the tokens, and then shown by a test.
- **Cause:** a token is revoked by its id, the start of its fingerprint, and an admin can register any fingerprint over
  frames. A decoy with the thief's id and a lower fingerprint was found first, and was revoked in its place.
- **Fix:** a node revokes every token with that id, and any that it hears of later.

## A full node was not relieved by nodes that were a third busy

- **Symptom:** in `nodes/strain`, a node stayed 100% busy with four replicas, beside two that were 34% busy with one each.
- **Found:** by [tightening that script again](test-changes.md#the-third-check). Its uneven results had been put down to chance.
- **Cause:** only a node under a heat of 0.3 could take a replica, and there one follower alone costs more than that.
- **Fix:** the limit is 0.4, half of what strains a node. Over ten seeds, 7 runs ended with such a pair before, and none after.

## `status` said that all was well while a copy was far behind

- **Symptom:** none in a payment. But a restart of every node in turn waits on `status`, and would have stopped the next node
  while the last was still catching up, or had been rebooted and could not vote.
- **Found:** by rehearsing [deploy.md](../../docs/guides/deploy.md): all was well 0.4 s after a node had lost its witness. We then read why.
- **Cause:** a voter was missing only once its leader had not heard from it for a second.
- **Fix:** so is one that is unvouched, needs a snapshot, or is 512 entries behind.

## A starved search held up the core thread

- **Symptom:** on a machine with three to five runnable tasks a core, a shard took no write for 1.24 s and again for 1.29 s, just after a
  paused node woke with a backlog of old keys. Single passes of the core thread took 0.6 to 1.2 s.
- **Found:** by the [outside check](independent-check.md), seed 4, crowded on purpose. It broke promise 8.
- **Cause**, inferred and not traced: search threads ran at a tenth of the others' priority, and share the runtime's queue and the inbox with the
  core thread. One that lost its core while it held either made the core thread wait until it next ran.
- **Fix:** they keep their priority, and only their number bounds them. The crowded runs [then held](independent-check.md#earlier-rounds), once each.

## A replica said that it was vouched for too soon

- **Symptom:** two replicas of one group differed at the same index.
- **Found:** by seed 218689, the only failure in 100,000.
- **Cause:** an old copy of the founder's disk caught up and noted that it was vouched for, and its disk failed before that was synced. So it
  came back as the old copy. The simulator took the note at its word, as an operator would: it let a second disk be rolled back, and then
  gave `trust` to the first. Both are outside the promises, but it was the node's note that led there. Votes and acknowledgements did wait for the sync.
- **Fix:** the note waits for the sync too. The simulator is unchanged.

## Shards split without end on machines that were already full

- **Symptom:** 256 shards became 917, and waits passed 100 s.
- **Found:** by `thousand-nodes.toml` on 72 small machines.
- **Likely cause:** retries count towards `split_above`, and each split adds packets.
- **Fix:** a request counts once. The same run then made the 529 shards that its load calls for, though it still stalled,
  [for other reasons](#a-thousand-nodes-spent-their-machines-on-news-and-ranges-stalled-for-9-s).

## A new node took the revoked first token

- **Symptom:** a payment from the reserve, sent with the first admin's token long after that was revoked, got a 201.
- **Found:** by reading, and then by a test that sends it to a node with an empty folder just before that node joins.
- **Cause:** every node learned the first token from its credentials as it started, as valid. The request was let in, waited for
  the node to join, and went on under the nodes' secret. A revocation cannot list a machine that is added later, so this broke promise 19.
- **Fix:** a node that has not joined learns that token from the others, like any other. So it cannot give its own status to
  a token either, and the error says to check that it has joined.

## The fare gate lost a fare that had waited too long

- **Symptom:** a tap that could not be sent for over a minute was never charged, if its rider had paid elsewhere meanwhile.
- **Found:** by reading the example beside [history.md](../../docs/concepts/history.md#old-keys).
- **Cause:** it took `id_too_old` as the end of the tap. That is the end only of the key.
- **Fix:** it stores a new date, which gives a new key, and goes on.

## A UUID without hyphens could name another account

- **Symptom:** `00000000000000000000000000001001` was account 1001, though with its hyphens that UUID is account 4097.
- **Found:** by reading. Of random UUIDs, about one in three million has no letters.
- **Cause:** an id of digits alone is a decimal number, and UUIDs were also taken without their hyphens.
- **Fix:** a UUID needs its hyphens, as `/openapi.json` had always said.

## A token that sent batches too fast got nothing at all

- **Symptom:** with a rate of 2, and a batch of two sent every 50 ms, a batch was still being refused after a minute.
- **Found:** by reading.
- **Cause:** a batch paid for one request at the door and for the rest in its handler. The first part took each bit of room as it came, and the second was refused.
- **Fix:** it pays once.

## Smaller ones, from the same reading

Each has a test that failed first.

- With a token that may only read, the library and the command line never saw a transfer between shards as `settled`. HTTP did.
- `pennyrail trust` exited with 0 when every node had refused it.
- `pennyrail credentials`, run again without `node/secret` or `ca.pem`, overwrote `admin.token` or `ca.key`. It now refuses.
- `pennyrail status` asked for nodes that were already back, on empty disks.

## A level load never split its shard

- **Symptom:** on small machines, two hot shards never split, and tipped over. We put it down to how heat is measured.
- **Found:** a new script that expected no split still passed with its rule taken out, at a heat of 0.74.
- **Cause:** only a node's hottest shard could split. The hottest rate was counted a tick earlier, so a lone shard was compared with its
  own last sample. Whenever its rate dipped, its two seconds of waiting began again. Only a growing load got through.
- **Fix:** any shard within a third of the hottest may split (`nodes/level-heat`).

## A slow receiver was made slower by repeats of its parcels

- **Symptom:** a split during a bulk load was [aborted with no fault](operating.md#what-it-found): "the receiver does not answer".
- **Found:** by reading. In the simulator, with syncs of up to 285 ms as in that run, a copy of 102 parcels arrived as 340.
- **Cause:** a parcel that is not answered in 150 ms is sent again, and each repeat was written to the receiver's log. In a bulk load
  parcels are megabytes. Once a commit takes over a second, every call ends before its answer, and after 5 s the giver gives up.
  **That this was the cause there is likely, and not shown**: the simulator's disks do not slow with the bytes written.
- **Fix:** a repeat goes through the log empty (`leader/intake.rs`). A trial assertion then showed that with one command to an entry,
  as some seeds have, an audit's cut let one step overtake another. It no longer does.

## A node that could speak but not hear was never replaced

- **Symptom:** with its incoming traffic blocked, or restarted at another address, a voter stayed in its groups for ever. Each then
  rested on two voters of three, and the next failure stopped it.
- **Found:** by review, and shown by `nodes/deaf`. Every seed heals its faults within seconds, so none could have shown it.
- **Cause:** hearing no leader, the voter asked for pre-votes a few times a second, and its leader took those for signs of life.
- **Fix:** a leader counts no request for a pre-vote. It had ignored only those of unvouched replicas.

## One node without the archive stopped every shard that it led

- **Symptom:** with only its leader's node cut off from the archive, a shard spent its budget and refused new transfers for good,
  though both followers could have archived.
- **Found:** by review, and shown by `nodes/leader-without-archive`.
- **Cause:** only a leader archives, and nothing made it give way.
- **Fix:** at a quarter of the budget it hands over to a voter that reaches the archive, and no lead is handed to it for balance.

## A slow cluster was kept down by its clients

- **Symptom:** on small machines the rush collapsed once one leader was 150 ms behind, and did not recover.
- **Found:** there, and then in a model of a crowd.
- **Cause:** callers learned how slow a node was only from answers that were not late.
- **Fix:** [retries.md](../decisions/retries.md).

## An idle node said that it was overloaded

- **Symptom:** with four of seven machines destroyed, a node refused nearly every request for good.
- **Found:** by seed 420000, on `ec14620`, where a node holds only a few requests. `overload/own-errands-are-no-load` shows it.
- **Cause:** it counted all of its own calls as open requests, and its leaders never stopped asking the dead nodes for room. With the real limit they could not have filled it.
- **Fix:** only calls that hold a caller's request count.

## A caller that had been paused would not leave a silent leader

- **Symptom:** after a client was paused for 4 s with a call open, its next call stayed with a silent leader until its deadline, 5 s later.
  A node's calls go by the same code.
- **Found:** by review, and shown in `routing/tests/calls`.
- **Cause:** the answer had lain in its socket, and the caller took its own pause for the time that nodes need. Since [the cure for retries](../decisions/retries.md),
  that time has no upper limit.
- **Fix:** a caller whose timers are 250 ms overdue learns nothing from the calls that were open then.

## A second process with a node's address made that node deaf

- **Symptom:** with two processes giving one name, as when a machine comes back after its address went to its replacement, the one that dialled last
  got all the answers. The other's connection stayed sound, so it never dialled again.
- **Found:** by review, and shown with a real node and two bare sockets (`pennyrail/tests/processes/links.rs`).
- **Cause:** once two nodes shared a connection, a node sent to whoever had last claimed a name, and no longer to the address.
- **Fix:** if the displaced connection still speaks 0.9 s later, the node dials the address.

## One slow disk drew a small merge out for more than eight seconds

- **Symptom:** with syncs of up to 150 ms on one node, a merge of a few accounts was still unsealed after 13 s. Both shards served
  meanwhile, but neither could have split.
- **Found:** by seeds 10451 and 14428 of `--faults lasting`.
- **Cause:** a seal waits until the receiver's voters have caught up, for 100 rounds at most. The slow node was such a voter and never
  did. It led the giver too, so each round took a slow sync.
- **Fix:** that wait also ends after 2 s.

## One failover made the next too slow

- **Symptom:** seed 642418. A payment that was lost in a short cut was sent again only after 1.002 s, which breaks promise 8.
- **Cause:** two seconds earlier a leader with a slow disk had held requests for over half a second, and then redirected them. The client took that for an overload.
- **Fix:** a redirect from the node that a call took for the leader is no measure of lag. In seeds 640,000 to 652,000 the longest wait for a failover
  was 956 ms besides that one, and is now 654 ms.

## The HTTP API took in every batch, however far behind it was

- **Symptom:** under a flood of batches, up to 1.2 million transfers waited at five nodes, and some heard "try again" only after 13 s. That broke promise 12.
- **Found:** by the [independent check](independent-check.md), once it attacked that promise over HTTP.
- **Cause:** the client's queue was bounded in requests, and a request can be a thousand transfers.
- **Fix:** with 32,000 calls unanswered, a batch gets a 503 before it is read.

## Slow commits passed for a peak

- **Symptom:** with syncs of 400 ms, a shard that was offered 240 transfers a second split for having over 300.
- **Found:** by the script `retries-are-no-load`, when entries were spaced differently.
- **Cause:** transfers were counted as they were applied, in bursts, and a sample of half a second held anything from none to two of those.
- **Fix:** a transfer that has waited long is counted at the time it came (`959d3c1`). The script is unchanged.

## The night's three nodes lose a steep dusk, and stay overloaded

- **Symptom:** payments waited up to 206 s, and two ranges stalled, while most of 64 machines had time to spare.
- **Found:** by `small-machines.toml` with a longer night. Earlier runs had begun before the shards could gather.
- **Cause:** the first copies took 19 to 42 s. Each node packed all four, a race waited for voters that were a few entries behind, and an overloaded node never raced.
- **Fix:** the night keeps six nodes, and [the races run at full speed](../measurements/small-machines.md#what-mended-it) (`cf92103`). A much slower machine [still costs minutes](../measurements/small-machines.md#slow-machines-among-the-nights).

## A leader that alone had lost the archive kept old history out of reach

- **Symptom:** retries of forgotten keys got "try again" for as long as the fault lasted, though both followers could read the archive.
- **Found:** by lasting seeds, 9 of 1,500 with that fault among the others. It had been left out as excused, which a [check of that change](test-changes.md#the-seventh-check) refused.
- **Cause:** a leader gave way only when its backlog pressed, and a failed read did not make it doubt its own reach.
- **Fix:** a failed read starts a check of the archive. If that fails too, the leader hands over to a voter that reaches it.

## A node that was just joining missed a revocation

- **Symptom:** it served a revoked token just after an answer that did not name it as unconfirmed, and learned 70 ms late. That broke promise 19.
- **Found:** by the [independent check](independent-check.md), seed 313 on `6dfb826`.
- **Cause:** a newcomer gets its tokens in one round trip, but the node that lists whom to tell hears of it only by gossip.
- **Fix:** a node that confirms a change also names those that have lately had their tokens from it, and they are told too.

## A shard that was flooded while it merged stopped for 21.5 s

- **Symptom:** it took no write for that long after the load fell. That broke promise 12.
- **Found:** by the [independent check](independent-check.md#the-flooded-merge), seed 303 on `6804a45`, on separate machines.
- **Cause:** the flood made changes faster than the receiver imported them, so each round of the copy was longer than the last. And the archive rested for all of those rounds, so the shard spent its budget.
- **Fix:** [a brake on the payments, and a limit to that rest](../measurements/pacing.md#a-flood-that-outruns-the-copy).

## A node's restart could hide a newcomer from a revocation

- **Symptom:** none seen. A revocation could be answered with nobody unconfirmed, while a newcomer still took the token.
- **Found:** by reading the fix for seed 313.
- **Cause:** a node remembered whom it had told its tokens only in memory, and for 10 s.
- **Fix:** it tells only nodes that it has on disk, and names every node that it knows (`1fd5264`). With n nodes, a change of a token now reads n² addresses.

## After an overload, a client that called seldom waited 4 s for a failed leader

- **Symptom:** that broke promise 8 for about 15 s. And in the model of a crowd, one slow node could stay overloaded for good.
- **Found:** the first was a known cost. The second showed when the model was run with other draws.
- **Cause and fix:** [retries.md](../decisions/retries.md#asking-who-leads) (`6e6e341`).

## An overloaded node's memory grew in steps

- **Symptom:** by 20 to 45 MiB at a time, with no more in its queues.
- **Found:** by `processes/overload.rs`, on a crowded machine.
- **Cause and fix:** [the heap's reserve](../measurements/pacing.md#memory-under-overload) (`eb46fe0`).

## A thousand nodes spent their machines on news, and ranges stalled for 9 s

- **Symptom:** 12,700 transfers a second filled 144 cores, and 26 ranges stalled for over 2 s.
- **Found:** by `thousand-nodes.toml` on 72 small machines, and explained by counting packets in [a quarter of it](../measurements/scale.md#why-it-stalled).
- **Cause:** every node passed on every change of a route at once. Any split made every shard repeat its open deliveries. And huge pages made small nodes touch over twice the memory.
- **Fix:** news is gathered (`a7b68f1`), deliveries keep their lanes and share entries (`570090c`), and a small process has no huge pages (`b5abedf`).

## Two followers split the vote twice

- **Symptom:** a failover took 1.1 s, which broke promise 8.
- **Found:** by the simulator, seed 7103672.
- **Cause:** they began to campaign in the same tick, and each granted the other's pre-vote. Then they drew the same timeout.
- **Fix:** for the first 30 ms of its campaign, the lower id ignores a pre-vote for a log like its own (`bd59298`).

## Four followers split the vote twice

- **Symptom:** reads waited 1.05 and 1.08 s, which broke promise 8.
- **Found:** by the simulator, seeds 30132336 and 30363318. The scripts `failover/split-vote` and `failover/first-campaigns-fail` fail without the fixes.
- **Cause:** with five replicas two candidates can both win their pre-votes. Each split vote cost an election timeout, and the second had doubled.
- **Fix:** the better candidate [campaigns again at once](../decisions/failover.md#two-seeds-in-half-a-million), and each follower has a second turn.

## A lightly loaded shard never split, once one account had been hot

- **Symptom:** 64 shards stayed at 50 a second each, under a threshold of 35.
- **Found:** by a quarter of `thousand-nodes.toml`. Needless moves had hidden it, as a new leader measures afresh.
- **Cause:** the meter keeps 256 keys, and wrote each half second's from the first slot. So most were still those of the set-up, and the load looked like one that no split divides.
- **Fix:** it keeps the latest (`59ef96d`). The script `nodes/hot-account-has-cooled` fails without that.

## A replaced replica came back beside its replacement, and neither could be trusted

- **Symptom:** a group stayed without a leader after a power cut and a lost disk. The operator could not end that safely, since `trust` takes all of a node's replicas of a shard, and one of the two was an old copy.
- **Found:** by the simulator, seed 2103847.
- **Cause:** a power cut lost the old replica's tombstone. It would have left again on hearing its group's route, but a group with no leader has none.
- **Fix:** a replica also leaves when another on its node has its removal on disk.

## After a flood across shards, audits were refused for 19 s

- **Symptom:** two million credits were still owed when the load fell. That broke promise 12.
- **Found:** by the [independent check](independent-check.md#the-flood-across-shards), seed 304 on `e59c51f`, on separate machines.
- **Cause:** nothing slowed a payer's shard to the pace at which its payee's took credits, short of the whole outbox.
- **Fix:** [a ration for long lanes](../decisions/receipts.md#a-flood-across-shards).

## One link stayed full for 20 s

- **Symptom:** in the run of the flood above, a sound follower counted in no quorum, so that losing another stalled its shard for 1.98 s.
- **Cause:** as far as we can tell, parcels and slices were sent again while they still waited to leave.
- **Fix:** [a congested link drops copies](../measurements/packets.md#a-link-full-of-repeats).

## A demoted replica would have been trusted with its replacement

- **Symptom:** as [with seed 2103847](#a-replaced-replica-came-back-beside-its-replacement-and-neither-could-be-trusted), a group stayed without a leader, since `trust` would have taken an old copy with its replacement.
- **Found:** by the simulator, seed 3593063, on `54b5f16`.
- **Cause:** the power cut had also undone the replacement's knowledge of the removal. It knew only of the demotion, on which the old replica may not leave.
- **Fix:** `trust` passes over a replica that another on its node knows to be demoted. [The simulated operator](test-changes.md#the-tenth-check) now counts on that.

## A power cut could have taken a new archive's folder

- **Symptom:** none was seen. The store synced what it made inside the folder, but nothing synced the folder's own name.
- **Found:** by reading.
- **Fix:** the parents of a new folder are synced as it is made (`348bcf6`). No test shows it.

## A call in the library could outlast its timeout, for ever

- **Symptom:** none was seen. With 50,000 calls open, a later call on any clone of that `Client` waited for as long as they did, whatever its own timeout.
- **Found:** by reading.
- **Cause:** a deadline counted only once its call had started, and none starts while the client is full.
- **Fix:** the caller of a call that may have to queue watches the deadline too. `client/tests/scripted_node.rs` fails without that.
- **That fix left two holes,** which review found. A call whose caller had been told "unknown" stayed queued, and was first sent when its turn came, however late. It is now dropped, and a second test fails without that.
  And on several threads a large batch could slip in between a call's count of those ahead and its joining the queue. It now counts after it has joined. No test shows that race.

## Trust for one group also reached an ended one

- **Symptom:** `trust` vouched for two replicas on a node where the operator meant one. Neither had lost anything, and no answer about money was wrong.
- **Found:** by the simulator, seed 5200785, the one failure among 200,000 fresh seeds on `6aea5ce`.
- **Cause:** a group that had ended lay beside a later one with the same anchor. With no leader anywhere, no route told it so, and `trust` goes by anchors.
- **First fix** (`0b018af`): `trust` passed over such a replica. That was half of it. In seed 5659114 the ended replica had also lost data, so the simulated operator, who could not name one without the other, trusted neither, and the shard stayed without a leader.
- **Fix:** the ended replica leaves as soon as a later group with its anchor is on its node. The simulator's operator and checks are unchanged.

## Disks that all hung at once started elections

- **Symptom:** `processes/overload.rs` failed in a fresh clone on 2 cores, with three elections where it allows two. It had failed its bound for memory now and then for longer, which we had [put down to the allocator](../measurements/pacing.md#memory-under-overload).
- **Found:** by that test, on `4ada74d`. Sixteen copies at once, on two cores each, failed 10 times, and every election followed a leader's giving way for its disk.
- **Cause:** a node took an entry that a majority had synced, and it had not, to show that the others' disks were sound. Under load they had often synced it just before they hung too. The script `hung-everywhere` missed this because its disks hang while idle.
- **Fix:** only an entry that came after the disk had been stuck for 100 ms counts, and a leader [proposes an empty one to find out](../decisions/hung-disks.md). The same sixteen then had no election, and grew by 14 to 39 MiB, against 18 to 91. The test is unchanged. `hung-everywhere-in-turn` is the new script.
- **Review** found that the first version kept an idle, slow disk busy with those entries for ever. No test shows that. The cost that remains: a hung follower that is sent nothing new falls silent after 5 s, and not 0.8.

## Each new route made a call wait afresh on a paused node

- **Symptom:** a payment waited 2.7 s, where 1 s is promised. Its answer was right.
- **Found:** by the simulator, seed 5811678, the one failure among 100,000 fresh seeds on `d2fee58`. Older builds fail it too.
- **Cause:** the caller had found the leader silent, and went by way of a follower that had just been paused. The shard split and merged meanwhile under the same leader. Each new route sent the call to that follower again, so its silence never lasted long enough to count.
- **Fix:** a new route interrupts a wait only if it names another leader.
- **What that costs,** by review: a call that waits on a dead follower used to be freed by any new route, if its leader had come back meanwhile. It now waits for that follower's silence, as it always did when no route changed: up to 1.6 s if it is relayed, and longer after an overload. That takes two faults, and no seed has shown it.

## A node that restarted in a flood took in more batches than it could answer

- **Symptom:** it kept 201 batches for 10 to 14 s, and was slow for 13 s after the load fell, where promise 12 allows 10. No answer was wrong.
- **Found:** by [the independent check](independent-check.md), seed 511, on `4726587`, on a crowded machine.
- **Cause:** a batch was refused only if the cluster was behind. Here the HTTP thread was. Every caller had to connect again, and the door let in one between turns, so it served them singly while the rest queued at the port.
- **Fix:** the door lets a crowd in together, and a batch is refused while the thread is a second behind. We gave that thread a seventh of a core, and sent a batch on each of 400 new connections:

  | | batches taken in | longest wait, s |
  | --- | --- | --- |
  | before | 397 | 24 |
  | a crowd comes in together | 143, 147 | 14, 22 |
  | and a late thread refuses | 57, 64 | 7.9, 7.6 |
  | and the door waits for a whole round (below) | 113 | 6.3 |

  The first change alone was our guess at the whole cure. Only the independent check tests the two together.
- **Review** found that the first version (`e5cc4c9`) let a crowd in faster than the thread gave them turns, so that a large one displaced its own members unheard. Of 3,500 connections that waited with a valid request, it closed 1,928. The door now waits for a whole round, and closed none.

## A handover for balance made a dead node's replacement late

- **Symptom:** a dead node kept its place in one shard for 16 s, where promise 11 says 10.
- **Found:** by [the independent check](independent-check.md), seed 313, on `4726587`. That seed had passed on earlier builds, by the luck of when leaders were balanced.
- **Cause:** six seconds after the death the lead was handed over for balance, and a new leader counts a member's silence from its own election.
- **Fix:** a leader does not hand over for balance while it is timing a silent voter. The script `balance-while-a-voter-is-lost` fails without that. Any other change of leader still starts the count again, which [the promises](../../docs/reference/known-issues.md) now say.

## A call relied on a relay that could not send

- **Symptom:** a payment waited 1.14 s, where 1 s is promised. Its answer was right. `sim trace 6377769 --messages` shows it on `905b9b6`.
- **Found:** by the simulator, the one failure among 100,000 fresh seeds on `905b9b6`. `4ada74d` fails it too.
- **Cause, as far as the trace shows:** the leader could hear the others, but not write to them. It named its successor at once, but the caller still took that node for silent, and so asked the old leader to relay, twice. It sent the successor nothing for 0.95 s.
  We have not found why no probe went. Seed 7101231 and its like were of this kind.
- **Fix:** callers [no longer remember which nodes were silent](../decisions/failover.md), and relay only through a node that has just heard from the leader. The seed now takes another course, so
  `a_new_leader_is_asked_at_once_although_it_was_lately_silent` stages its story. That page also has the seeds that failed while the new design was built.

## Following the guide could pay twice

- **Symptom:** a retry of a paid transfer got a 400, for an extra field, a bad `wait` or a doubled header. The guide called that final, and said to pay with a new key.
- **Found:** by an attack from outside on `224d617`.
- **Cause:** we reasoned about contents, which never pay if they are malformed. But a 400 is about a request, and two requests can carry one transfer.
- **Of the same kind:** the 400 for a bad header offered a fresh key to use. `idempotency_conflict` said "use a new key", though that key may have paid, and the library
  reported it as `Rejected`. The fare gate took both to mean "not paid". The README's example dated its order by the clock, so each run paid again.
- **Fix:** only a 422 is final. Every 400 to a transfer says to keep the key, a conflict says to look it up and has a type of its own, and the example's order has a stored date.
  The tests are `no_error_to_a_retry_of_a_paid_transfer_advises_another_key`, `the_fare_gate_takes_neither_a_400_nor_a_conflict_to_mean_unpaid`, and the README's, which now runs the example twice.

## Two answers showed more than their callers may see

- **Found:** by an attack from outside on `224d617`. The tests are in `tests/processes/signals.rs`, and each failed before its fix.
- **`/healthz` needs no token, and repeated the object store's error,** with its URL and the body of its response. S3 puts the access key and the session token in some.
  Status and the log had the same text. Now the body is dropped where the error is made, the URL stays in the log, and only one of a few fixed phrases leaves the node.
- **Opening an account that exists showed its balance** to a token without `read`. So did the same request as a frame, which the attack had not tried.
  We took the balance out of the node's answer, and did not filter it at each port: HTTP now reads the account, if the token may.
- **Left as it is:** `insufficient_funds` shows the balance of an account that the token may pay from. Such a token could find it by paying anyway, and the attempt is recorded.

## Three signals were wrong

- **Found:** by the same attack. The tests are in the same file.
- **`/healthz` was 200 with two nodes of three down,** and nothing else could gate a rolling restart. `/readyz` now can. It asks the leaders of the node's shards, because
  a follower cannot tell that it is behind. It starts from the routes, and not from the node's replicas, because a node with an empty disk has no replica that could look unwell.
- **Status said `ok` 18 s into an archive outage.** A node checked the archive only after a failure, so one with nothing to write never did, and a write that hung had 30 s.
  We also found that a store which could be read but not written was called well again 1 s after each failed write. Now every node checks every 3 s, and after a write
  that failed or is overdue, the check is a write. At 1,000 nodes that is 333 reads a second.
  The timer was first in the `node` crate. There its extra events shifted the simulator's random draws, and the scripts `slow-rise` and `strain` ended with other placements.
  It now sits with the archive's I/O in `server`, and wakes the node only on a failure. So only tests on real processes cover it.
- **A version mismatch was reported as a wrong port or wrong credentials.** The other end did explain, but in a frame of its own version, and the decoder's error was thrown away.
  It now reaches the client's error, the dialling node's log, and status, which used to call such a node dead.

## A merge overran the archive's budget

- **Symptom:** shards that merged during an outage of the archive held 2.5 times `--archive-budget`. In our script, two that were both serving became one that refused every transfer.
- **Found:** by an attack from outside on `224d617`. The scripts `merge-keeps-to-the-archive-budget` and `merge-outgrows-the-archive-budget` fail without the fix.
- **Cause:** only a new transfer was compared with the budget. A merge adds two backlogs.
- **Fix:** each of the receiver's answers says how many unarchived records it holds, and the giver withdraws from the merge if the sum is over the budget.
  That covers an operator's merge and the ledger's own, and an outage that begins during the copy. A check in the scaler alone would have missed two of those three.
- **What is left:** the parcels in flight and the last changes before the seal can still add to a full budget. So can credits, which a shard never refuses.
  In a long outage the scaler proposes the merge again after each `merge_after`, and it is refused before anything is copied.

## A crowd's TLS handshakes held up every request at one node

- **Symptom:** while a weak token opened 990 or 3,000 HTTPS connections, honest calls at that node took over 2 s or went unanswered.
- **Found:** by [the second check from outside](independent-check-round-2.md), as defect D. Our own tests of fairness used no TLS.
  `a_request_does_not_wait_for_a_crowds_tls_handshakes` fails without the fix.
- **Cause:** an HTTP thread served handshakes and requests in one queue, in order of arrival.
- **Fix:** handshakes get [eight steps in each pass](../decisions/fair-shares.md#tls-handshakes).
- **What is left:** a new connection still waits behind the crowd's. The check's probe payments are now in time, but it still finds a few reads that take about 2.5 s.

## Refusals became costly again with several HTTP threads

- **Symptom:** two tests in `fairness.rs` failed at times: a flood of refused requests took up to 1.09 s of CPU, where they allow 1 s.
- **Cause:** nearly every delayed refusal woke a thread by itself.
- **Fix:** a token's delays end at multiples of 50 ms. The floods take 0.3 to 0.4 s.

## A confirmed drain was lost with the drained node's disk

- **Symptom:** a drain got 202, the drained node was killed and wiped at once, and it came back serving.
- **Found:** by the check from outside, with `--faults drain_and_wipe`. The tests in `crates/sim/tests/upkeep.rs` fail without the fix, for a drain and for a policy.
- **Cause:** an order was confirmed once it was on the disk of the node that took it, and gossip did the rest. A client turns first to the node that it heard last,
  and it has just asked the drained node for its status. So the only copy was usually on the very node that was about to go.
- **Fix:** the node that takes an order sends it to the voters of a random shard, and answers once it and one of them have synced it. That replaces the extra gossip that a release sent.
  Sending the drain to some other node would have been less code, but would still have left one copy, and only the node itself can take a release.
- **What is left:** a node that reaches no other can no longer confirm an order, though it has applied it. Two orders given at once to different nodes may both be confirmed, and one wins.

## A node was ready while its shard could commit nothing

- **Symptom:** `/readyz` stayed 200 for 3 s on a leader whose two followers' syncs hung.
- **Found:** by the check from outside, with `--specialists --faults hang_followers`. `a_leader_reports_the_voters_whose_syncs_hang` fails without the fix.
- **Cause:** a leader reported a voter as missing if it was silent, or far behind the commit index. Heartbeats do not wait for the disk, and with a majority hung the commit index stands still, so neither held.
- **Fix:** a voter is also missing if it has had entries to sync for the same second, and has synced none. The leader judges its own disk in the same way. Only status reads this, so elections and repairs are as before.
- **What is left:** a hung disk shows only once the shard has something to write.

## A late copy of a release closed a hold that was opened after its answer

- **Symptom:** a release was told that its key had opened no hold. The hold was then opened, and a copy of the same release, which the network had delayed, closed it. The held money could be spent.
- **Found:** by the checker, in seed 510 of a branch that had only shifted the draws. `crates/pennyrail/tests/processes/releases.rs` fails without the fix.
- **Cause:** every other command is either filed under its key or fenced by a version. A release that found nothing left no trace, so each copy was judged afresh.
- **Fix:** the client first makes a linearizable read, and sends a release only for a hold that it has seen open. A hold is opened once, so no copy can then close another. It costs a round trip.
  Filing the early release under the hold's key would have let it refuse the opening too, but needs a new kind of record, and the archive for any old key.
  Telling the checker that a 404 may still take effect would have left callers with no way to know.
- **What is left:** a freeze or a thaw that names a version which the account has yet to reach is refused now, and a late copy of it would be applied then. Callers must name a version that they have been told.

## A gate's token could look up its riders' other payments

- **Symptom:** a token limited to one payee was shown the payee, amount, reference and balance of any transfer whose key it knew. Keys that are derived from orders can be guessed.
- **Found:** by reading. `a_gate_looks_up_only_what_it_could_have_paid` fails without the fix.
- **Cause:** tokens are checked against the request, and a look-up's request names only the payer.
- **Fix:** both ports check the record too. Without `read`, a token gets a 403 for a transfer that it could not have made. A 404 would have been a wrong answer.
- **What is left:** such a token can still release a hold above its largest amount. To refuse that would protect nothing, since a capture of 1 frees the rest as well.

## A client at its token's rate never learned which cluster it used

- **Symptom:** a new client's first question, which cluster it has reached, was refused like any other request. It then paid without knowing, and after a restore would have gone on to the new cluster.
- **Found:** by reading. `a_token_that_has_spent_its_rate_is_still_told_which_cluster_it_has_reached` fails without the fix.
- **Fix:** each connection may ask that once for nothing. It costs the node less than accepting the connection did.

## A backup from a clock that was ahead displaced every later one

- **Symptom:** `backups prune --keep 1` kept the backup that was dated next year, and deleted the latest. `backups lost` listed nothing for it.
- **Found:** by reading. `a_backup_named_by_a_wrong_clock_lists_what_came_after_it_and_displaces_no_later_one` fails in both ways without the fix.
- **Cause:** both took a backup's name for the time at which it was made.
- **Fix:** pruning passes over a name that is in the future, as the schedule already did. The search for lost payments starts from the store's own date for the backup, if that is earlier.

## A sole voter with a slow disk panicked

- **Symptom:** the first node of a restored cluster stopped with an assertion of the `raft` crate. A cluster with one replica could do the same. No answer was wrong.
- **Found:** by seed 7001581 of `--faults disaster`, one in 2,500. The script `disks/slow-sole-voter` fails without the fix.
- **Cause:** a leader steps down while its disk stalls, and may campaign again once any one sync has ended. Raft requires a new leader's whole log to be synced, and relies on the requests for votes to wait for that. A sole voter sends none.
- **Fix:** a sole voter does not campaign until its log is synced.

## An old copy of the founder upgraded the cluster alone

- **Symptom:** a node of the old release stopped, because the cluster was in format 2, though it had never supported that format.
- **Found:** by seed 1482 of `--faults upgrade`, as that was first written.
- **Cause:** any node took the order if all the nodes that it knew supported the format. The founder had been rolled back to a disk that knew none.
- **Fix:** only the leader of the first key takes the order. See [upgrades.md](../decisions/upgrades.md#what-the-simulator-found).

## A restarted leader's time was behind

The outside check saw a hold of 5 s expire 0.3 s early, and an entry dated 1.5 s before it was sent, each on a leader that had just restarted. **Our first fix was for a guess:** that packets which had waited
for the node carried old readings. `054a0ec` allowed for that, the same two seeds failed as before, and it is removed.

The node read its wall clock before it replayed its log, and began its monotonic time afterwards. It kept that first reading until a review had heard a quorum, so it was behind by the length of its start.
It now goes by its latest reading until then. The simulator missed this because a start takes no time there.

## A node that could not dial another ignored that one's connection

- **Symptom:** one node sent another nothing for as long as its own dials failed, though the other had connected to it. No answer was wrong.
- **Found:** by reading, after [a leader had not heard a live follower for 10 s](../measurements/many-small-machines.md#a-day-on-256-machines-of-one-core). Nothing shows that it was that run's cause, but dials to one machine did fail in the next run.
  In `a_node_that_cannot_be_dialled_is_reached_through_the_connection_that_it_opened`, none of 40 packets arrived without the fix.
- **Cause:** when both dial at once, the lower address keeps its own connection. A node that dials again and again is nearly always dialling. The other never dialled again, since its connection was being read.
- **Fix:** a node whose dial fails writes to the connection that the other opened.
- **Also tried:** a connection that dies silently is replaced after TCP's user timeout of 2 s. That worked already, and now has a test.
- **Left:** if neither can connect, Raft's messages do not go round through a third node. That would need a new message, and would help only if a second replica failed in the 10 s before the first is replaced.
  Nor does a node notice a connection that a proxy acknowledges and does not forward.

## A node that had been paused refused a malformed batch with a 503

- **Symptom:** the caller was told to repeat a batch that could never succeed.
- **Found:** by [the outside check](independent-check-wallet.md#b-a-malformed-batch-got-a-503), seed 51. `a_node_that_was_paused_validates_the_batches_that_waited_for_it` fails without the fix.
- **Cause:** a thread that is a second late refuses batches, and did so unparsed. After a pause it is late with almost nothing to do.
- **Fix:** a thread validates the batches that it refuses, up to a megabyte between two beats of its lag monitor.
- **Why not all of them:** a full batch takes 0.7 ms to parse. For [the thread with a seventh of a core](#a-node-that-restarted-in-a-flood-took-in-more-batches-than-it-could-answer), that would add about 1.4 s to a wait of 6.3.

## The overlay hid a cut link

- **Symptom:** with the one link between two leaders cut, a backlog of 1,000 receipts had not settled after 10 s, and a merge had not been copied after 5 s. With no further payments the backlog settled in 162 ms. No answer was wrong.
- **Found:** by reading, and then in the simulator, for every pair of leaders that was tried. The backlog stalled at `c61c1d0` too. No seed had caught it.
  `a_backlog_of_receipts_goes_around_a_cut_link_that_the_overlay_hides` and the same test of a merge both fail without the fix.
- **Cause:** large deliveries and parcels go direct. A caller looks for another path only when a node is silent, and this one went on answering small calls through the overlay. So each lost call was sent down the same link again.
- **Fix:** a node sends its own lost call through another replica, which relays it. The backlog now settles in 240 to 490 ms, and the merge ends in 490 ms.
- **Rejected:** sending large retries through the overlay, where they would hold up every payee check on their path. Shrinking deliveries after a timeout would do nothing for a handoff.
- **Left:** each large delivery still tries the dead link first. And a merge that was asked for across a link that was already cut had not begun after 2 s. That refuses no payment, and we did not look for the cause.
