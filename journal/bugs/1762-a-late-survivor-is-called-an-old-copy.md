# 1762. With scribes, a rebuild called a late survivor an old copy

**Found by** independent testing on real processes. No release had it, and the refusal itself was right.

**Cause.** A shard that goes on with its scribes leaves no log mark. So the archive's other marks were the first to show that the survivor was behind, and without scribes only an old copy gets that far. The guide then led to a restore.

**Fix.** With scribes, that refusal says that it was late, which is true of an old copy too.

**Test.** `a_survivor_that_is_behind_the_archive_is_called_late_and_no_old_copy`, with a planted bug.
