# 2240 and 2242. Two faults of the list of lost requests

**Found by** independent testing of the fix of bug 2011.

**2240.** Beside a cluster that still served, the list had later payments, and lacked some before those. It listed the files of history, read them slowly, and then replayed the shipped log, whose shards had meanwhile forgotten records that were in later files. It now replays the log first. The finder's script shows it; the repository has no test of that order. No release had it.

**2242.** An account was frozen and thawed after the backup, and frozen anew in the restored ledger. That freeze took version 1, as the lost one had. The list's freeze was refused, but its thaw, which follows version 1, was taken.

The page had said to pass over a refused row. It now says to send no more rows of that kind for the account, and a promotion's list is made from a roll to the promoted cut, so that no old row is refused.

**Open** for a program that goes on after a refusal. The cause is that a restored ledger uses versions again. Two cures in the list were weighed. Only each account's last change, against the backup's version, is safe here, but leaves the version low, so a late duplicate of a lost thaw would be taken. Rows in reverse order would break programs that do not send `if_version`.
