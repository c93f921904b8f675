# 2441. An old refund read every file since its payment

**Found by** independent testing of the wallet's operations, on `0765af22`. **Fixed.**

**How it showed.** A merchant refunded old payments all the time. With cold nodes, 700 files and a store of 25 ms, one refund took 7.5 s.

**Cause.** A refund's mark has its payment's date. So the dates of each of that merchant's links reach far back, and rule out no file.

**Fix.** A *summary* under `index/late/` lists one account's late ids under a fork of 64 files or more. A node makes it in the background once a look-up has had to go through that fork, out of the summaries below it.
So a look-up reads up to seven for each level of the catalogue, and about 130 of the newest files at most.

| what lost, on paper | why |
| --- | --- |
| Ask the index of searches which files have a key of that second. | That index is complete only by listings and witnesses, and has had two holes. A hole would pay a refund twice. A summary is found by its name, and true for ever. |
| Write the list with each fork. | The shard would have to remember days of marks, and it needs a new format. |

**Cost.** One small object for each 64 files of such a merchant, which nothing deletes. Each fork that has no summary costs one more request.

**What is left.** The first look-up after the upgrade, or after `index/` is deleted, still reads every file. A summary holds a million ids, so beyond that many refunds there is one more read for each million or so.

**Test.** `a_summary_rules_out_a_whole_fork_in_one_request_*`. The simulator has no summaries. `known_bug_2441_*` counts the files of the first look-up.
