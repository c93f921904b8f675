# 375. SIGTERM dropped a request that waited for an event

**Found by** independent testing of the feed, on real processes.

**How it showed.** The node waited 2.5 s, and closed the connection unanswered.

**Cause.** Nothing told the handler that the node was stopping.

**Fix.** Half a second after the signal it gets a 503.

**Test.** `a_node_that_stops_answers_a_request_that_waits_for_an_event`.

**Cost.** None.

**What was tried.** An empty page from a fresh read was not built, since from `now` it could skip an event.
