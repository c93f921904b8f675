# 924: a payment with a fee is proposed as a timed hold

**Found** by reading the leader's five ways to propose a payment, and shown in the simulator.

**How it showed.** A payment with a fee, a key 8 s ahead and a payee on another shard timed out under 4 seeds of 5, beside a store that takes 3 s.

**Cause.** Such a key waits for a check of the clocks, as a hold does. If the check was slow, the branch for `PayWith` asked whether the
payment opened a hold before it gave it a timer, and the branch for `PayAs` did not. A timed hold drops its payee's check, so the payment
was refused and proposed again without end.

**Fix.** [One command pays](../decisions/format-6.md), and one function admits it.

**Test.** `fees::a_payment_with_a_fee_and_a_key_that_is_ahead_is_paid_beside_a_slow_store`.

**Cost.** A payment that has terms copies them once more as it is encoded. That was not measured.
