# An attempt to break readiness, status, orders and revocations

A model that wrote none of these fixes read them, and ran what it suspected.

## What broke

| what was tried | what happened | now |
| --- | --- | --- |
| `/readyz` while shards keep splitting and merging | With 200 handoffs a second and no fault, 30% of censuses passed. | [All pass](../decisions/readiness.md). |
| `nodes` with a token, beside a spare that is cut off | It was `dead`. By reading, `remove` then took it for stopped. | It is `withheld`, and is not removed. |
| Status beyond 16 sets of nodes | It said "All is well" of pairs that it had not tried. | [It tries more, and counts the rest](../bugs/137-status-overlooks-a-cut-between-shards.md). |
| A move or a split, while requests for tokens are lost | Most of a shard's voters lacked a revocation. | [It travels with the entries](../bugs/18-revoked-token-works.md). |
| Three old folders, with the archive away | A token saw status and began a backup, though the archive had its revocation. | They take none until they have read it. |
| A drill's controls | They took an admin's token unchecked. | They took only the nodes' secret for a while, which was taken back: see the end. |
| `drill --nodes` with URLs | The stricter reading of addresses refused them, though 0.1.0 takes them. | They are taken. |
| The upgrade guide | It put the new program in the kit before the load balancers had moved. It lengthened the lease at the end, though leases bind from the first node. | Both are in order, and it lists every step. |

## What held

- `/servez` fails on a fenced node. Both probes fail on voters and spares without a lease, and pass again with one.
- The guide's steps on four real nodes of 0.1.0, with no load: one node, `fence --lease` and `--move-to`, a node that went back, the rest, and `upgrade`. `fence` is refused until one node has been upgraded.
- 1,500 of the new `orders` seeds lost no confirmed edit of the policy, in either format. They do not judge drains or releases, which only scripted tests do.
  One of them failed for another reason: after pauses of suspended machines, a payment was dated 26 ms before its call.
  With the orders taken off votes and rosters, 5 of 800 seeds failed, and none of the 40 in the suite. So the scripted tests remain the guard of that rule.

## Tests that the authors changed

| test | verdict |
| --- | --- |
| `a_voter_on_an_old_folder_shows_no_status_*` has one old folder of three, where it had a cluster of one | Narrower, and rightly so. The old form cannot pass: with its only folder put back and nothing in the archive, no trace of the revocation is left. The case between the two had no test, and failed. `old_folders_that_await_the_archive_*` adds it, on one node and on three. |
| `a_revoked_token_cannot_trust_an_old_folder_*` became `only_the_nodes_secret_trusts_*` | It lost its check that a node learns revocations from the archive when it starts. The same new test puts that back. |
| The tests of `/readyz` in `isolation.rs` and `signals.rs` | As strict or stricter. Each wait beside a dead shard moved to `/servez`, and most gained a check that `/readyz` fails. |
| The tests that read status with the nodes' secret during an outage | As strict about findings. Others check that a token is refused. |
| `assert_a_deposed_leaders_release_stalls_no_drain` | Only its count of races moved. Its assertion stands. |
| `of_two_clients_that_write_the_whole_policy_*` | As strict: exactly one of the two is refused. |
| `tokens_and_revocations_outlive_*` runs `trust` first | Stricter for revoked tokens, which are also tried before. A valid one waits for `trust`, by design. |
| `no_token_is_made_without_a_majority` waits 5 s, not 60 | It spans ten checks of the token, and asserts the same. |
| The deleted tests of orders without a version | Their callers are refused, which other tests check. |

This attempt changed three: `rollback::assert_waits` reads status with the nodes' secret, since no token can be checked there, `no_port_lets_in_a_token_*` expects 403 for an admin's token at `/drill/status` and 200 for the nodes' secret, and the drill on a running cluster uses that secret.

**Taken back.** `f5b6c04e` let only the nodes' secret work a drill's controls. That broke `drill prepare` and `drill play` as 0.1.0 documents them, for a flag that never runs with real money. They take an admin's token again, unless the node knows it to be revoked.
