# Changes to tests: failover over long round trips

| test | change | what is still checked |
| --- | --- | --- |
| `a_leader_is_replaced_within_a_second_over_round_trips_of_100_ms` | It is now `known_bug_1360_*`, with the same body, and is expected to fail. | A new test holds the 99 seeds other than 81 to the same second. Seed 81 has no limit while [the bug](../../bugs/1360-a-failover-is-just-late-at-100-ms.md) is open. |

**A second reader,** a model that did not write it, found this change weaker, and since undone: all hundred seeds [are an ordinary test again](last-failures.md), with the same second.
The expected failure that searches 900 more stopped at its first late seed, so it allowed a failover of any length. It [now has a ceiling](ceilings.md).
