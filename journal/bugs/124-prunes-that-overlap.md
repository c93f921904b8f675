# 124. Of two prunes that overlapped on a folder, one failed

**Found by** a tester of the fix of bug 101, on real processes. The last release does it too.

**How it showed.** In 7 rounds of 30, one of two prunes stopped with "the archive cannot be reached", though the archive was sound (G13). No backup that should have been kept was lost.

**Cause.** Each lists a backup's objects and then deletes them, and a folder took a file that had gone already for a failure. A bucket does not.

**Fix.** Nor does a folder now: `crates/archive/src/folder.rs`. An unmounted folder is still an error, since each request first reads whose archive it is.

**Test.** `a_file_that_another_has_deleted_is_deleted_without_an_error`, in the same file, fails without the fix. The tester's case now passes 30 rounds of 30.

**Cost.** None. Both prunes may print that they deleted the same backup.

**What was tried to break it.** Another tester ran 585 overlapping prunes beside 226 backups. None failed, and every backup that was kept was sound.
