# The kernel counts a pause

**The problem.** A pause of all nodes made holds late by its whole length ([bug 2080](../bugs/2080-a-pause-of-all-nodes-makes-holds-late.md)). A pause and a leap differ in no clock. They differ in whether anything happened meanwhile.

| option | verdict |
| --- | --- |
| Count the pause once the store's clock bears it out. | A leap that the store shares then shortens holds, though the nodes have watched it. That was bug 464. |
| Count it after SIGCONT. | [Built before, and broken](gaps-and-uptime.md#a-signal-does-not-measure-a-stop) by a leap within the stop. |
| A second process counts. | A frozen cgroup or a signal to the group stops it too. |
| A timer's count of overruns. | The kernel works that out from its clock, so a leap gives the same. |
| **Keep-alive probes on a connection to itself.** | Chosen. The kernel sets each timer only when the last has fired, and counts the probes. |

On Linux they came 1.02 to 1.03 s apart, and no shorter period can be set. The first *chime* of a gap may come at once, and a leap may bring one forward. So `n` chimes prove `n - 2` seconds.

That time is added to a stopwatch's `stopped`, not to its `seen`. So it counts only once the store's clock bears it out. Each further leap within one pause can pass for a second, but only if the store shares it and no node runs, which promise 25 has always excepted.

**A wrong guess.** The simulator's first model let chimes follow a clock at any rate. Four tests make a leap by running a clock thousands of times too fast for a millisecond, and their holds were short. A kernel cannot fire an hour's timers in turn in that time,
so the model counts such a race as one leap. Those tests are unchanged.
