# 1320. With the log shipped, a seal on starved machines is late more often

**Found by** the seal's test at a factor of 1,000, which began to fail when shipping became the default. The test was then given `cut_interval = None`.

**How it shows.** The range is still sealed after 2 s. By [the author's count](../verification/test-changes-format-6/ship.md), 7 seeds of 15 pass without shipping, and 5 with it. So few seeds do not show that shipping is the cause.

**Open.** It is a case of [bug 43](43-a-flood-outlasts-a-seal.md), at a factor that was thought to pass. `known_bug_1320_*` is the old test, with the default settings, under each of 15 seeds.
