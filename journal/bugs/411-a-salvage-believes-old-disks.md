# 411. A salvage believes old copies of lost disks

**Found by** independent testing of the operator's tools, on `158f405f`.

**How it showed.** With snapshots from before the latest backup, a rider had 100 of 530 and a key paid twice. With later ones a freeze and a hold were dropped, and no range was exposed. Each showed once, and passed its control.

**Cause.** By reading: unvouched disks pass for a majority. When that is demoted, the backup's shard is not offered in its place, and only a missing entry demotes it.

**Fix.** It is open. No fix has been tried.

**Test.** `old_disks.py` in [scripts/salvage](scripts/salvage), as `python3 SCRIPT BINARY [--control]`. CI has no test of it yet.
