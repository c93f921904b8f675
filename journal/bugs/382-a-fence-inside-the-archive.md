# 382. A fence at `ARCHIVE/fence` blocked every restore

**Found by** independent testing of ordinary use.

**How it showed.** The folder took the name of the object by which a restore names the successor.

**Cause.** Any place was accepted for a fence.

**Fix.** `crates/archive/src/vacancy.rs` refuses a place that lies inside an archive, or holds other files. `--move-to` also refuses a relative folder that does not exist, which is what a bucket looks like without its `s3://`. A restore that meets such a folder from before says how to move it.

**Test.** `a_fence_is_not_moved_into_an_archive_or_among_other_files`.

**Cost.** A script that puts a new fence inside its archive must name another place.
