# 301. Two restores of one backup left two live ledgers

**Found by** independent testing of the operator's tools.

**How it showed.** A backup was restored from a copy with `--destroyed` while the original was away, and then from the original. Both clusters spent one balance.

**Cause.** `--destroyed` speaks only of nodes, yet it waived the fence, which is all that rival restores share.

**Fix.** A restore that cannot close the fence is refused. `--without-fence` declares that the fence is gone for good, and that no other restore was made. Having the new cluster close the old fence later lost on paper, since a rival can get there first.

**Test.** `restores_from_a_copy_and_from_an_original_that_was_away_leave_one_ledger`. The first script gives no verdict, since it demands that the first restore succeed, and the fix refuses that one. With that refusal allowed (`scripts/fence/two_restores_leave_two_live_ledgers.py`), the second restore succeeds, and only its cluster pays. Its form for format 3 has not been run again. The test has not been run without the fix.

**Cost.** A ledger whose fence is away waits for it. A false `--without-fence` cannot be seen.
