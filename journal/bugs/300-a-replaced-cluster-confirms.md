# 300. A replaced cluster confirmed payments with rules, closings and revocations

**Found by** independent testing of the engine and of the feed, and a review of the code.

**How it showed.** Old nodes woke after their lease had ended, and answered `settled` for money that the replacement had spent.

**Cause.** A node without a lease withheld a list of 11 answers, and format 4 added others. A token's answer passed the list by, and so did the last answers of a halted or fenced node.

**Fix.** `node::gate` gives the node one state, and places every operation and answer with no catch-all. All effects pass it at the end of a turn.

**Test.** `only_a_serving_node_lets_out_a_confirmation_by_any_way`. It tries four answers in every state, and not yet every operation. None of the three first cases shows the bug. The feed's, unchanged, shows it in 4 of 4 attempts on `158f405f`, and in none on `e97f8844`: three got 503 `outcome_unknown`, and one lost its connection during the pause, which was not traced. Its control passes. An earlier run crashed in its set-up, as it does when `minio` is not on the path.

**Cost.** Orders, splits and merges that an operator asks for, and changes of tokens, are not confirmed without a lease. That includes the wait of a restored cluster. A revocation takes effect all the same.

**What was tried.** `Done` and `Conflict` serve both money and recovery. A flag in each caller was weighed. It is safer to withhold both, and let `trust` and a salvage opt out. The new tests were not run without the fix, and no independent test has attacked it yet.
