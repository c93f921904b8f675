# 2059. Five lesser faults of the chart

**Found by** independent testing of ordinary use, on `0765af22`. **Fixed.**

| how it showed | cause | fix |
| --- | --- | --- |
| Three pods without volumes destroyed a voter's disk. | A replica moves only within its zone. | The chart refuses under six. |
| `kubectl port-forward` was refused. | Nodes listened only on the pod's address. | They listen on all. |
| `found: "false"` was true, 9000000 became `9e+06`, and a misspelt key was passed over. | No schema. | A schema. |
| A pod that was scaled up again was never ready. | It was still drained. | The values say to run `pennyrail remove`. |
| After an install with the default, `found=true` founded nothing. | `init` refuses a folder in which a node has waited. | `found` has no default. |

**The last row's rest.** `init` now reads a used folder's log, and clears the folder if that is whole, names no cluster, and nothing has been set aside. It then holds no more than an empty one. The test is `a_folder_in_which_a_node_has_only_waited_*`. To found in a folder beside the used one was rejected: with a mistyped archive, a live first pod would then found a second cluster.

**Tests.** Those of `crates/pennyrail/tests/clients/chart.rs`. [The decision](../decisions/helm-chart.md) says what has not been run.

**Cost.** A kernel without IPv6 needs `listen=0.0.0.0`.
