# 2562. To send a salvage's lost freezes again, as the guide said, could leave an account thawed

**Found by** independent testing of the guides. It came from [the fix of 2242](2240-the-list-of-lost-requests-has-a-hole.md), and no release had it.

**How it showed.** A salvage lost a thaw at version 1 and a freeze at version 2. Both were sent again. The thaw was taken, and the freeze got 409 `version_mismatch`. After `resume` the account paid.

**Cause.** An account's first change after a restore makes its version leap. `backups lost` had been changed to list only the last change, but the guide to salvages had not. Every answer was true.

| option | verdict |
| --- | --- |
| No leap while the account is paused | A new freeze may be made in a pause, and the duplicate of a lost thaw would undo it. That is 2242. |
| Only freezes leap | The sequence above would work. But it has the very bytes of a new thaw and a late duplicate of the lost freeze, which would undo that thaw. Labels have no safe direction. |
| No leap for a key that is dated before the restore | A caller with a slow clock would bring 2242 back, and a change need have no key. |
| **Send only the last change, with the version that the first named** | Chosen, as for the list. |

None of the first three was built. **The ledger is unchanged:** the guide and the changelog's upgrade steps now give that rule. A program that sends every lost change in turn, and ignores a 409, still leaves the oldest in force.

**Test.** None is new. The list's rows follow the same rule, and its tests send them.
