# 2251. The archive's cache filled a small node, which then refused service while idle

**Found by** independent testing of [the limit on a node's memory](../decisions/counting-bytes.md). No release refused, but `0765af22` went as far past `--memory`. **Fixed** for the cache.

**How it showed.** Two callers read statements for 20 s at nodes of 256 MiB. The leader grew from 165 to 320 MiB, and a minute later still refused freezes, holds, new accounts, lists and the feed.

**Cause.** The cache had 128 MiB whatever `--memory` was, and nothing empties it.

**Fix.** It has an eighth of `--memory`, up to that size.

**Cost.** A node with under 1 GiB fetches more from the archive.

**Freezes and pages.** A node that was pressed refused even first freezes, and all pages of lists and of the feed. It now takes freezes, and reads one page after each measure of its memory, which is 20 a second. Both stop at fifteen sixteenths of `--memory`.
A node that is full and has no room for records either now ends a handoff on its own machines, as a pressed one does.

**What is left.** A node that is pressed frees only history, so it can stay pressed for a minute, and opens no account meanwhile.

**Test.** `a_node_that_is_pressed_for_memory_takes_freezes_and_reads_a_page_after_each_measure`. The cache's size has none.
