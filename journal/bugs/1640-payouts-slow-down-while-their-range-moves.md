# 1640. Payouts slow down while their range moves

**Found by** `scenarios/payouts.toml --tls`, in which one payer pays 200,000 seldom-paid accounts a second. It is fixed in part, as is bug 2046, which is the same.

**How it shows.** Both runs failed, since writes waited for over 2 s. No answer was wrong. The nodes had 7 cores and the load 3, on a machine whose other cores were full.

| | p99 at rest, ms | in the two splits | in the merge |
| --- | --- | --- | --- |
| before cold payees stayed in their bundles | 30 to 50 | 107 and 136 | 2,486 |
| `5fb690cd`, while compilers and a fuzzer took over a quarter of the same cores | 73 to 2,204 | 13,181; the second was never made | 19,055 |

The second run was overloaded before any range moved, so it shows nothing of the handoffs, nor of what the bundles gain. It was not repeated. The target is 50 ms.

## The trace

The scenario was played on 32 quiet cores, with `--tls --store folder` and 10 of them for the load. `661462bc` logs each giver's backlog four times a second.

- In a merge each payout made five changes, of 128 bytes together. Parcels went at 12 a second with their window full, and the backlog stood at its soft limit of 164,000. So the payer was slowed to about half of its rate, for 6 s.
- No loop was full then: a profile had the giver's and the receiver's at 55 to 85%. What holds parcels at that pace was not found.
- A wrong guess was that one kind of change took microseconds. `crates/ledger/examples/busy_payer.rs` had the import at 630 ns for a payment's five, and 240 ns for a record that is walked.
- At 320,000 a second the leader is overloaded before any range moves.

## The fix, in format 7

`Step::PackTersely` makes a giver [defer](../../crates/ledger/src/store/deferral.rs) its new receipts until the next parcel, by when nearly all are acknowledged, and an account's repeated changes. One change is left of the five.
Compacting the backlog at each `Pack` would have needed no new state, but decodes and encodes every change once more on each replica.

| rate | build | p99 in the two splits, ms | in the merge | the merge's gap | the host's wait, s |
| --- | --- | --- | --- | --- | --- |
| 200,000 | before | 127, 67 | 3,963 | 513 | 4.4 |
| 200,000 | after | 2,505, 7,016 | not made | | 16.6 |
| 200,000 | before | 341, 817 | 4,461 | 496 | 1.0 |
| 200,000 | after | 1,046, 94 | 1,582 | 81 | 7.0 |
| 250,000 | before | 7,291, not made | 15,811 | 516 | 0.5 |
| 250,000 | after | 1,144, 919 | 5,087 | 89 | 0.4 |

Four earlier runs of the old build at 200,000, on a quieter host, had 132 to 4,436 in the merge and 44 to 112 in the splits. So the merge's gap is clearly shorter, but a gain in the p99 is not proven, and the new build's splits were worse in two pairs of three, beside a busier host.

**Cost.** A giver's snapshot carries a few more bytes. Snapshots themselves still carry every change (bug 118).

## Still open

The waits now begin in a handoff's first seconds, while the giver forgets the old records that it would otherwise copy. By arithmetic that is a third more work for each payment, and its loop is 70% full at this rate.
To try next: forget more slowly while the node is congested and the split is not urgent, or copy a bucket that is this large in place of forgetting it.

**Tests.** `a_busy_payers_merge_carries_only_its_records_and_its_open_receipts_whichever_replica_packs`, and the ledger's random histories. Only the scenario shows the waits.
