# 440. A clock that was once ahead hides a later freeze from the lease

**Found by** a reading of the lease for bug 342, and shown in the simulator only.

**How it showed.** One clock was an hour ahead, and its node was switched off. Another node was then frozen past the end of the lease, and the cluster answered again.

**Cause.** A lease was counted from the latest clock heard, so the right clocks did not reach its end.

**Fix.** A lease is counted from the node's own clock, and each peer has its own error.

**Cost.** None was measured. By reading, a peer whose clock is far *behind* still shows no freeze.

**Tests.** `a_clock_that_was_once_wrong_hides_no_later_freeze_of_another_node` fails without the fix.
