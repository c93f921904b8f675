# 126. A client that waited for a frozen half held back its calls for the half that stays

**Found by** a developer, in the simulator, while writing the tests of [bug 123](123-frozen-records-fill-the-budget.md).

**How it showed.** A split was held after its seal, and a client had one payment waiting for the frozen half. Its next payment, in the half that stays, was not answered in 20 s. Another client's were answered at once (B8 and G9).
A node's HTTP server is such a client, and had the fault too: on real processes it refused a read in the half that stays, while another request waited for the frozen half.

**Cause.** The frozen half has no route later than the one from before the seal, so neither a refusal nor an inquiry told the client of one. Its circuit breaker (`crates/routing/src/calls/outage.rs`) took that
whole prefix for down, and held every other call behind its one trial, which was the payment that could not succeed.

A node's own calls never had the fault. It hears of the half that stays by gossip, and keeps its deliveries and its outages apart for each half.

**Fix.** A node that a client asks about a key for which it has no whole route first sends it a later route under the sibling prefix, if it has one. That divides the client's map, so the outage is the frozen half's alone.
The first refusal starts an inquiry, and calls are held only after two seconds. The rule is the same for either half, so it also serves a client that asks about the giver where only the receiver's route is known.

The client could have fetched all routes at a leader's refusal. That was not chosen, since every caller of a shard that has lost its majority would do so too.

**Tests.** These fail without the fix:

- `a_client_that_waits_for_a_frozen_half_still_pays_in_the_half_that_stays`, in `crates/sim/tests/memory.rs`, is the first case. It now allows the payment 250 ms, where it allowed 10 s.
- `a_stale_client_reads_in_the_half_that_stays_though_the_sealed_giver_has_lost_its_leader`, in `crates/sim/tests/isolation.rs`.
- `over_http_the_half_that_stays_is_served_while_requests_wait_for_the_frozen_half`, on real processes.

`transfers_to_the_half_that_stays_settle_while_those_to_the_frozen_half_wait` covers a node's deliveries and payee checks, which the fix does not touch.

**Cost.** One more route in the answer to each inquiry about a frozen half, or about a key for which the node has no route. No format changes, since clients already take routes that they have not asked for.
A node of the last release sends none, so the fault lasts until the client's inquiries reach a node of this one.

**The attack on the fix.** A tester read in the half that stays through 7 nodes, on real processes, with a dead receiver, a killed leader and a restart of every node. None of about 4,300 answered reads was refused or took over 1 s.
