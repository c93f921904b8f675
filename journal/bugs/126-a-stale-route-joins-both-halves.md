# 126. A client that waits for a frozen half holds back its calls for the half that stays

**Found by** a developer, in the simulator, while writing the tests of [bug 123](123-frozen-records-fill-the-budget.md). It is open.

**How it showed.** A split was held after its seal, and a client had one payment waiting for the frozen half. Its next payment, in the half that stays, was not answered in 20 s. Another client's are answered at once (B8 and G9).

**Cause.** In the trace the giver answers the first payment with `NoOwner`, and the client's inquiry with `StillLeads`, so the client keeps its route from before the seal.
By reading, its circuit breaker (`crates/routing/src/calls/outage.rs`) then takes that whole prefix for down, and holds every other call behind its one trial, which is the payment that cannot succeed.

**A fix to try.** The giver could tell such a caller its new route, so that the outage is the frozen half's alone. No fix has been tried, and the case has not been run on real processes or over HTTP.

**Test.** `known_bug_126_a_client_that_waits_for_a_frozen_half_still_pays_in_the_half_that_stays`, in `crates/sim/tests/memory.rs`.
