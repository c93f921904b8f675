# 392. Status and metrics say that there is room while every payment is refused

**Found by** independent testing by the guides, and of ordinary use, on `158f405f`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Hundreds of batches got 503, and `refusals_total` stayed 0. | The HTTP server refuses before the node sees a call. | It counts those, and the node adds them. | `batches_that_the_http_server_refuses_are_counted` |
| Health was `ok` meanwhile. | Findings came only from states, and an overload has none. | `payments_refused`, from two readings of the counters. One exhaustive match says which reasons count, and a test holds the alert to it. | `status_is_critical_while_payments_are_refused_for_a_reason_that_no_state_shows` |
| An outage of the archive stopped payments at an eighth of the budget that was shown. | The voters' memory is a second limit (bug 70). | A node shows the limit that will come first. | `status_is_critical_once_a_nodes_memory_stops_payments_in_an_outage_of_the_archive`, and `without_the_archive_all_of_a_nodes_shards_together_stop_at_its_limit` |
| With no lease, every key counted as served. | The gauge asked about neither the lease nor tied clocks. | It asks about both. | `no_key_counts_as_served_without_a_lease` |

`out_of_memory` is now critical, since it refuses holds and some capped payments.

**Cost.** `pennyrail status` takes a second longer once any node has refused a call. `load` waits at an eighth of the budget that is shown, so it pauses sooner on nodes with little memory. That was not measured.

**What lost.** Neither was built. A node could report its own recent rate, but that needs a new answer, and two readings work with nodes of every version.
A shard's even part of the memory would be a simpler budget, but one busy shard among quiet ones passes it with no harm.

**What is left.** The counters do not tell payments from reads. Under 10 refusals a second, only a reason with a state of its own is reported. A 429 for a token's own rate counts only among `http_responses_total`.
