# 352. After a zone's loss at the peak, a payment waited 7.6 s

**Found by** the drill `zone-out --tls --http` [at full size](../measurements/the-final-build.md), once. It is open, and its cause is not known.

**What was tried.** Nine nodes in three zones served 1,000 payments a second from 200 HTTP callers. The longest wait was 37 ms when a zone lost power, and 1,014 ms when it was paused. So the loss alone does not cause it.

**A lead.** The drill's HTTP callers time out after 1, 2 and 4 s, so 7.6 s fits a fourth attempt after three timeouts. In that run the nodes most often blamed waiting for a core.

**Test.** `by_hand_known_bug_352_no_payment_waits_long_after_a_zones_loss_at_the_peak` plays that drill. It needs `--release` and 32 idle cores, so CI skips it, and it has not been run.
