# Remaking a lost fork

## The problem

A file that holds a fork is the only way to the files below it. Giving one up hid 78 of 174 events, and left 66 of 84 keys undecided (bug 1156). It also hid those files from the salvage's own look-ups, from the replay of `--without-backup`, and from the check of later backups.

## The options

Only the chosen one was built.

| option | verdict |
| --- | --- |
| Write each fork twice | It does nothing for the files that exist, and fails when both are lost. |
| Copy the hidden rows into one new file | A high fork covers terabytes. |
| Remake the fork from the rows of the listed files | **Chosen.** It is kept in a file of history with no rows, so it has that format's checksums and cache, and restores inherit it. |
| For a fork of forks, find the intact forks below it | It would read less, and keep less. But it needs the rows too if one of those is lost, so it is a second design beside the first. |

## What makes it safe

- **A second lost file** may have been named only in the lost fork. Calling its keys unused would pay them twice. So a remade fork is whole only if its distinct rows number just what the link's positions say, and its neighbours share no millisecond with it. Otherwise it links to the lost file too, once for keys and once for times.
- **An ancestor's later files** hold payments that a restore has lost. So the walk changes archive where it meets a link of `origin-links`, and takes only that archive's files within the fork's times.
- **Repeated files** are left out of a whole fork, and are harmless in any other.

At first the salvage's search for missing files did not go through remade forks. An inherited link below one led to a lost file that was not given up, so its look-ups got 503 for good. The test passed, slowly, until it asked for the undecided answer.

## What is left

- A fork that is not proved whole leaves the unused keys of its dates undecided, and fails a statement that seeks by period into it. Its intact keys and events are all found. A fork across a restore is never proved.
- An ancestor's files of era 0, and the ancestors of an archive that has no `origin-links`, were at first not searched. [Bug 1156](../bugs/1156-a-given-up-fork-hides-files.md#the-rest) says how they are now.
- A remade fork is flat. One of level 4 has 4,096 links for each bucket, and the salvage reads all their files. It was run only up to level 2.
- A salvage that has remade a fork makes its ledger twice.
