# 92. A refill that had failed emptied every cashier after its repeat had succeeded

**Found by** a tester of the clients.

**How it showed.** The cashiers held 2,000. A refill to 1,000 met 5 s of outage and failed, and its repeat succeeded. Then the kernel delivered the first one's payments, and every cashier held 0.
In a second case a refill to 0 succeeded while a failed refill's credits waited behind a partition, and 512 cashiers held money afterwards.

**Cause.** A refill's keys were random, so a later one could neither shut out an earlier one's payments nor find their credits. It is [bug 7](07-load-funds-twice.md) again.

**Fix.** `crates/client/src/cashiers/run.rs` has the protocol. Each currency has a *logbook*, an account without money. A refill freezes it by compare-and-set before it pays, which gives it a number, and thaws it when all has settled.
Its keys are a series for each payer and payee, and follow from that number and from a date that the logbook records. A refill that finds the logbook frozen uses up the next key of each series of each unfinished run,
with a payment that is sure to be rejected. It waits for the credits that it finds, and then levels the cashiers again. One that a later refill has overtaken gets 409.

**Tests.** In `crates/client/tests/scripted_node.rs`, `a_refill_that_is_run_again_leaves_the_balance_however_late_its_first_payments_arrive` cuts a refill at each of its changes. It fails without the fix, as do the four that follow it:
several failed runs, a paused run, credits in flight, and a run that cannot read the archive. The scripted ledger has learnt to freeze and to reject a capture. On real processes,
`a_refill_needs_the_archive_only_to_shut_out_one_that_has_failed` and `a_refills_logbook_takes_the_scope_reserve_and_no_other` guard the fix's costs. Both first cases now pass.

**Cost.** No format changes. A refill makes up to nine more calls, one after another, and leaves two rejections in the logbook's history, whose keys are dated about 2005.

- Of refills that overlap, only the last to begin succeeds. The others still fund the cashiers, unless they began at the very same moment.
- After a refill that failed or was overtaken, the next reads the cashiers twice as often, and sends 2,048 rejected payments for each such run, and a call or three for each payment that it had made. Over HTTP a token's rate is not charged for these.
- Shutting out needs the archive if the failed run has been forgotten. Until it is back, refills fund the cashiers and answer 503.
- If most of the cluster's clocks were ahead during a failed run, nobody can use up its keys until their date, and refills do the same. An operator who thaws the logbook waives the shutting out.
- A refill by the last release, as a client or as the node that was asked, is not shut out. Nor is one by a token that lacks `open`, `pay` or `freeze`, at the own port of a node of that release: it runs as before.

**Designs that were dropped.** Recording a run by a payment of 1 into a quiet account needs a reserve with money to spare, and a late copy of that payment would leave 1 outside the reserve after a refill to 0.
Shutting out before levelling would let the cashiers run dry while the archive is away, or when refills come faster than they end. Keys dated by the caller's clock could not be used up if that was ahead.

**What was tried to break it.** A node was paused for 23 s at seven moments of an HTTP refill, while another node refilled to the same or another balance. The later balance stood each time.
A request that the paused node had not yet read is [bug 95](95-a-late-request-to-refill.md).
Three callers each made 15 refills to random balances, up to a second apart, beside top-ups and with a retry window of 0.5 s. Of those 33 succeeded and 12 got 409, no top-up was rejected, and a refill to 0 then left the exact sum in the reserve.

A second tester killed a refill between its note and its freeze. Once that note had been forgotten, every later refill needed the archive to write it again, and funded nobody without it. The fix had brought that. A run now goes on without the note:
see `a_refill_does_not_need_the_archive_for_a_note_that_has_been_written_before`. Such a run first waits for its timeout.
While the logbook is frozen and its leader has the last release, a refill with a token of only `reserve` and `read` funds the cashiers, but ends in 403.

On real processes, 319 refills were killed or paused at random moments, beside killed nodes, splits and merges, some with two nodes of the last release, and 28 more were paused until their keys had been forgotten: none changed a balance after a later refill had overtaken it and succeeded. Refills also ended rightly after 25 failures in a row, with a rate of 300, with every clock a day wrong, and after a restore from a backup that held an unfinished one. The case of the forgotten note failed in 3 runs of 3, and passes in 3 of 3 with its fix.
