# 592. A salvage's pause failed the callers of healthy shards

**Found by** independent testing of the pause, on real processes: over HTTP (`scripts/salvage/pause_http.py`), and from Rust (`scripts/salvage/pause_rate.py`).

**How it showed.** Each payment of a paused payer held its connection for 5 s. At 250 a second they used up the token's connections, and 110 of 150 payments of a healthy shard got 429. A Rust client's retries used up its token's rate. Python gave up before the node answered, and never named the pause.

**Cause.** The pause was answered as `Crowded`, which callers take to end soon.

**Fix.** It has a reason of its own, and is treated like a dead shard. HTTP answers at once, the library tries a few such calls at a time, and the token gets their cost back.

**Test.** `http_names_a_pause_at_once`, `calls_of_paused_payers_are_sent_again_a_few_at_a_time_and_hold_up_no_other` and `an_earlier_client_takes_a_pause_for_a_crowd`. Only the script shows the refund.

| healthy payments | before | after |
| --- | --- | --- |
| over HTTP, refused of 150 | 110 | 0 |
| from Rust, slower than 1 s of 12,000 | 348 | 0 |
| the same with the library of `158f405f` | 555, with all but the refund | 0 in two runs |

**Cost.** Each frame of responses is looked through twice more at the node and once at the client, which was not timed.
The library of `158f405f` still says that the node is crowded. So do the metrics, since that library must decode a node's counters.

**What the fix brought.** A paused request reached the log, so with the refund a token could make every replica write up to 100,000 a second, whatever its rate.
The leader now refuses it before the log, and it counts against the token's refusals, as a dead shard's does. The test is `the_payments_that_a_pause_refuses_take_no_entries`. An old key is still looked up first, within the token's share of searches.

**What was tried.** The find's failures in the Python and TypeScript packages had gone with the fix of bug 475, and stay gone. To end the library's call at once lost on paper: the loop in the first guide would then spin.
