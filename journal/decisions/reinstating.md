# Reinstating what callers were told

## The problem

After a salvage, a listed request was judged again, in another order than at first. An `up_to` payment or a closing then paid another amount, and a released hold opened again (bug 556). A capture that was also a refund could not be paid (761). Each earlier fix let one more rule pass.

## The options

Only the chosen one was built. The others lost by argument.

| option | verdict |
| --- | --- |
| Each line of the list carries its answer, and the caller sends its request again | **Chosen.** A line of a payer and a key still works, and callers need no new code. |
| Each line is the whole request, and `resume` sends it | The operator would need every term exactly, or the caller's own retry meets a conflict. |
| Log the list in the shard | It would outlast elections, but is new state for every snapshot and handoff. Forgetting it costs only a repeat of the command, once old closings wait too. |
| A new command | `Manner` gained three fields instead, so one command still pays. |
| The line gives a capture's hold, in place of the look-up, as the first sketch had it | A capture that came before its hold's opening would leave that key unused, and a late duplicate would hold the money again. The look-up stays, with a place of its own for its finding. |
| A closing or `up_to` payment with no `paid` pays what it finds, as before | That is the wrong answer itself. It is refused, and its key stays unused. |

Bug 556 rejected letting a listed key pass freezes, because one wrong line would let a stolen card pay. That cost is now taken: a confirmed payment of a card that was frozen later must come back, in any order. A line with `paid` bounds the amount.

**A hole found while designing.** A closing passed the pause without being listed. So if a new leader had forgotten the list, it swept another amount. A closing now waits if its key is older than the pause.

## The evidence

`confirmed_requests_that_come_in_any_order_*` plays 500 histories of 80 tries among four poor accounts, with fees, caps, conditions, holds, freezes and closings. It loses their shard, freezes half of the accounts, and sends the confirmed requests in shuffled passes. Every balance, hold and closure ends as it first was, apart from advances and loans.
34 of the 500 needed a loan, because rebuilt debits had taken the money of a cycle of payments. The guide leaves that to the operator.

## What is left

- A reinstated request has another sequence number, balance and date, since rebuilt debits come before it. So has a partial refund's `refundable`, if it overtakes another (find 1154).
- A hold whose `expires_at` has passed comes back as expired. Until format 7, one that was still open got its whole lifetime again (bug 1031).
- Without the caller's record nothing can tell what it was told. `remainders.rs` has the two histories.
- A cluster that is paused in format 5 must be upgraded before `resume --only`. `pause/format5.rs` only replays older logs.
- The simulator reinstates only after a salvage, and with no fault meanwhile. It lends nothing, and does not require that a refused request could not have gone on.
