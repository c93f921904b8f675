# Changes to tests: the long sweeps of seeds

No limit or workload has changed. Seeds 1049 and 1059 of `disaster` have moved from the sweep of pockets and fares to [an expected failure](../../bugs/1334-no-cut-is-whole-with-no-fault.md). They have since gone back, with that bug's fix.

| test | change | why it is as strict |
| --- | --- | --- |
| The simulator's operator, in `settle` | It runs `trust --lost` for a winner that awaits its crew, once a rebuild from each voter that is left has been refused as late or out. All of those must be unharmed. | It is [the documented way out](../../bugs/1330-neither-replica-can-rebuild.md). It follows only a rebuild, which the operator begins only if a fault has taken a voter for good. Every judge of losses still applies. |

Three sweeps failed at `7854e632`, and passed once other changes had landed. So they were run again at that commit.

| sweep | seeds | cause |
| --- | --- | --- |
| `notices` | 160 | [A bug](../../bugs/1333-a-winner-gives-way-to-a-learner.md) that the new draws had only hidden. |
| `unarchived-salvage`, and `salvage` | 16 and 40; 222, in a run that was stopped early | A rebuilt hold had a later date than its caller was told. That is the symptom which `3552530c` has since fixed. |

**A second reader,** a model that wrote none of this, found the operator's new step a little looser, for a good reason. No judge of losses is eased, and the step gives up only disks that are gone.
But a rebuild that is refused wrongly used to end a seed as stuck, and now `trust --lost` gets past it. `shards_are_rebuilt_*` still wants half of its runs to rebuild, so only a rare wrong refusal can hide. The same goes for a living scribe that does not answer.
