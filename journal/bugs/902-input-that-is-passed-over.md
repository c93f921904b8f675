# 902. `?dry_run=true` paid

**Found by** trying a wallet's work as a new user would, on `7e23de0a`.

**How it showed.** `?dry_run=true` paid, `?atomic=true` paid half a batch, and `?at=` gave today's balance. A body sent with a release was passed over too, so `{"amount": 1}` freed a whole hold.

**Cause.** Only statements and the feed looked at their query. Every other handler had to remember to refuse, and none did.

**Fix.** `http::input` checks every request, on the fast path and in the router, against the API's description. So a new route takes nothing that it does not describe. A second table of routes lost, since it could drift.
`If-Match` and its like are of the same kind, and are refused on a change. `{}` and `null` pass where no body is read, since generated clients send them. Other unknown headers pass, since proxies add their own.

**Test.** `every_route_refuses_the_parameters_and_the_body_that_it_would_not_read` walks the description, and `a_change_with_a_condition_that_nothing_tests_is_refused`.

**Cost.** One more pass over a change's header names, which was not measured. A probe that adds a parameter to defeat caches now gets 400.
