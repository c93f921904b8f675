# 674. No backup succeeded on a store that takes 10 s for a request

**Found by** the outside check's scene `slow_s3`.

**How it showed.** Every part timed out, and the backup failed.

**Cause.** A part had 30 s for two requests. Confirming each write, for [127](127-a-gateways-page-passes-for-the-store.md), made them three.

**Fix.** It has 45 s. With that alone the scene's backup succeeded, but took over 150 s. So only a copy's first part checks whose archive it is, and the manifest does so beside its listing.

**Test.** `a_backup_succeeds_though_the_requests_for_one_part_take_over_30_seconds`, which fails without the fix.

**Cost.** A part that hangs is tried again 15 s later. A bucket that is fenced during a backup takes its remaining parts, but no manifest.
