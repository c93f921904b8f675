# Tests that changed with the last fixes to the archive

| test | change | why |
| --- | --- | --- |
| `known_bug_1351_*`, `known_bug_1156_*` | Renamed, and no longer expected to fail. Their bodies are the same. | Fixed. |
| `known_bug_636_*` | It runs `ledger::salvage` on a minority's tail, with and without a file of the first buckets. It also demands every event from after the start. | It ran no salvage. It made by hand the state that the faulty one left, so no fix to the salvage could reach it. |
