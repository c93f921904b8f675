# 830. Some seeds misdate an entry, or end a hold at the wrong time

**Found by** ten of [100,100 seeds](../verification/the-last-check.md#the-seeds). **It is open,** and no fix has been tried. It is probably several bugs.

| seeds | what happens | cause |
| --- | --- | --- |
| six, of `clocks`, `notices`, `orders` and `slow` | An entry is dated before its call, by about a second in `clocks` 9003478. | Not traced. |
| `witnessed-leaps` 9000917 | An overdue hold is captured. | Not traced. |
| `replicas` 9004330 | A hold of an hour is gone within 17 s. | By its trace, three machines of six were back from a power cut when all clocks and the store's stepped ahead. The first majority then trusted that date. Promise 25 does not excuse it, since those three ran. |
| two of `upgrade` | An amount held is not what the holds explain. | Such a seed has been bug 446. |

On real processes, one `up_to` capture in [the record](../verification/the-last-check.md#the-record) was cut by overdue holds. That has no test.

**Test.** The three `known_bug_830_*` replay seven of the seeds.
