# 66. Refills, lists of tokens and fees cost more than a token's rate paid for

**Found by** a developer who measured what each request costs.

**How it showed.** We sent the requests that [bug 21](21-statements-stop-a-shard.md#what-other-requests-cost) had left out, at the default rate to each of three nodes with one shard, for 6 s, while another token paid.
The nodes and the callers shared five busy cores. Three requests did harm. Each figure is from one run, and the memory is how far the peak rose.

| request | before | after |
| --- | --- | --- |
| `GET /v1/tokens` on 300 connections, with 10,000 tokens of 100 payees | 1.7 GiB, and the payer waited 1.6 s | 456 MiB, and 0.4 s |
| a payment with seven fees | a whole core and 566 MiB. The payer waited up to 0.9 s, and in one run of four the leader was deposed | 0.27 cores and 57 MiB, and 0.1 s |
| a refill of the cashiers, on 300 connections | the payer waited 4.2 s in a run straight after the lists, and 0.3 s in another | 0.2 s |

These changed no leader, and made the payer wait 0.2 s at most: payments, look-ups and refunds with keys that need the archive, statements from the archive, holds, releases, freezes, opening accounts,
the list of tokens in frames, backups, `trust` and changes of policy. The first four took 0.46 to 0.96 cores at the busiest node. None raised the peak by over 110 MiB, but they followed the fees in the same processes.

**The cause.** A list and a refill were charged only after they had been let in, so any number could start together. A fee is a payee to check, a credit and an entry, and was not charged at all.

**The fix.** Each fee counts as a request. A refill is charged when its body has come, and refused if the rate is spent. A token has two lists under way at most, and the next looks at the rate again.

**The tests.** In `crates/pennyrail/tests/processes/fairness.rs`: `each_fee_counts_*`, `refills_whose_bodies_are_held_back_*` and `long_lists_of_tokens_*`. The outside check has the scenes `payments_with_the_most_fees` and `refills_all_at_once`,
which allow an honest call one second, and no change of leader. The fuzzer's seeds already had the payment.

**What it cost.** A token whose payments have one fee each gets half as many a second. Give it a higher `--rate`.

**What was tried to break it.** The same floods again. A second reader found that a list looked at the rate again even if it had not waited, and so was refused for its own charge: at a rate of 1, also at each retry a second later.
Only one that has waited now looks again, and `a_list_of_tokens_is_not_refused_for_its_own_charge` fails without that. A batch with fees or a refill is let in whenever the rate is not yet spent, whatever it weighs. An admin can still make more tokens, each with a rate of its own, and can move leads by splitting and draining.
