# 350. A zone that is cut off holds freezes, closings and look-ups for 5 s

**Found by** an independent record of clients' requests, on `158f405f`.

**How it showed.** Payments got their 503 in 50 ms. A freeze, a closing, a look-up or a page of the feed got it after 5 s, with `Retry-After: 1`.

**Cause.** Only the fast path knew that the node heard no other zone.

**Fix.** `router::serve` sends the caller away once the node is cut off and the handler has had 250 ms. That covers every path under `/v1/` but status, nodes, shards and fleet, so a new route cannot be forgotten.
The handler runs on, so its calls still count against the token. Ending the calls of the router's client, as the fast path does, was rejected: `/healthz` uses that client too.

**Cost.** A cut of half a second now gives a 503 to a refill or a long poll that would have outlasted it.

**Test.** `a_zone_that_is_cut_off_soon_sends_its_http_callers_away`. It pauses the other zones, because a drill's `isolate` does not cut the router's own connections: a page of the feed got through it.
