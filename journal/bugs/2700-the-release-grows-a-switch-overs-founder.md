# 2700. The last release could grow a switch-over's founder, and leave no claim

**Found by** independent testing of [the fix of bug 2564](2564-a-switch-over-finishes-an-upgrade.md), which caused it. No release had it. **Fixed,** by undoing that.

**How it showed.** A switch-over founded its cluster in format 6, and the founder stopped before it had [claimed the founding](2540-two-boots-of-a-founders-image-both-serve.md). `0765af22` then ran that folder, and gave the shard its voters.
Later an old copy of the folder, under the new program, found no claim, and vouched for itself. The shard stopped for good. With a slow store, **a balance was spent twice.**

**Cause.** The archive said that the founding was unclaimed, which is evidence only if every program that can run the folder makes claims.

| option | verdict |
| --- | --- |
| A founder vouches for itself only in format 7. | Not built. An old copy can hear of format 7 from the others first. |
| **Every founding is in the newest format** | Chosen. `0765af22` refuses such a folder. |

**Test.** `known_bug_2564_*` fails CI if a switch-over keeps format 6 again. No test plays this story, which needs the last release's program.

**Cost.** Bug 2564 is open again.
