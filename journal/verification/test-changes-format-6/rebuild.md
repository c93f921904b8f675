# Changes to fault tests, with the rebuild

| test | change | why it is as strict |
| --- | --- | --- |
| `observe_victory`, in `crates/sim/src/world/invariants.rs` | Once a survivor has led a group alone, that group may have two winners of one term, if only one takes office. | No earlier run has such a group, and all others keep the old rule. The lost voters are a majority of their own roster, so nothing can stop their votes. |
| `known_bug_k1_*`, in `reverted_machines.rs` | It gives the command, and is an ordinary test. | It asserts the same. |
| `known_bug_783_*`, in `repairs.rs` | It is an ordinary test, and shares its beginning with a new one. | The steps and the assertion are the same. |
| `known_bug_17_*`, in `forks.rs` | It is an ordinary test, under 8 seeds where it had one. | It asserts the same. |
| `known_bug_5_*`, in `reverted_machines.rs` | Two ordinary tests replace it. | It asserted what [no system can do](../../../docs/concepts/fault-model.md). They assert that such copies are refused once the archive has a later file, and at once if the payment had a log mark. |
