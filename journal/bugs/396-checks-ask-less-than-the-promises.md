# 396. The checks ask less than the promises

**Found by** a review of the history up to `158f405f`.

**How it showed.** Promises 25, 30, 32 and 33 and the fault model had been narrowed after failed runs. The simulator allowed dates 4 s ahead, and two easings hid overdue holds.

**Cause.** A run that failed was answered with a limit in a document, or in the judge.

**Fixed.** The judge allows 1 s and no late capture, and the `disaster` seeds keep their holds. Promise 32 and the fault model's "wrong alike" are back, and promises 25 and 30 reach further.

An account with an unanswered `up_to` or closing is judged exactly until that call, and then by the count of its changes and the bounds of their sum (`an_account_with_an_unanswered_up_to_is_still_judged`).

Promise 33 covers a zone's loss again. The simulator's archive loses unsynced names (`crates/sim/src/world/unsynced.rs`), and a breaker that is open for a shard that serves fails a seed (`crates/sim/src/world/breakers.rs`).

**The judge of lifetimes.** Once half of the clocks had been wrong, the judge let a hold expire at any time. So no seed of `leaps` could show a short hold, which is how [bug 464](464-a-shared-leap-shortens-holds.md) got by twice.
It now wants the whole lifetime, unless the store's clock has been wrong and most machines then lost power, or the run has skipped time. `known_bug_446_*_while_all_nodes_are_down` shows that it finds a short hold.
The judges of a salvage and of a drill want lifetimes only where they did before.

| promise | what the judge of the seeds allows |
| --- | --- |
| 30, with right clocks | a date from its call to 2 ms after its answer, for rounding |
| 30, beside a wrong minority | 200 ms before, and 1 s after |
| 30, with most clocks wrong and the store's right | 3 s either way |
| 25 | no capture from `expires_at` on, and no short hold |

**Two tests cannot be as strict again.** Of [those that format 5 eased](../verification/test-changes-format-5.md#less-strict), the others about clocks [are restored or replaced](../verification/test-changes.md#the-tests-of-clocks-after-the-uptime), or are expected failures.
`a_leader_asks_six_nodes_*` allowed four checks for 30 holds in turn, and `slow_answers_*` wanted a hold dated before any answer could come. So most holds were opened with no question since their call.
Let such a hold be answered, and the power then fail for its lifetime. If the shard was sound, the hold is due, and must keep no payer waiting (bug 260). If the shard had just woken from a freeze, and the outage was a second, it must stay open.
Every log and clock is the same in both, unless the leader has asked after the call. So an opening costs a check, and the tests have their old limits for all else.

**The promises, against those of `158f405f`.**

| where | the difference | verdict |
| --- | --- | --- |
| 25 | The exception needs the store's clock too. Only a wrong clock may make a call wait, and the bugs that break this are named. | wider |
| 30 | Any number of wrong clocks date nothing beside a right store. | wider |
| 30, its price | The store's clock alone can stop new transfers. So can wrong clocks with which all nodes restart. | narrower: [the cost](../decisions/the-stores-clock.md) of bugs 33, 71, 442, 443 and 467 |
| 25, known limits | After a step forward that the store shares, a capture waits, where it was paid by the counted time. | the cost of bug 263, and within the promise |
| fault model | "Most clocks are wrong" needs "alike", and the store. A pause of all nodes is no exception, and is bug 55. | wider |
| fault model | Clocks also decide whether a new key must wait. | a correction: it was so before |

**The later mends.**

| judge | it excused | it now excuses |
| --- | --- | --- |
| lifetimes, in the seeds | any short hold in a run that had skipped time | a shortfall of the time that was skipped |
| lifetimes, in a salvage | any, once most clocks had been wrong | the same as in other seeds |
| lifetimes, in a drill | any, beside a wrong clock | any, beside a wrong clock and a reboot |
| `is_last_of_two` | a crowded zone for the rest of a run, after a drain of the other | that, until the drain has been taken back and the world has settled |
| ties | any, since the operator set every clock | those with a clock that is over a second from the store's |
| a listed request that stays refused | one in eleven | one that lacks its money, an account, a pocket, room, or the hold or payment that it names |
| a survivor that is called late or out | any | one that the marks, the scribes or the other logs bear out |

**What is left.** The seeds judge no lifetime in a restored world, nor does a drill on nodes that are not its own. A late survivor is judged by what it has applied, so a wrong refusal can hide behind entries that it only holds.
