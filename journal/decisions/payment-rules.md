# Rules on a payment

## The problem

A caller could only read and then pay. Two requests at once broke a daily fare cap in 27 tries of 30. A second refund, a payout of a whole balance and the closing of an account
could not be made safe either. [The manual](../../docs/concepts/rules.md) has what was built. The alternatives below were weighed by argument, and were not built.

## Decisions

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Where do rules travel? | In `Terms`, as one more variant of the last field's enum. Terms without rules keep their bytes and digests | A successor of `Terms` needs a successor of each operation, command, change and answer that holds it |
| What does a record keep? | The amount that was paid, and a ruling with the unpaid rest. Every reader of amounts stays right, and the request can be rebuilt | The amount that was asked: statements, receipts, refunds and the audit would each need a correction |
| Where is a payment's refunded total? | In each refund's mark. The newest counts, and a finding carries an absence, so it goes stale once a newer mark may have been forgotten | In the account: a merchant's memory would grow for ever. Numbered marks: the nth refund would need n searches |
| How does Parquet hold rules? | A second row, of the kind `rules` | An 18th column. The documented query after a restore is a `UNION ALL` of two archives, which needs equal columns, and plain files would pay for it |
| What is a closing? | A transfer with a rule, so keys, payee checks, receipts and look-ups serve it as they are | A command of its own would repeat all of those |
| What does a sweep of 0 leave? | An outcome that is no entry | Nothing: its retry would sweep a later credit |
| Who may close? | A token with `pay` and `freeze` | `pay` alone could empty a frozen account |
| Does a cap count fees? | Yes | Otherwise a fee gets round any cap |

## Cost to a plain transfer

Builds without link-time optimisation, before and after, on a machine whose load was over 100.

| | before | after |
| --- | --- | --- |
| bytes of commands, parcels and snapshots | | the same: the transcript test and format 3's schema pin them |
| `measure 100000`: digest and memory | `a0b7a4ad0acbda0a`, 458 MiB | the same |
| its instructions in `pay_some`, by cachegrind | 13.87 billion | 13.98 billion, 0.8% more |
| all its instructions, with forgetting, copies and holds | 49.37 billion | 50.21 billion, 1.7% more |
| one node's CPU for each of 800,000 transfers in HTTP batches, alternately | 6.10, 5.60, 7.19 µs | 6.56, 7.21, 5.88 µs |

The aim was no cost at all, so this is a small miss. The last row is from before the fix below, and its noise is larger than any difference.

The first version ran 2.8% more instructions in `pay_some`, and 4.4% more in all. The index's `remove` had gained a second caller and a copy's `apply` another arm, so neither was inlined,
and each outcome's name was read twice. Mending those three gave the figures above. Functions that did not change also differ by up to 3% between the two builds, so some of the rest may be the compiler's.

## What the tests found

No seed or drill found a wrong ruling. The first failures were all in the simulator's new code: it expected a closed account to pay, compared a sweep of 0 with a ruling that it does not have,
and took a cluster with every node down for an upgraded one.
