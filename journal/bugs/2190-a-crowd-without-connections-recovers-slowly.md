# 2190. A crowd that has lost its connections can take over 10 s to be served again

**Found by** the runs for [bug 2030](2030-abandoned-handshakes-keep-the-ledger-down.md). **Open.** It breaks promise 12. The test is `by_hand_known_bug_2190_*`, which CI skips, since it judges speed.

**How it shows.** 4,000 HTTPS callers keep the one core of three nodes nearly full. After a stall of 3 s, or 8 s with 30% of the core, the load falls to 30%. The backlog now always drains, but that took 4 to 17 s on a crowded host. While the CPU is short, almost nothing commits.

**Cause.** Each caller has closed its connections, and dials up to eight at a time. The doors accept and close about 7,000 dead ones a second, and complete 500 to 1,000 handshakes, in 40% of the core. It takes about 15,000 handshakes.

**What is left to try.** Set up TLS and the socket's options only at a connection's first step, which by a profile would save a tenth of the door's time. Callers that keep a late connection open would need none of this.
