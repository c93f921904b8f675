# Tests that changed with the fixes of 1450 to 1455

A second reader has read this table and the bugs' files, though not the checkers' code. Each change asks for more than before. What stays of 1452 is within promise 41, which speaks of a list that has `drawn`.

| test | change | why |
| --- | --- | --- |
| `known_bug_1452`, `1454`, `1455` | They make the requests once, and list the answers that they get. | They had the old answers written in, and the bugs were that those said too little. They now compare the whole answer, and every pocket. |
| the simulator's `reinstating` | It lists just what the caller was told. | It had filled in a refund's `credited`, which no caller could. That hid a bug. |
| `check::pockets`, `check::feed::pockets`, `outside-check/judge` | They ask for shares wherever a named pocket could have taken part, and for a capture's `excess`. | They had asked for no shares there. |
| `a_hold_is_captured_in_parts_until_nothing_is_left`, `partial_refunds_leave_the_pockets_as_a_smaller_payment_would_have` | They expect `main=N` in place of no shares. | The same. |
| `a_reinstated_payment_waits_for_the_pockets_that_it_was_told_of` | Shares that do not add up get `SharesMisfit`. | The old refusal blamed the column `paid`. |
