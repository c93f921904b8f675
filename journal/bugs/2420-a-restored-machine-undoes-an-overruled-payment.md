# 2420. A restored machine undid an overruled leader's payment

**Found by** modelling [bug 1010](1010-a-power-cut-and-a-lost-disk-need-trust.md), and shown in the simulator. `0765af22` has it too, by reading. **Fixed.**

**How it showed.** n2 is cut off, the archive is away, and n1 and n3 pay on `trust --without-archive`. n3 stops. n1 is restored with its memory to before all that, and n2 and the archive return. n1 and n2 spend the balance again.
One machine is harmed, and the operator's word was true when it was given.

**Cause.** An overruled leader's commits leave no mark, and it made them with a bare majority.

**Fix.** An overruling stands in only for a voter whose disk the operator gives up, with `--lost`. That disk is then the shard's harmed one. Every other voter takes part in each election and commit, or else all three scribes do (`consensus/waiver.rs`).
A node refuses the command for a shard that it would not help, and names the disks. An overruled winner no longer gets past a crew with one member. [The decision](../decisions/overruling.md) has the rules that lost.

**Tests.** `power_cuts::a_restored_machine_undoes_*` was the known bug's test, and spent twice. `an_overruled_leader_needs_every_scribe_*`, and on real processes `rollback::an_overruling_does_without_*`.
`crates/model` now restores machines in its worlds with overrulings, and catches the old rule with and without scribes.

**Cost.** A shard that lacks a replica, the archive and a scribe waits for one of them, unless the operator sacrifices that node's whole disk. That also holds for a replica that fails after the overruling, and for a damaged mark.
The word is not logged, so it must be repeated after a restart. A leader of `0765af22` keeps the old rule. No format has changed.
