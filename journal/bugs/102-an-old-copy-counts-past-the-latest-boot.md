# 102. An old copy counted past its folder's latest boot, and was trusted

**Found by** the developer who traced [bug 100](100-trust-passes-over-a-mended-copy.md), with a script. It is a gap in the fix of [bug 17](17-old-folders-that-are-vouched-for.md). The last release trusts any copy.

**How it showed.** A node was put back on a copy from before a power cut. It booted twice, and each time reached only a replica that had slept since before that power cut. Then it met a fellow that lagged, and an operator trusted both.
The fellow remembered a boot that the copy lacked, so `trust` should have passed the copy over. It did not, and the two elected a leader that lacked a confirmed payment: the simulator reported `two leaders` and `replicas differ`.

**Cause.** Only a replica's latest boot was compared. The copy numbers a boot as soon as it hears from anybody in its roster, and the sleeper knew of nothing to tell it. So its boot 2 passed for the successor of the boot 1 that its fellow remembered.

**Fix.** A replica names all of its boots since an election last vouched for it. Either side sees a rival under any of those numbers. A fellow that sees one marks the latest number as contested, so it does not lose the proof by noting the later boot.

**Tests.** `disks/trust-refuses-a-copy-that-has-rebooted-in-its-old-roster`, in which the fellow speaks first, and `disks/trust-refuses-a-copy-that-names-its-latest-boot-first`, in which the copy does. Both fail without the fix.

**What was tried to break it.** A second reader saw both scripts fail without the fix, and then found a way round it. Fellows still kept and passed on only the latest boot. A laggard that had missed the sleeper's removal
believed the sleeper, heard of the copy's boot 2 from it alone, and forgot its own boot 1 for that. The copy was trusted, and the simulator reported `replicas differ`.
Fellows now keep and pass on all the boots that were named with the latest. The script is `disks/trust-refuses-a-copy-whose-boots-a-sleeper-passes-on`, which fails without that. No third reader has tried to break it.

**Cost.** No layout changes. Messages and the record of boots carry about 25 bytes more for each boot that a replica has named since its last unanimous election, which logs one more small record.
Its fellows keep those until it names another, so after two power cuts a leader's messages carry two boots for each of its followers, and not one.
