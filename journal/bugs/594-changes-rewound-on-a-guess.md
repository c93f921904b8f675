# 594. `pennyrail changes` rewound on a guess

**Found by** independent testing of the fix of bug 590, on real processes.

**How it showed.** One run against a rehearsal took 1,000 live events out of the file, and a kill just then left the cursor beyond them. After a rotation in a backlog, 13 of 16 consumers exited with 0 and kept lost payments in the older file. An interrupted rewind left half a line in `FILE.withdrawn`.

**Cause.** The command took any restored ledger for a replacement, and one early event for proof that its file had all later ones. It can know neither.

**Fix.** It fails and changes nothing unless it is given `--rewind`, and then says to clean earlier files too. It first stores the rewound cursor, which both ledgers take. `FILE.withdrawn` is mended like the file itself.

**Test.** `after_a_restore_a_file_has_the_restored_ledgers_events_and_no_others`.

**Cost.** A consumer stops after a restore until its operator acts, as in `158f405f`.

**What is left.** A rehearsal's 410 still has a `rewind`, and only its text warns of that. A rewind to the beginning stores no cursor first, and is not asked for if the ledger takes the cursor.
