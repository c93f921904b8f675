# 1153. After a salvage had given up a file, no later backup passed its check

**Found by** independent testing.

**How it showed.** The daily `backups check` failed for ever, and each later restore needed `--skip-history-check`, which would have hidden a second loss.

**Cause.** The check of a backup's history did not read `given-up`.

**Fix.** It passes over a lost file that is named there, as a search does.

**The test** is `a_later_backup_is_sound_without_the_files_*`.
