# Tests of the fence and of restores that were changed

Paths are under `crates/pennyrail/tests/processes` unless they say otherwise.

## No declaration shortens the wait

**Deleted with the roll call**, from `leases.rs`. Each asserted that a false word was refused or led to the wait, and that a true one ended it.
`a_cluster_whose_node_runs_cannot_be_declared_stopped`, `a_node_answers_a_roll_call_just_after_its_fence_has_moved`, `a_node_that_is_cut_off_from_its_fence_and_declared_stopped_is_waited_for`, `a_machine_that_does_not_answer_*`, `a_node_that_outlives_its_fence_and_is_declared_destroyed_*`, `a_node_whose_fence_is_lost_during_the_wait_*`, `a_declaration_is_checked_though_*`, `a_wait_can_be_ended_though_*`.
`declarations.rs` asserts the wait in the case that no check could see (`known_bug_400_*`), and with the fence lost, and no code looks at the nodes any more. `a_node_that_has_not_yet_found_a_fence_that_was_made_anew_*` now accepts only the wait.

**Founded with a short lease, where `--stopped` made them quick.** It is 3 s in `leases.rs`, `backups.rs`, `stale_copies.rs` and `salvage.rs`, and 8 s in the walks `recover.sh` and `restore.sh`, and in the scenes of `outside-check` that replace a cluster. The old cluster must now also keep that lease through the same faults. `restore.sh` runs the guide's `fence --lease 1h` after its restore.
`a_fence_in_a_third_place_stops_*` sees the inherited wait pass, where it read its length and waived it.

**A lost fence no longer presumes a week.** `a_copy_of_the_fence_gives_no_lease_*`, and `a_fence_that_is_made_anew_withholds_*` in `crates/archive/tests/stores/fences.rs`, expect the recorded lease. Three new tests cover the lengthening that the week stood for.

## A revocation is confirmed at the fence

| test in `stale_copies.rs` | change |
| --- | --- |
| `a_token_that_is_revoked_just_after_a_restore_from_a_copy_stays_revoked` | Such a revocation is no longer confirmed, which its successor asserts. The three tests of late revocations assert that it is still taken. |
| `a_replacement_that_waits_out_the_lease_*`, `a_late_revocation_holds_that_*`, `a_replacement_from_the_original_archive_*` | **Less strict in one way:** they no longer assert that the new cluster waits while the old place is away, or is a copy. It does not, since it has every confirmed revocation. |
| `a_copy_in_the_place_of_the_old_fence_does_not_end_the_wait`, `a_second_restore_does_not_make_a_copy_pass_*` | Replaced by `a_copy_in_the_place_of_the_old_fence_revives_no_token`, which asserts the promise and not the wait. |
| `a_restore_from_a_copy_revives_no_token_*` | It kills the node at the confirmation, and no longer waits for the object. |

In `revocation.rs`, five tests kept a revocation out of the archive, where their fence is, so it could no longer be confirmed. They now confirm it, and then delete and block the archive's list before any stale node starts.

## Others

- `known_bug_87_*` in `backups.rs` is ordinary. Its cluster is made as format 4's program left one, with a late fence and no note. It asserts that the token is not served, where it asserted a 401 from a cluster that serves, because the fix withholds the lease.
- `known_bug_574_*` is ordinary, and also asserts that the copy is refused. `a_copy_that_was_made_under_an_earlier_version_*` runs `fence --move-to` once if the fence is in a third place.
- The mock in `crates/archive/tests/stores/unconditional.rs` has moved to `careless.rs`, and can list.

## After the second reading

**Back to their bodies of `7e23de0a`,** in `stale_copies.rs`: `a_replacement_that_waits_out_the_lease_*`, `a_late_revocation_holds_that_*`, `a_replacement_from_the_original_archive_*` (which also waits for the archive's object) and `a_copy_in_the_place_of_the_old_fence_does_not_end_the_wait`. The wait that they assert is back for every format, and its code reads no format.
`a_second_restore_does_not_make_a_copy_pass_*` is back too. It lets a node end the wait, since `fence --stopped` is gone.
`a_copy_in_the_place_of_the_old_fence_revives_no_token` now deletes `leases/replaced` when the log says so, and asserts the same.
Two tests in `backups.rs` take an old archive away before the wait for its cluster has ended: `a_backup_that_is_restored_again_*` and `a_node_applies_the_revocations_in_its_ancestors_archive_*`. They failed once the wait was back, since it is meant to last then. In `7e23de0a` they waived it with `--stopped`. They now give the word that has taken its place, by deleting `leases/replaced`, and assert what they did.

**A lost fence.** Every test that gives `--without-fence` or `--old-place-gone` to a cluster with leases also gives its true lease as `--longest-lease`.
`a_restore_without_the_fence_waits_for_*` now asserts the refusal too, and that the archive overrules a word that is too short. The archive's tests of a fence that is made anew declare too short a lease, and expect the same lengths as before.
The exception is `a_fence_is_made_anew_though_the_archives_link_is_damaged`. It has no record left, and expects the new link's own lease, where it expected a week.

**The simulator's judge of "has been closed"** passed that answer in every restored world, and after a rejected closing. It now needs a closing of that account which was not rejected, in this world or an ancestor.

## Later changes to tests of tokens and the fence

| test | change | why it is as strict |
| --- | --- | --- |
| `known_bug_1020_*`, and `a_node_that_is_cut_off_soon_tells_no_token_the_routes_or_redirects_it` | Both ask at once, where they waited 2 s for a check to lapse. The first is an ordinary test, and the second has lost "soon". | They allow no time. |
| the judge of `seeded/reverts.rs` | Routes get no 2 s of grace. | It is stricter. |
| `known_bug_1040_*` | It is an ordinary test, and stops asking after 10 s. | Its 20 requests were meant to span 10 s. Each refusal takes 5 s, in which the node tries again and again. It passed with all 20 too, in 110 s. |
| planted `routes-check-never-expires` | `redirect-by-an-earlier-check` takes its place. | It is the same bug in the new code. |
| planted `replacement-does-not-wait` | It quotes the moved code, and names the fence's simulation. | The test on real processes stays. |
