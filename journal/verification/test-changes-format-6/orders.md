# Tests that changed when orders went in the log

Each of the first four set up a state that format 6 cannot reach: a node that acts on an order which is not committed. Each still runs unchanged in format 5.

| test | change | why it is as strict |
| --- | --- | --- |
| `succession::confirm_at_two`, the set-up of four tests | In format 6 it expects three holders, and not two. | The log brings the order to the third voter once its cut heals. No other node may have it, as before. What follows is unchanged, and the odd seeds run format 5 as before. |
| `upkeep::the_late_edit_of_a_deposed_leader_neither_undoes_nor_is_undone` | It waited for a leader to show an edit that it had not yet sent. It now holds the leader up at each of 24 moments of its edit, and lets go at each of 24 moments of the successor's. | The assertion is the same, in 576 runs and not 20. The old body runs in the test of the same name `_before_the_upgrade`. |
| `upkeep::assert_a_deposed_leaders_release_stalls_no_drain`, of two tests | It runs in both formats. Format 5 must meet the race, as before. Format 6 must never show the deposed leader with the release. | It only adds a run and an assertion. |
| `replica_counts::a_shard_that_has_shrunk_for_an_order_that_is_then_outbid_still_counts_as_formed` | It runs in format 5. | That is the format in which it ran before. |
| `late_orders::a_binary_order_without_a_version_is_refused` | It sends the one operation that stands for all such orders, which can no longer be written. | `an_order_without_a_version_is_read_as_one_that_changes_nothing`, in `wire`, decodes each of the same eleven from its bytes. |
| `isolation::an_audit_passes_over_a_node_that_is_cut_off`, and the same of a backup | Each had a token and one seed, which was cut off. Each now runs twice: with that seed and the nodes' secret, and with a token and a second seed. | **It is less strict on purpose.** Bug 18 cannot be fixed while such a seed tells a token the routes. Both clients turn to that seed first. |
| `revocation::a_node_that_has_heard_first_confirms_a_tokens_own_revocation_and_shows_it_nothing` | A digest of the nodes alone is now answered, and one of the rosters without their terms is not. | Only libraries older than `7e23de0a` sent the second, and format 6 sends the first. Two requests are still answered, with nothing, and six refused. The decoy and the other token now come with a digest that is accepted. |
| `revocation::known_bug_18_*` | It is an ordinary test. | Its body is unchanged. |

The other tests of orders in `upkeep.rs` and `release.rs` now run in format 6, and again in format 5 as before, with the same bodies. So do four in `revocation.rs`.
`succession::a_node_without_its_replica_confirms_no_order` runs under a second seed, which is in format 5.
Two planted bugs, `superseded-order-is-confirmed` and `edit-of-a-stale-policy`, now break the checks in `judging.rs`, which both formats share, and which made the old edits harmless to their tests.
`revocation::released_nodes_take_no_token_*` pauses its idle nodes while the revocation lies in the archive, as the second reader asked.
A unit test in `tokens/store.rs` has its peer confirm the revocation, and asserts what it did.

The simulator's judges changed only for the new calls and seeds:

- A call that names a token is left out of the checker's history, and may get any reply. Only the new tests make such calls, and they judge them.
- `Fault::NoGossip` also drops the new message for the settings.
- After a revert in `--faults reverts`, a term may have two winners, though not two that take office, the reverted clock counts as wrong, and that machine may make a replica again that it had dropped since its snapshot.
