# 1762. With scribes, a rebuild called a late survivor an old copy

**Found by** independent testing on real processes. No release had it, and the refusal itself was right.

**Cause.** A shard that goes on with its scribes leaves no log mark. So the archive's other marks were the first to show that the survivor was behind, and without scribes only an old copy gets that far. The guide then led to a restore.

**Fix.** With scribes, that refusal says that it was late, which is true of an old copy too. It has no test in the project.
