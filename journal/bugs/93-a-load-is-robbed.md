# 93. A token with only `pay` took the reserve's money through a running load

**Found by** a tester of the clients.

**How it showed.** The token paid itself from the load's distributors, whose ids anybody can compute. A load of 10,000,000 reported success, and the reserve had paid 46,732,500.

**Cause.** Distributors were ordinary accounts to `Grant::may_use`. And a load took any missing money for another load's doing, and drew it again without bound.

**Fix.** To pay from a distributor, to hold its money, or to open or freeze it takes the scope `reserve`, at both ports. Their ids have not changed, and the rule tests 80 bits of an id, so no wallet with a random id falls under it.
Before a load draws again, it reads what the distributors have paid since its last draw, and stops at a payment whose key is not dated as a load's is. The error names that payment. A load draws 100 times at most.

**Tests.** `narrow_tokens::a_loads_distributors_take_the_scope_reserve` uses real processes. `a_load_that_is_robbed_says_so_and_does_not_draw_again` and `a_load_whose_money_is_always_taken_by_others_ends` are in
`crates/client/tests/scripted_node.rs`. Each fails without the fix, and the first case now passes.

**Cost.** A load reads its 64 distributors once more for each draw, and their new entries if it draws again. A load always needed `reserve`, so no token needs more, nor do the last release's loads.
A load stops with that error if one of the last release, from account 1 on, pays from the same distributors while it runs.

**What is not covered.** A node of the last release lets `pay` use a distributor, until it is upgraded. A load reports such a theft unless the thief dates its keys as a load does, and stops before the hundredth draw.
The last release's loads from any account but 1 use other distributors, which cannot be told from wallets, and stay unguarded.

**What was tried to break it.** Four equal loads of 100,000 ran at once, then eight different ones of 40,000, and 24 of 2,000, with a retry window of 0.5 s. All succeeded, and the reserve paid exactly their sums.
The last release's loads and refills ran against these nodes, and this release's against its nodes, with tokens that are no admin's.

On real processes, a token without `reserve` tried about 3,600 payments and holds from the distributors during 40 loads, of which ten were killed and ten paused, and got 403 for each. The reserve paid exactly the loads' sums. That token could not refund from, freeze or open a distributor or a logbook either, and could use wallets whose ids are close to theirs.
