# 467. A hold that slow clocks have dated expires early

**Found by** independent testing of the store's clock (`scripts/store-clock/slow_clocks.py`, modes `all` and `drift`). `158f405f` has it too.

**How it shows.** Every machine is frozen for 25 s with its clocks. A hold of 30 s is opened before the next look at the fence, and the nodes are restarted with right clocks. Its money is spent after 5 s.
If all clocks drift 6 s behind instead, the hold is dated that early and lasts 24 s. The store's clock is right throughout.
In modes `two` and `two-restart` the hold lasts, but is dated 25 s early 4 s after the freeze, beside a right node. That is longer than bug 178 says, and has not been looked into.

**Cause, by reading.** Nodes that share the error confirm the date, so the hold has no timer. After the restart, all from the logged time to the store's passes for the outage. A lead of the store's clock that grows by under a second a look passes for its own drift.

**Fix.** `Record::Clocks` of format 5 logs the uptime and the store's lead. [A restart is no longer than the uptime shows](../decisions/gaps-and-uptime.md), and a power cut no longer than the store's clock has moved. The rest is a step, so holds get timers. Two parts need no upgrade: a drift of over 3 s ties the clocks, and a hold whose key does not match the leader's clock waits for a look at the store.

**Cost.** A store that drifts by over 3 s stops new transfers.

**What is left** belongs to [bug 178](178-a-slow-answer-upholds-an-old-date.md): every machine is frozen, the key matches their clocks, and all reboot before their next look. A bucket's whole seconds hide about a second of drift.

**Tests.** `a_hold_that_slow_clocks_have_dated_*` and `clocks_that_have_all_drifted_*` failed without it.
