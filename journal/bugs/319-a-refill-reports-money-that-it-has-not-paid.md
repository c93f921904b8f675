# 319. After a salvage, a refill reports money that it has not paid

**Found by** independent testing of the operator's tools.

**How it showed.** The logbook's shard was lost in format 3. After the salvage a refill said that it had drawn 1,000, and the cashier held 1.

**Cause.** The replay brought back the logbook's notes, but not its version. So a run got an old run's number, date and keys, and took replays for its own payments.
Later formats could do the same from a backup of format 3, or with a file missing, since a freeze was replayed only onto the version just before it.

**Fix.** A run passes over every number that has a note already, and shuts those runs out. That also mends ledgers which have been salvaged before.
The replay takes any freeze or thaw with a later version, which also keeps a card's archived freeze after such a gap.

**What lost.** Not counting a replay as paid: a run's own retry is a replay too, and the cashier would still be dry.

**Cost.** Two look-ups for each refill.

**The tests** are `a_refill_pays_what_it_reports_though_the_logbook_is_back_at_an_old_version`, from each of four versions, and `an_archived_freeze_is_replayed_though_the_change_before_it_was_not_recorded`.
The first case cannot be run again on processes, since no cluster serves in format 3.
`refill.py` in `scripts/salvage` runs it from `158f405f` in format 4, with `resume` added, and does not show the bug.
Nor does `158f405f` itself in that format, so only the tests show the fix.
