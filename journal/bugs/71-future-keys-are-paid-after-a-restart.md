# 71. Keys of any future date are paid if the clocks step back soon after a restart

**How it showed.** In seed 21 of the outside check, on `b542a5d6`, two new keys that were dated 30 days ahead were paid (D16). A node had restarted 3 s before, and led their shard, when every clock stepped back a day.
The other four nodes still trusted the right time, and refused such keys. Each payment was made once, as asked, so no money was lost.

**Cause.** It is a price of [the fix of bug 33](33-power-cut-with-clocks-behind.md). A node that trusts no time yet, and finds the clocks behind its log, refuses no key for its date. `c61c1d0` refused these keys.

**Test.** The scene `future_keys_after_a_restart`. On `b542a5d6`, 11 of 120 such keys were paid after one node had restarted, and 120 of 120 after a power cut. It holds on `c61c1d0`.

**What is left.** Both parts are open, and no fix has been tried. In the first, the node's peers know the time. In the second nobody does, and some bound far beyond any outage is all that could be had.
