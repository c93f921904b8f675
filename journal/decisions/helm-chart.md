# The Helm chart

**The problem.** The guide described a StatefulSet in words, and a user had to find its traps alone.

| choice | lost | why |
| --- | --- | --- |
| One StatefulSet, spread over the zones | one for each zone, which works on older Kubernetes | Three sets restart at once, which takes all of a shard's replicas. The price is Kubernetes 1.35, where a pod can read its machine's zone. |
| `found=true`, given once | founding whenever the first pod is empty; `.Release.IsInstall` | An empty volume must never found a second cluster. Tools that only render a chart always seem to install it. |
| The host's `/dev/shm` for the witness | the pod's own | Every replaced pod would look like a power cut. |
| `OnDelete`, and a script that evicts | a rolling update; `OrderedReady`; a Job as a hook | A parallel set deletes a pod [while a zone is down](../bugs/2057-the-chart-restarts-a-second-pod.md). An ordered one never starts its second pod, since the first is not ready alone. A Job needs rights over pods, and an image with `kubectl`. |
| No probe that restarts a pod whose volume ends with it | | The hook would run, and its notice keeps the node empty. |

`deploy/rehearse.py` renders the chart, and runs six pods' commands, probes and hook as processes, with names and addresses of their own. It passes with both kinds of volume. A stand-in for `kubectl` plays the documented rules of evictions.

**Once, by hand,** Helm 4.2 and the script ran against the real API server and controllers of Kubernetes 1.34.3, with the chart's `kubeVersion` taken out. A loop played the kubelets, and no node ran.

| case | pods replaced |
| --- | --- |
| the old chart is upgraded while no pod is ready | 1, which is bug 2057 |
| the new chart and the script, likewise | 0, and all 6 once they were ready, one at a time |
| an image that does not start, and then the old one again | 1, and the script then replaced that one |
| `kubectl rollout restart` | 0, and 6 by the script |

That found what the stand-in had not: the server refused to change an existing set to `OnDelete`, since it had given that a default `rollingUpdate`. A null in the chart mends that for a client-side upgrade. A server-side one needs the changelog's `kubectl patch`.

**Not run:** the container file, since there was no engine; Kubernetes 1.35; and all that the scheduler and the kubelet do, such as the zone's label, `port-forward`, `exec` and the volumes' owners.
