# 135. A load did not recover what an interrupted one of the last release had left

**Found by** a tester of the operator's tools, on real processes. The fix below and its three tests were deleted with [the end of formats 1 and 2](../decisions/old-formats.md).
The [upgrade guide](../../docs/guides/upgrade.md#from-an-earlier-format) has the operator finish such a load with the program that began it.

**How it showed.** A load of the last release with `--first 1000` was interrupted, and the same command was run with this release. It succeeded, and the reserve had paid over 500,000 for a load of 300,000.
Nobody was paid twice, and the audit added up. The rest lay in accounts that nobody knew of, though the command's reference says that a repeat recovers it.

**Cause.** The last release's distributors depend on a load's first account. Since [bug 7](07-load-funds-twice.md) every load uses those of account 1, and looked at no others.

**Fix.** Before it draws, a load gives back to the reserve what the last release's distributors for its own first account hold. [Nothing guards those](93-a-load-is-robbed.md), so it tries each once, under a new key, and passes over any that refuses.

**Test.** `a_load_recovers_what_one_of_the_last_release_left_with_other_distributors`, in `crates/client/tests/scripted_node.rs`, fails without the fix. In the first case the reserve now pays exactly 300,000.

**Cost.** 64 more reads for a load. One of the last release that runs at the same time from the same account loses its money, and fails; such loads [must not overlap](98-a-load-beside-the-last-releases.md) anyway.
The last release's program still cannot recover what this one has left. The next load of this release in that currency does.
Nor does one load wait for a credit that is still on its way to those accounts, since it has no receipt for it. The next from the same account recovers that too. That was `known_bug_135_a_load_recovers_what_was_still_on_its_way_to_the_last_releases_distributor`.

**What was tried to break it.** Another tester killed 24 loads of the last release and repeated each at once, and the reserve paid exactly its sum each time. But **the first fix caused a bug**: a token with `open` and `pay` could put money in one of those accounts,
and so fail every load whose token lacked `pay`, or use up its keys until the load's search for a free one overflowed. No refusal now stops a load, and it searches no keys there.
`a_load_goes_on_though_it_may_not_pay_from_a_distributor_of_the_last_release` fails on the first fix, and the tester's case now passes.
A third tester found that the new key was dated by the caller's clock, so that one which was ahead stopped the load. It is now dated as a load's other keys are, which the first test above checks.
A load whose token lacks `pay`, as the last release's could not, leaves that money where it is.
