# 61. On a store without conditional writes, one cluster could take another's archive

**Found by** a developer who searched for more bugs.

**How it showed.** Against a server that speaks S3 and ignores `If-None-Match`, a second cluster's claim of a live archive succeeded, and the live cluster was then refused there.
A restore or a rehearsal makes that claim if its `PENNYRAIL_ARCHIVE` has not been changed. No document said that the store must honour the header.

**Cause.** Every promise that an object is never replaced rested on that header, and nothing checked it. Two history files that drew one name would have replaced each other too.

**Fix.** A claim reads the owner first, and writes nothing if there is one. On a bucket it then writes one probe twice, and founding is refused by name if the second write succeeds.

**Tests.** The two in `crates/archive/tests/stores/unconditional.rs`, against a small server of that kind. Both fail without the fix.

**Cost.** Founding and restoring take four more requests, and are refused on such a store. A cluster that an earlier release founded there is not stopped: move its archive to a store that has conditional writes.

**What was tried to break it.** A second reader looked for a false refusal, and ran nothing. A write that is repeated after a lost answer is judged by the object's contents, so a sound store passes. The probe stays under `history/probes/`, with those that nodes leave.

The real program was then run against `moto`, behind a proxy that dropped the header, or that spoiled three requests in ten, or both. None of 11 foundings succeeded without the header, none of 11 was falsely refused for it, and a claimed archive was not taken.
