# 2053. A versioned fence ends every lease, at stores that cap versions

**Fixed** in format 7. Found by independent testing of ordinary use, on `0765af22`. It breaks promise 42.

**How it showed.** With MinIO's limit at 40 versions, all payments stopped after 98 s. Some stores' limit is 10,000, which six nodes reach in 2.3 hours.

**Cause.** With a second place, each node overwrites `leases/shipping` every 5 s, and gets no lease unless that works. A standby overwrites its report each second.

**Fix.** Such a note is a *reel*: one write in 128, and any that fails, goes on to a fresh name. Readers and writers find the newest name by a listing, and then try the next, since a listing may lag. So it behaves as the one object did. The signs, the report and the trial write at the fence are reels. An order is not, since it is written only while a command runs.

| other option | verdict |
| --- | --- |
| Names from a clock | One wrong clock would hide every later sign. |
| One name for each node or sign | The standby would read a thousand, and dead nodes' signs would need sweeping. |
| A note with versions that names the current object | It can delete nothing, and each reader searches it in 30 requests after a year. |
| Each writer counts its writes | A name's versions would grow with the number of nodes. |

**Tests.** `no_object_at_the_fence_gains_versions_without_end_*`, which was the known bug's, and now has a store with a limit too. `a_standbys_report_outlasts_a_limit_on_versions_*`.

**Cost.** In a bucket, a listing and a read more for each write or read, so two round trips instead of one. Until `pennyrail upgrade` the names stay, for the sake of earlier standbys and commands.
