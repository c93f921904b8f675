# 1030. An overwritten tail displaces the answer that a caller was told

**Found by** asking what could still keep a listed request from [being reinstated](../decisions/reinstating.md).

**How it showed.** A leader logged a fare and was cut off. Its successor took a top-up, and then paid the fare's retry. The old leader was the only survivor, and its tail rejected the fare. That outcome was final, so no list could bring the payment back.

**Cause.** A minority's tail was used unless other evidence refuted it, on the argument that it is like a retry in the window. But such a retry is judged again.

**Fix.** A commit without the survivor needs the archive. So if the group's newest log mark covers an entry of a later term than the survivor's last, or is ruined, the tail is not used.

**What lost.** To drop every minority's tail would lose a follower's last confirmed payments in every salvage. To drop only its rejections would leave a wrong `up_to` amount.

**Cost.** A tail that the later leader had kept is dropped too. It lies in the window. If the marks themselves are gone, only the older refutations apply.

**The tests** are `a_deposed_leaders_rejection_does_not_displace_*`, and a check in every simulated salvage that no answered key has another outcome. Without the fix, `salvage` seeds 1037 and 1380 failed that check.
The first three drafts of the test passed without the fix, since a leader that steps down retracts its own entries. It must crash first.
