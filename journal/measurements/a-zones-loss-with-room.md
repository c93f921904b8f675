# A zone's loss, with room to spare

**The questions.** One machine cannot answer them, since its nodes and callers take each other's cores, and share one clock.

1. Does [bug 1871](../bugs/1871-full-machines-stall-without-a-zone.md) survive the fixes of 2030 and 2037, if the survivors keep a third of their CPU?
2. Do the callers' clocks drift far enough to explain [the 15 reports of a wrong order](128-machines-again.md#an-alarm-from-the-clocks), and is anything reported once they are measured?

The bug was seen among 128 machines. We begin with 48, which is past the sizes at which nodes forward (12) and sample clocks (31). `0765af22` is the control: if it does not show the bug there, the cluster is too small.
