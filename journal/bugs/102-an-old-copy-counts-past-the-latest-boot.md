# 102. An old copy counted past its folder's latest boot, and was trusted

**Found by** the developer who traced [bug 100](100-trust-passes-over-a-mended-copy.md), with a script. It is a gap in the fix of [bug 17](17-old-folders-that-are-vouched-for.md). The last release trusts any copy.

**How it showed.** A node was put back on a copy from before a power cut. It booted twice, and each time reached only a replica that had slept since before that power cut. Then it met a fellow that lagged, and an operator trusted both.
The fellow remembered a boot that the copy lacked, so `trust` should have passed the copy over. It did not, and the two elected a leader that lacked a confirmed payment: the simulator reported `two leaders` and `replicas differ`.

**Cause.** Only a replica's latest boot was compared. The copy numbers a boot as soon as it hears from anybody in its roster, and the sleeper knew of nothing to tell it. So its boot 2 passed for the successor of the boot 1 that its fellow remembered.

**Fix.** A replica names all of its boots since an election last vouched for it. Either side sees a rival under any of those numbers. A fellow that sees one marks the latest number as contested, so it does not lose the proof by noting the later boot.

**Tests.** `disks/trust-refuses-a-copy-that-has-rebooted-in-its-old-roster`, in which the fellow speaks first, and `disks/trust-refuses-a-copy-that-names-its-latest-boot-first`, in which the copy does. Both fail without the fix.

**What was tried to break it.** A second reader saw both scripts fail without the fix, and then found a way round it. Fellows still kept and passed on only the latest boot. A laggard that had missed the sleeper's removal
believed the sleeper, heard of the copy's boot 2 from it alone, and forgot its own boot 1 for that. The copy was trusted, and the simulator reported `replicas differ`.
Fellows now keep and pass on all the boots that were named with the latest. The script is `disks/trust-refuses-a-copy-whose-boots-a-sleeper-passes-on`, which fails without that.

## The rule that replaced those fixes

**Found by** a tester of the first fix, on five real processes. Two were put back on copies from before a power cut. One booted twice beside the other, which passed on the second boot alone. The two that lagged forgot
the boot that they remembered for that one, `trust` took the copy, and a balance was spent twice. The second fix was made meanwhile, but a model test fails with it too: among five, a folder that lacks its elected boot passes for sound (run 413),
and among three, a folder that lacks nothing is accused (run 865).

**Cause.** All of these holes have one. A higher number displaced what was known, and an old copy can count as high as it likes. A copy that was found out also dropped its own earlier boots, and a mark of contest gave way to the next number.

**Fix.** What a replica hears only adds to what it knows. The boots are a set, and a message is merged into it, so neither the sender nor the order matters. A folder is old if it hears of a boot of its own that is not in its set.
A boot is dropped only for the same boot under a higher number, or for an *elected* boot with a number as high, and either exposes every folder that the dropped one would. The mark of contest and the unlogged number of the elected boot are gone.
A replica that is found to be old now always starts another run, since only a number that every voter knew may be called elected.

Taking no word on third parties from a sender that is behind was not chosen: a sender may be an old copy that nobody has found out yet.

**Tests.** `crates/node/src/consensus/tests/boots.rs` plays reboots, copies, deceived witnesses, meetings of two, late packets and elections on three and five replicas, beside a model that forgets nothing. A folder that hears, by any path, of an elected boot
that it lacks must be found out. One that lacks nothing must not be accused, and an election must leave a replica one boot of its own. The model has no changes of roster and no `trust`. The tester's case is the script `disks/trust-refuses-a-copy-whose-boot-another-copy-passes-on`.
That script, the model of five and `a_voter_that_is_found_to_be_old_after_its_vote_is_not_vouched_for_by_that_election` all fail with the first fix alone. No second reader has tried to break this rule.

**Cost.** In format 3 each boot has one more byte. An old copy that is found out in the middle of an election sits that one out, so the group may need another, or replaces it. Messages and the record of boots carry about 25 bytes more for each boot that a replica has named since its last unanimous election, which logs one more small record.
Its fellows keep those until it names another, so after two power cuts a leader's messages carry two boots for each of its followers, and not one.

**On real processes** a further tester reran the case of five replicas, and played 77 random rounds on three and five, 53 of them with old copies, among laggards, reboots and kills. `trust` took no old copy and refused no sound folder.
Those rounds did not aim at changes of roster, or at the last release.
