# 380. A restarted scheduler switched off a serving shard

**Found by** independent testing of the operator's guides, on real processes.

**How it showed.** It stopped three machines that were booting. They took a shard before they went down.

**Cause.** Only its memory knew of a start, and a repeated release succeeds for a silent node.

**Fix.** A repeated release gives `busy` only if the running node has itself agreed. The scheduler stops only such a machine, and starts only others.

**Test.** `the_example_scheduler_stops_no_machine_that_may_be_booting_when_it_starts`.

**Cost.** A machine whose released node has crashed stays on. Starts are repeated every 5 s.

**What was tried.** Two designs were weighed and not built. A wait after each restart fails for a machine that is slower. Refusing to release a silent node again would keep existing schedulers from starting it.
