# The history checker

**The problem.** A full evening rush is 22 million transfers and 8 million reads, and every one must be checked. One
account may take 20,000 credits and 20,000 debits a second. A general linearizability checker searches for an order,
and that search explodes at about 20 concurrent operations on one account.

**What we do instead.** Every read, debit and "insufficient funds" names the account's sequence number and balance,
so their order is given, and checking it is a sort. Only credits have no number. Between two sightings lies a
*window* of so many credits, of such a sum, and each credit fits a run of windows (from its start until it was known
settled). Filling the windows is subset-sum, so `matching.rs` makes three tests, none of which can raise a false alarm:
counts (always exact), bounds on the sums, and a full search while at most 64 credits are pending. The verdict says how
many windows got which. On 50,000 small random cases the three together agree with brute force.

**Measured** (`cargo test --release -p check -- --ignored --nocapture`, 16 threads of a busy machine): 22.6 million
payments and 8.1 million reads on 40 million accounts in 14.7 s, with 9.5 GB at the peak, the history and its generator
included. 96.6% of 17 million windows were matched exactly.

**In slices.** Half an hour at the full rate is 280 million operations, or 90 GB held that way. So the drill keeps batches compressed,
and the judge passes over them once for each *slice*: a share of the accounts for the money, and a stretch of time for progress, whose
state is carried from one to the next. The rules are the same code. The tests judge every history, valid or doctored, whole and in
2 and 7 slices, and the same promises must break. The one exception is an id committed in two ways, where even the whole takes either
for the true one. An account is never divided, so the busiest must fit in memory.

**Progress.** "A range" is every shard, and during a handoff each half and the whole as well, so a busy half cannot
hide a stalled one. A write waits until it is committed or rejected, not until it is settled. A stall is excused only
if the majority went within its first 2 seconds, and must end within 5 seconds of the return. A write whose payee's shard
has no reachable replica does not count as waiting, but the other writes of its range do.

## What it cannot see

- In a crowded window, a wrong sum that lies between the smallest and the largest possible one, if a later sighting
  puts it right. The final balance of every account is always exact.
- Which of two credits of the same amount arrived, or that one read saw two overlapping credits in the wrong order.
- Anything across accounts but the total. None is promised: a receipt arrives when it arrives.
- A stale read that is no staler than the bound on clock error, or than the time from the read's due start.
- Money moved between two accounts that no operation touched. The audit sees it only if the total changes.
- A hold that expires early, in a run in which half of the clocks or more were wrong, or the date was made to jump. Nor which holds make up the amount that a read shows as held: it checks only the bounds.
- A hold that is opened beyond the funds, unless a read or a debit follows while it is open. Its answer shows no balance.
- Whether money was lost in a range that cannot be read in the end. The run then fails, and says so.
- One write that starves while its range answers others, unless it is never answered, or another shard is out and the run is judged for isolation.
