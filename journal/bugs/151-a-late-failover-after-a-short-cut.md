# 151. Failover was late just after a follower's cut had healed

**How it showed.** On real processes at `7ef9068b`, a follower was cut off for 1.75 s, and its leader was killed 0.1 s after the cut had healed. Callers waited 1.1 to 1.2 s, where fast failover (promise 8) allows 1.

**Cause.** `ss` showed the cut follower's connection to the other follower in TCP's third backoff, with 4.5 KB unsent. It stayed silent until its timeout of 2 s, which was 0.4 s after the kill.
The requests for votes were dropped with it, so the election came only after Raft's timeout, at 0.7 to 0.8 s. Callers were answered 0.3 to 0.4 s later still. We did not trace that last part.

**Fix.** A connection is replaced once TCP has timed out on it twice in a row. The health sample already read that count. And the packets that are queued during a lost dial go with the next one, once.
Eleven failovers after cuts of 0.5 to 3 s then took 8 to 224 ms.

**Tests**, on real sockets, in `crates/server/src/links.rs`: `a_connection_is_replaced_before_tcp_has_backed_off_for_long` and `a_packet_that_is_sent_during_a_lost_dial_goes_with_the_next`.
The simulator has no TCP, and no test of the project plays the whole case on processes.

**Cost.** A cut of 0.7 to 2 s breaks its connections, where they used to outlast it.
