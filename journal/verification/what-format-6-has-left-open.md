# What format 6 has left open

[The known issues](../../docs/reference/known-issues.md) list the open bugs. This page lists the work, and the checks that were not made.

## Before any more speed work

Eight rows of lost data and wrong answers are open. The table was emptied for twenty minutes, in which two changes of speed landed. A second reading then put three remainders back, and five were found in new features.

- 1452, 1454 and 1455 have one cause: an answer or a list that does not say what was drawn or kept. Their fixes change format 6, and so may those of 1450 and 1351.
- 1104 ends if a check always waits for the store. That fails `right_clocks_do_not_wait_for_a_store_that_hangs_*`, so promise 30 or that test must give way.

## The main job

It is the furthest behind, and [has got slower, with one run that collapsed](../measurements/the-rush-with-crews-and-shipping.md). Only [the ration of handshakes](../decisions/handshake-ration.md) and a cheaper relay link have been built.

- **Try beats of 4 ms at full size first.** At a quarter of the size they [took 2.7 ms off the p99](../decisions/commit-path.md). Long beats are now on while cores are idle.
- Followers that apply while their disk syncs save 0.4 ms. That is `6434d8f6`, which is in the history but not in force.
- Each node of the rush has one thread for its callers, which may be 75 to 90% busy.
- Not begun: callers that go to the leader, the packages' pools, gathering holds, reads and openings, batches, payouts, the log of segments, and the overload that never recovered.
- The segments would change the format.

## Asked for, and not done

| what | state |
| --- | --- |
| Scribes, the rival of four of six, and deleting boots and head starts | Not begun. [Crews](../decisions/crews.md) are built. A killed leader's longest wait is 197 ms, where 150 is the aim, and `zone-out` has not run at full size. |
| The fence as one pure state machine | Its shipped code runs in a seeded simulation of its own. The cluster's simulator still has a stand-in. |
| A restore that takes no longer with age (929), a salvage from the shipped log, and the standby | Not begun. [Shipping](../decisions/shipping.md) has not run on S3, or with 1,000 shards. |
| Tokens that expire, Go, containers, and transactions | Not begun. |
| A search among a billion payments | Timed up to 30 million. |
| No hold waits for the store (928) | Built, and again [left out](../bugs/178-a-slow-answer-upholds-an-old-date.md) for up to seven nodes. |
| A cheap look at the fence | Each node makes three reads a second, which is 3,000 at 1,000 nodes. |
| Fewer states in `time`, and named ones in `Consensus` | Only the backing has named states. |
| The stops 341, 833, 834, 1010, 1060 and 1210 | Not begun. 505, 621 and 931 are shorter, but open. |
| A first run in 8 and 20 minutes | [Missed](../decisions/first-run.md). |

Promises 8, 9, 16, 19, 25 and 28 state a wait or a refusal that they did not at `7e23de0a`. These are new: a caller needs two seeds, orders and revocations wait as payments do,
some holds end later, and two outages in turn can stop a shard. Only the last was asked for.

## Not checked

- [The independent checks](independent-check-crews-and-pockets.md) were short, and under light load.
- These have had no second reader: the safety of `trust --lost` for a crew (1330), `long-seeds.md`, `wide.md` and the end of `crews.md` in `test-changes-format-6/`, and the changed tests of 1280 and 1451.
- No sweep of 100,000 seeds, no run of `plant`, no whole run of `outside-check/`, and no `bench/rolling-upgrade`.
- The planted bugs of pockets, searches and salvage have never been switched on.
- Many new tests were never seen to fail, and those of crews, rebuilds, pockets and the fence on real processes were not looped.
- The exact rewind has no test of real processes beyond the older ones, and `changes --rewind` on a file whose events lack their era has none.
- The README's tests were not run on two cores.
- `allow_lateness` has no ceiling, and `seeds.md` and the last rows of `formats.md` in `test-changes-format-6/` have had no second reading.
