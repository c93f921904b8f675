# 740. Two winners overtook each other's log marks for ever

**Found by** independent testing of the log marks, with `scripts/stand-ins/overtake.py`. `158f405f` served.

**How it showed.** One node of three was down, and the store took 0.6 s for a write. The leader was restarted during a payment, and nothing was confirmed for 180 s, while 148 marks were stored.

**Cause.** A candidate read ahead while its predecessor's mark was on its way, and so found its number taken. It counted that as a failure of the archive, and gave way 0.5 s later, with its own next mark on its way.

**Fix.** A taken number is an answer, and the leader reads again at once. It is a failure only if the same number is refused again, as when a node's listings are stale.

**Test.** `a_winner_whose_number_was_taken_by_its_predecessor_*` failed without it. The script confirmed 23 to 25 payments in three runs, and none in two runs without the fix.

**Cost.** None.
