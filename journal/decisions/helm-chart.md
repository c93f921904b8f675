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

**Not run:** the container file, since there was no engine; and everything that Kubernetes itself does, such as validating the manifests, scheduling, the zone's label, and the volumes' owners.
