# 102. An old copy counted past its folder's latest boot, and was trusted

**Found by** the developer who traced [bug 100](100-trust-passes-over-a-mended-copy.md), with a script. It is a gap in the fix of [bug 17](17-old-folders-that-are-vouched-for.md). The last release trusts any copy.

**How it showed.** A node was put back on a copy from before a power cut. It booted twice, and each time reached only a replica that had slept since before that power cut. Then it met a fellow that lagged, and an operator trusted both.
The fellow remembered a boot that the copy lacked, so `trust` should have passed the copy over. It did not, and the two elected a leader that lacked a confirmed payment: the simulator reported `two leaders` and `replicas differ`.

**Cause.** Only a replica's latest boot was compared. The copy numbers a boot as soon as it hears from anybody in its roster, and the sleeper knew of nothing to tell it. So its boot 2 passed for the successor of the boot 1 that its fellow remembered.

**Fix.** A replica names all of its boots since an election last vouched for it. Either side sees a rival under any of those numbers. A fellow that sees one marks the latest number as contested, so it does not lose the proof by noting the later boot.

**Tests.** `disks/trust-refuses-a-copy-that-has-rebooted-in-its-old-roster`, in which the fellow speaks first, and `disks/trust-refuses-a-copy-that-names-its-latest-boot-first`, in which the copy does. Both fail without the fix.

**Cost.** No layout changes. A replica's messages and its record of boots carry about 25 bytes more for each boot that it has named since its last unanimous election, which logs one more small record.
