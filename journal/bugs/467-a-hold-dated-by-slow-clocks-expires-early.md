# 467. A hold that slow clocks have dated expires early

**Found by** independent testing of the store's clock (`scripts/store-clock/slow_clocks.py`, modes `all` and `drift`). `158f405f` has it too.

**How it shows.** Every machine is frozen for 25 s with its clocks. A hold of 30 s is opened before the next look at the fence, and the nodes are restarted with right clocks. Its money is spent after 5 s.
If all clocks drift 6 s behind instead, the hold is dated that early and lasts 24 s. The store's clock is right throughout.
In modes `two` and `two-restart` the hold lasts, but is dated 25 s early 4 s after the freeze, beside a right node. That is longer than bug 178 says, and has not been looked into.

**Cause, by reading.** Nodes that share the error confirm the date, so the hold has no timer. After the restart, all from the logged time to the store's passes for the outage. A lead of the store's clock that grows by under a second a look passes for its own drift.

**Open.** Logging that lead would cover the drift, and needs a new record. The freeze needs a look at the store before a hold's date is confirmed. Neither has been tried.

**Test.** `known_bug_467_*` is expected to fail. It has the freeze, and not the drift.
