# 157. A mark of format 3 could follow one of format 4

**Found** in [the new layout of marks](../decisions/marks-layout.md), before any release had it.

**Cause.** A leader chose a mark's format after the commit. If the order to upgrade reached it in between, and it was then cut off, its followers stayed in format 3, and could go back to release 0.1.0.
That release stores only flat marks, which are not read once the keys have a mark of format 4. Old copies that were behind only those marks would have passed the comparison.

**Fix.** The format is chosen when the mark is proposed. The entry then travels only in packets of that format, so every replica that holds it has logged the format, and every later leader holds it.

**Test.** `a_mark_is_of_format_4_only_if_every_later_leader_knows_of_the_upgrade`. The simulated archive checks the order of the formats in every seed.
