# 179. A capture was paid after its hold's expiry, when clocks leapt in turn

**Found by** [the outside check](../verification/independent-check-zones.md), once promise 25 no longer allowed 50 ms.

**How it showed.** In `holds_through_leaps` and `holds_through_leaps_of_callers_too`, 24 captures were paid after `expires_at` by the nodes' clocks, and after the lifetime that was asked for.
Most were about 60 ms late, and one 2.8 s. Each hold was closed once, and the books balanced. A second play gave 24 again, all of holds that were opened after most clocks had leapt.

**The cause.** Such a hold was dated by the new time, but its capture was judged by the kept time, which was 30 s behind. So it could be captured until its timer closed it, and a timer loses every handoff and failover.
A leap of all clocks at once hid this, because each node then allows that its gap was a pause. When they leap in turn, the others vouch that it was none.

| option | verdict |
| --- | --- |
| Judge every capture by the wall clocks. | A bad time server would at once stop the captures of all open holds. `a_bad_time_server_does_not_expire_a_hold_in_a_minute` forbids it. |
| Date holds by the kept time. | If the jump was a pause, every new hold is overdue from its opening. |
| Store which time dated each hold. | It needs a new field in copies and backups, and would not protect format 3. |
| Go by the wall clocks, unless the hold's lifetime cannot have passed since the time was last confirmed. | Chosen, and the only one built: `Clock::may_be_overdue`. |

**Two more ways to a late capture** were found by reading.

- The kept time lags by the delay of an answer. Captures and deadlines now go by the latest time that the answers allow.
- A request was judged by clocks that were read before the sockets, and the process may be paused between the two. A payment from an account with holds now waits for the turn, which reads them again.

**A wait that it uncovered.** A hold from after a jump stayed open until the kept time or its caller's clock reached its date. That left 44 of the first 200 seeds of `--faults leaps` stuck.
It is now closed once its timer has counted its whole lifetime and most clocks have passed its date.

**Price.** While most clocks have stepped forward, an older hold cannot be captured in its last 5 seconds or so: three between checks, one of margin and one of rounding.

**The tests** are in `crates/sim/tests/suite/hold_clocks/late_captures.rs`. `check_captures` judges every seed, and without the fix it failed 88 and 147 of those 200.
