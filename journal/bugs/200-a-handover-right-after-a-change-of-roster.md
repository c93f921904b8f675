# 200. A handover right after a change of roster stalls payments for 250 ms

**Found by** `all_three_nodes_of_a_shard_leave_at_once_and_no_payment_waits`, once records of openings had shifted its timing. A payment waited 468 ms.

**Cause.** A leader proposed a roster and began a handover in one tick. Its successor then learned of that roster's commit together with `MsgTimeoutNow`. Raft starts no campaign while a committed
change of roster is unapplied, and dropped the message. The leader proposed nothing until its handover timed out, and could then do the same again.

**Fix.** A successor that has entries to apply keeps the message, and steps it again once it has applied them.
