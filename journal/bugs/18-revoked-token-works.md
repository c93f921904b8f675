# 18. A revoked token worked, and made a new one

**Found by** the review of `c61c1d0`.

**How it showed.** An admin's token was revoked with no node unconfirmed. A released node was switched on, and on 9 mornings of 10 the thief made a new admin's token
there and paid from the reserve. The token also worked on an old copy of a folder, at a node that had joined through an unconfirmed one, and after a restore. The revoked
first token worked at a newcomer that had restarted half way through joining.

**The cause.** A node doubted only tokens that it did not know, and stopped doubting on hearing any peer, however stale. The first token was added wherever a folder named
a cluster. A backup has the tokens of its cut, and nothing else recorded a revocation.

**The fix.** `crates/node/src/tokens/enrolment.rs` has one rule: a node takes no token until a quorum of one shard's vouched voters have synced its record, and it has their
tokens. A revocation is confirmed only with a quorum of every shard, so the two quorums meet. It uses only messages that format 2 has, so it holds before the upgrade too.
Revocations are copied to the archive, and a restore applies them. A leader also refuses a request that another node's HTTP port let in, if it knows the token to be revoked.

| option | why not |
| --- | --- |
| Believe any peer that has itself caught up | An unconfirmed node has caught up, and is stale |
| A quorum of some shard on both sides | Two shards' quorums need not meet |
| The first key's shard on both sides | While that shard is down, a node that restarts could serve nobody |
| A lease | It would make safety rest on a clock |

**The tests.** `crates/pennyrail/tests/processes/revocation.rs` has the released nodes, the old folder, the newcomer, the shard without a majority, the power cut and the restore.
The half-joined node and the refusal at another node are in `crates/node/src/tokens/store.rs`.

**What it cost.** A node that starts waits for three round trips and a sync before it takes a token, and for as long as no shard has a majority. A released node that is left running
takes none. While any shard lacks its majority, a revocation takes effect on the nodes that answer but is not confirmed. Every node with a replica lists `revoked/` once for each revocation, and once when it starts.

**What was tried to break it.** The tests set two released nodes to join through each other, and put an old folder beside a vouched node that had missed the revocation.

A second reader then broke it in three ways. Each now has a test in the same file, which fails without its fix.

| attack | fix |
| --- | --- |
| A revoked admin's token ran `trust` on a folder from before its revocation, which can undo payments | Every node lists `revoked/` when it starts. Until it has, it takes either kind of `trust` only with the nodes' secret |
| A revoker with stale routes counted a majority of a roster that had changed, while the present majority was silent and could enrol a newcomer | It asks the nodes that confirmed for their replicas, and counts by the latest of those rosters |
| At an unconfirmed node, HTTP's admin routes used the nodes' secret, so the thief split shards, set the policy and revoked other tokens through nodes that knew | They pass the token on, as payments do. A token that revokes itself is the exception |

That costs a listing at each start, and a status from each node for a revocation that any node has missed. Such a revocation is answered 503 if it meets a range between its seal and its activation. Recovery without the archive needs the nodes' secret.
These attacks on real processes broke nothing. Beside a dead shard, each survivor and a newcomer took tokens within half a second, also after a restart of all and after a power cut. So did a node that restarted, and a newcomer,
while 24 callers made tokens at three nodes, and a node that started during a power cut without the archive. At each step of a rolling upgrade from the last release, a revocation was in force on every node.
The first case of the joining node stops in its set-up, and must: it waits for a newcomer to take a token while its only peer is cut off from every voter. That is the bug itself, since nothing could then tell the newcomer of a revocation,
or the revoker of the newcomer. Made to wait only for it to join, the case holds here, and still fails on the last release.
A roster that changes between a revocation and an enrolment was only reasoned about: the change needs a voter that has the revocation, whose packets make the others ask for it, so it leaves a gap of one round trip in which that voter must be cut off.
The outside check's scene `revocation_and_recovery`, whose node reaches the archive, now holds. The same reader found [bug 53](53-a-node-hears-its-own-clock.md).

**A second fix, for nodes that are cut off.** A node that was removed while it ran cut off still took the token, and an admin's made a new one there, which spread when the cut healed. We had argued that only a lease could stop that.
But such a node does little by itself, and can ask first. `crates/node/src/tokens/checks.rs` holds each request about tokens, and each order about a node, until a quorum of one shard's vouched voters has shown its tokens afresh.
A node that has not enrolled asks too, before `trust`, and before status if it holds no replica. It then counts voters that are not vouched for, since after a power cut there are no others.
An admin could also keep its short id valid with a decoy, so that leaders did not refuse it. A short id now counts as revoked once any admin's token with it is.

Each such request takes a round trip and up to 20 ms more. A node that reaches no quorum takes no revocation, and is named. In an outage of every shard, revoking another token needs the nodes' secret, and a spare node that has restarted shows no status.
A token whose short id is by chance that of a revoked admin's is refused: one in 4 billion, for each pair. Nodes of the last release do not ask.
The tests are the two in `revocation.rs` with a removed node, `a_node_that_has_not_enrolled_*`, `a_revoked_token_cannot_trust_one_old_folder_of_three_*`, and `a_decoy_with_its_short_id_*`.

**What was tried against that.** Another reader followed the guide to recovery with an admin's token, on real processes: a power cut with one node that never returns, with the archive away, with a minority up, with only spare nodes up,
and with one, two or all of a shard's folders wiped. Wherever `trust` could help, it worked as written. At each step of a rolling upgrade, tokens were made and revoked, also by themselves, and were then refused at every node.
Changes of roster and a shard that is merged away were only reasoned about.

But while no majority was up the tools misled. Status said that running spare nodes gave no answer and should be started. With only those up it blamed the port or the certificates, and `trust` said only to try again.
Each now gives the reason, and status names the nodes' secret, which shows every node. The test is `while_a_minority_is_up_after_a_power_cut_*`.

**The third fix.** Status was still shown by a removed node that ran on cut off, and by a voter on an old folder, because an operator needs it in an outage. But the operator has the nodes' secret.
So every request that a node answers by itself takes the check by vouched voters, unless `needs_token_check` exempts it. That also closed audits and backups, which a revoked token could begin at such a node.
`trust` takes only the nodes' secret. The tests call `assert_only_the_secret_sees_status`.

It costs each status and scrape a round trip to six voters at most. A node keeps to the same ones while they answer, so scrapes open no more connections in a larger cluster.
A node without a majority gives Prometheus a 503. The first attempt broke audits and backups through a seed that is cut off, and the tests in `isolation.rs` caught it: the library learns the routes first.

**The fourth fix, for later voters.** The gap that had only been reasoned about is real, and a split has it too. With every request for tokens lost, one move or one split left a majority of a shard without a revocation that two voters of three had.
Now the revocations that a peer has not shown go at the head of each packet with an entry, a snapshot, a parcel or an acknowledgement (`succession.rs`). The tests are the simulator's two `a_revocation_passes_to_*`.
It costs two look-ups in a map for each packet, and no bytes while the two nodes agree. To drop Raft's messages until the receiver had asked lost on paper: each new token would stall payments.
A node of 0.1.0 takes such revocations, but sends none.

With three old folders and the archive away, a revoked token saw status and began a backup, though the archive had its revocation. The leader showed as unvouched, but its two provisional followers made a quorum.
They now count only once their node has listed the archive's revocations. Never to count them also kept `shard_outdated` from an operator's token, as four tests showed. The test is `old_folders_that_await_the_archive_take_no_token_*`. By reading, if the archive's marks then show nothing later than those folders, the token works until the node has listed `revoked/`, which it tries each second.

A drill's controls took an admin's token unchecked, and cannot check one, since they must heal a cut. They now take only the nodes' secret.

**The fifth fix, for a paused leader.** Two followers confirmed a revocation while their leader was paused and not yet replaced. It could then propose the token's payment, before their acknowledgements told it.
Now, if any node is unconfirmed, the revoker reads an account through every shard's log. The leader that answers has the revocation from its quorum, every later one has it before it serves, and no earlier one can commit. A request that has waited is also checked again on its way to the leader.

We had planned to put the token in each entry and the revocations in each shard's log. That needs the same entry in every shard before the answer, and gains nothing by it but four bytes for each command, state to carry through handoffs, and a wait for format 5. The read works with nodes of format 4.
To have followers refuse such a leader's entries lost on paper too, since it sends them again once it has caught up.

It costs a status from each node and a read in each shard, only while a node is unconfirmed. A shard that cannot serve then makes the answer a 503.
The test is `a_revocation_is_not_confirmed_until_a_paused_leader_has_been_replaced`. Without the fix the revocation is confirmed. The payment itself was not seen in that run.
A token that revokes itself by the library can read nothing afterwards. It reads before, and demands that every leader confirms. That missed a node which is elected between the two, and pauses.

**The sixth fix, for that gap.** The digest by which a node confirms its rosters now has its terms too, and each shard's leader in the latest term must be among those that confirm. A later leader then needs a vote from a node that has the revocation.
An election in that moment makes the answer "unconfirmed". Nodes and libraries of `158f405f` keep the gap. The test is `a_tokens_own_revocation_is_unconfirmed_if_a_silent_node_may_have_been_elected`, which fails without the fix.

**The seventh fix, for events.** We had thought that a paused leader gives a revoked token old events. Two attempts to show that failed, since it steps down before it serves a reader. One that was frozen with its clocks would have, for 450 ms.
A page of events now rides in an entry, as a statement does. That costs each page a commit's time. The test is `a_leader_that_has_just_been_cut_off_gives_no_events`, which fails without the fix.

**What no check can reach.** A node that is cut off still tells any token that it knows the routes, as each redirect does. They are from before the revocation, since any packet from a node that knows brings that along.
The node sees the same whether the token is valid or was revoked during the cut. A valid one must be told, or a caller whose seed is cut off cannot pay, though one node has failed (promise 8).
To check the token before the routes was tried in `e39760f4`, and taken out. It mends `known_bug_18_*`, but an audit or a backup then fails if its seed is cut off, and each redirect still names a shard's nodes.
And if most of a shard's folders are put back and the archive never had the revocation, nothing in reach has it. A payment is lost in the same way.

**The eighth fix, for the routes.** That argument showed too little: a dead seed gives no routes either, so promise 8 already needs two seeds. Routes, redirects and "who leads?" now need a check that began within 2 s,
and a revoker waits that out if any node was silent. [orders-in-the-log.md](../decisions/orders-in-the-log.md#routes) has the options. A caller whose only seed is cut off can no longer pay.
The tests are `a_node_that_is_cut_off_tells_a_revoked_token_no_routes`, which was the expected failure, and the simulator's `a_node_that_is_cut_off_soon_tells_no_token_the_routes_or_redirects_it`.
