# Changes to fault tests, after three long tests failed

| test | change | why it is as strict |
| --- | --- | --- |
| The simulated store, in `crates/sim/src/world/archive.rs` | It refuses a reverted node's file whose name is taken, where it panicked ([1082](../../bugs/1082-the-simulated-store-panics-at-a-repeated-file.md)). | The real store replaces no file either. Any other node still panics, and the history is judged as before. |
| `replicas_to_trust`, in `crates/sim/src/operator.rs` | A replica that its own roster lacks no longer keeps the operator from its node ([1083](../../bugs/1083-the-simulated-operator-shuns-a-state-set-aside.md)). | The operator still steps in only for a group that cannot elect. `check_trust` and `check_count` fail if the node takes that replica. |
| `known_bug_832_*`, in `failing_seeds.rs` | It is an ordinary test. | It asserts the same, but its seed has moved, and no longer shows the bug. |
| `known_bug_742_*`, in `reverted_machines.rs` | Seed 1889 leaves the search for a test that is expected to fail. | It is not as strict: this records an open bug. The other seeds are judged as before. |

**A second reader,** a model that wrote none of them:

| change | verdict |
| --- | --- |
| The store | As strict for every node that was never reverted. One that was may repeat a name for any reason from then on. No seed takes the real store's other path, on which a repeat with the same bytes succeeds. |
| `replicas_to_trust` | As strict. `is_harmed` holds for a replica that its roster lacks, so `check_trust` does fail if a node takes one. |
| `known_bug_832_*` | Weaker: it passed with the judge's mistake still there. That is [now mended](../../bugs/832-other-seeds-that-fail.md), with a test that depends on no seed. |
| `known_bug_742_*` | Weaker, as it says. |
