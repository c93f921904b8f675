# 577. The released `rotate` could skip `distrust`

**Found by** independent testing of the fix of [330](330-a-rotation-tells-the-thief-the-new-secret.md), as a lead.

**How it showed.** After this version's `prepare` and `switch`, `rotate retire` of `158f405f` exited with 0. Its probes show the new secret to the old authority, and its files refuse the secret that the nodes still show.

**Cause.** Both programs call different steps `switch`.

**Fix.** The file `rotation/step` says "(of five steps)" after the name, so the released program takes it for damaged, and does nothing.

**Test.** `the_program_with_four_steps_cannot_go_on_with_a_rotation`. The first case was run again with the released program, which now exits with 1.

**Cost.** None.
