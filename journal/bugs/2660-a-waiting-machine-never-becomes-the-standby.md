# 2660. A machine whose node had only waited could not become the standby

**Found by** independent testing of the fixes, on real processes. It is a wait. **Fixed.**

**How it showed.** The standby's machine was lost, and `standby follow` was run on another of its region. That ran a plain node and said nothing, so nothing could be promoted until its folder was emptied.

**Cause.** The command took any folder in which a node had started for a promoted one. Bug 2059 was the same mistake in `init`.

**Fix.** A folder whose node has never joined a cluster counts as empty there too.

**Test.** `a_machine_whose_node_has_only_waited_can_become_the_standby`. **Cost.** The command reads the start of the folder's log once more.
