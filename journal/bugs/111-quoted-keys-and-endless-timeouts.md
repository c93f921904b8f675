# 111. Two calls of the packages never ended in their outcome

**Found by** a tester of the clients and connectors, on real processes.

| how it showed | the cause | the fix | the test, in `crates/pennyrail/tests/clients/packages` |
| --- | --- | --- | --- |
| A payment whose key was in quotes settled, and both packages said "unknown" on every repeat (D31). | A node takes quotes, and names the key without them. The packages compared the two with the quotes. | They drop quotes too. | `a_key_has_its_outcome_however_it_is_written` has that form now |
| With `timeout=math.inf`, Python raised `OverflowError` about 30 s into an outage. | An attempt's time doubles in each round, until the socket refused it. | An attempt has a day at most. | `a_python_client_may_wait_for_ever` |

Both tests fail without their fixes, which cost nothing.

**What was tried to break it.** Another tester reran the first case. Both packages committed after an outage of 75 s, and seven forms of a key got their right outcomes.
