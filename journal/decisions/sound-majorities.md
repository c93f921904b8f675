# When a sound majority needs no operator

**The problem.** Two sound disks of three waited for `trust` or `rebuild` in five ways: bugs [1010](../bugs/1010-a-power-cut-and-a-lost-disk-need-trust.md), [834](../bugs/834-trust-after-a-power-cut-with-an-old-disk.md), [615](../bugs/615-status-hides-an-old-copy-that-wins.md),
[1330](../bugs/1330-neither-replica-can-rebuild.md) and [1733](../bugs/1733-a-shard-waits-for-a-crew-that-trust-cannot-name.md). A power cut that takes one machine is an ordinary fault. Each rule below was put in `crates/model` first, which now has an overruled leader's commits.

## After a power cut

A rebooted voter is no worse than one that is restored with its memory, and marks bear that. What is left is an overruled leader, whose commits leave no mark.
These verdicts are from before [an overruling was narrowed](overruling.md), and the model no longer has the first three rules.

| rule | verdict |
| --- | --- |
| Any two rebooted voters elect beside the archive | **Refuted** by the model, in a history of 12 steps. It is that of `disks/late-mount-hides-an-overruled-payment`. |
| The same beside two scribes, with an overruled leader that needs two | **Refuted.** The one scribe that both share may be harmed. So a zone that never returns still needs `trust`. |
| The same beside all three, with overrulings as they were | **Refuted.** The pair may have been cut off from every scribe. |
| **All three scribes and the archive, and an overruled leader needs two scribes** | **Built.** It held in 20,000 histories of each of three worlds, one of which replaces voters and scribes. `power_cuts::no_exemption_*` searches the code likewise. |
| Do without a voter whose node shows the same disk with neither the replica nor its tombstone | The model found nothing against it, with three or five voters. **Built** as `ee269fd6`, and **taken out.** A roster that was left behind looks the same, and three `left-behind-*` scripts then had two winners of one term. They discard the marks, which is beyond the fault model, but no other defence was left. |
| An overruling must be recorded at the fence | On paper. By default the fence is in the archive, so the command would be refused just when it is needed. With a fence apart it could work, but the same scripts would refute it, since an empty folder is one more thing that a roster which was left behind sees. |

The scribes do not have that weakness: a roster that leaves a sleeper behind leaves a tip on two of them, or has their posts deleted.

**The choices in it.** The candidate alone decides, so no message is new. It waits the 10 s after which a silent replica is replaced, so a run in which every machine returns by then is unchanged. It reads the pages before it campaigns,
since a winner that its scribes refuse would delay the absent voter's return, and would hide the advice to trust. All three scribes answer for any crew, as in any election by them. It waits for format 7, since a leader of the version before is overruled without them.

**The price.** A shard that has lost a replica, two scribes and the archive needs `trust --lost` beside `trust --without-archive`. A machine that boots over 10 s after the others has its replicas replaced, where the shard used to wait for it.
And if two of the three folders are old copies from the last seconds, while the third is away, they now serve as [case 1](../../docs/concepts/fault-model.md#1-most-of-a-shard-goes-back-in-time) says, where they used to wait.

## Two outages in turn

n3 is out, n1 and n2 commit as a crew, n1 fails, and n3 returns. Or n2 was also restored with its memory. n2 and n3 hold the same in both, unless each commit of the crew has left a trace elsewhere.

| rule | verdict |
| --- | --- |
| The crew commits with the two scribes that are left, and two scribes then endorse a winner | **Refuted.** If n1 fails with its zone, the one scribe that knows is in n2's, and may have been restored with it. |
| Keep the scribes while the zone is out, so that all three can elect once it is back | It is safe, and is today's rule for the first second. But for the whole outage any of four machines would stop the shard, and not two, and each commit would take a second round. That trades a rare stop for a commoner one. |
| A member whose node shows its disk without the replica is the harmed one, so the other meets the crew | **Refuted.** A later term closes the crew with no mark, and replaces that member. Its node then rightly lacks the replica, while the crew is still on record. 300,000 walks missed that history of about 50 steps, so a test tells it. |
| A mark for each commit, as in format 5 | It ends the stop, and makes the median payment take 150 ms while a replica is out. [Crews](crews.md) were built to end that. |

So these two stay open.

## A power cut without the archive

With the fence in the archive, [bug 52](../bugs/52-a-power-cut-needs-the-archive.md) has no fix: a node has no lease after a power cut, and the latest folders look like old copies. With a fence apart, each level and each log mark would have to reach both stores before it counts.
A failover would then need both, so the fence's outage would stop shards that it does not stop today. Levels alone would do for a unanimous election, but for the rebuilds and bare majorities of the last seconds. That was not built.

## A reboot while founding

[Bug 2421](../bugs/2421-a-reboot-while-founding-needs-trust.md) has that.
