# 2251. The archive's cache filled a small node, which then refused service while idle

**Found by** independent testing of [the limit on a node's memory](../decisions/counting-bytes.md). No release refused, but `0765af22` went as far past `--memory`. **Fixed** for the cache.

**How it showed.** Two callers read statements for 20 s at nodes of 256 MiB. The leader grew from 165 to 320 MiB, and a minute later still refused freezes, holds, new accounts, lists and the feed.

**Cause.** The cache had 128 MiB whatever `--memory` was, and nothing empties it.

**Fix.** It has an eighth of `--memory`, up to that size.

**Cost.** A node with under 1 GiB fetches more from the archive.

**What is left.** A node that is pressed frees nothing, and refuses even first freezes. After a load beyond its size, one did so for over 20 s.

**Test.** The project has none.
