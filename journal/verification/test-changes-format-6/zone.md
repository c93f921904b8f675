# Tests that changed with the runs of faults at full size

| test | change | why it is as strict |
| --- | --- | --- |
| `packages::routing::a_node_that_was_only_late_keeps_its_connection` | It is one test for each language, and Go is among them. | Its steps and its assertion are unchanged. |

**A second reader,** a model that wrote none of them, found it as strict. Each language now has a cluster of its own.
