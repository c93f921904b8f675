# 1820. After a failed split, one full disk stops a shard from ever splitting

**Found by** the aftermath of `finding` 60000057, and probably of five more seeds in [a sweep of 17,800](../verification/seeds-of-format-6.md). `7e23de0a` has the same code. **Fixed.**

**How it showed.** One node of six was short of disk, and the other five were sound. Every split was refused for 30 s, since "a node that would take part is short of disk".

**Cause.** A split had been aborted earlier, so its nodes were suspects. A suspect was ranked as if it were short of disk, and so tied with the node that truly was. That one had less work, and won.
The split was then refused by that node's own word. Suspects are drawn afresh only after a split that fails, and this one never began. So it lasted until the leader changed.

**Fix.** Suspicion has a rank of its own, just ahead of a full disk. That also deletes the step that falsified the nodes' answers, and the one that put them right again.

**Not chosen.** To choose again without suspects after a refusal would have been a second path, and could pick the one bad suspect each time.

**Tests.** `a_suspect_is_chosen_last_but_before_a_node_that_is_short_of_disk`, with a planted bug. Its first form passed with that bug too, since a whole copyset won for another reason. Two of the seeds were played again, and passed.
