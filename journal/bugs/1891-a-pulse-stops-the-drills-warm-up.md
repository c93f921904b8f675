# 1891. A pulse stopped the drill's warm-up

**Found by** `zone-out --tls --http --routed` [at full size](../measurements/faults-at-full-size.md), which could not start. It is fixed.

**Cause.** Each of 10,000 callers makes one read before the load. Some took over 40 ms, and so got a pulse. The warm-up took that for the answer, and found no length in it.

**Fix.** It passes over a pulse, as later requests did.

**Test.** `a_client_warms_up_at_a_node_that_is_slow_enough_to_give_a_pulse`.
