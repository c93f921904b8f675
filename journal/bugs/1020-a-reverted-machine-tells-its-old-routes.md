# 1020. A reverted machine tells a revoked token its old routes

**Found by** reasoning about the fix of [bug 18](18-revoked-token-works.md).

**How it shows.** A machine is reverted, or thawed, with its memory and its clocks, to a moment within 2 s of a check of its tokens. Until those 2 s have run out, or it hears any packet,
it gives routes and redirects to a token that has been revoked since. They are the routes that the token could have read at that moment.

**The cause.** The check is good for a time, and no clock of that machine shows that more has passed.

**The fix.** Every answer with a route waits for a check that began after its request came. That deleted the check's lifetime, its renewals, and the sleeps of a revoker and of a removal.
No design does with less than a round trip: until it hears a packet, a reverted machine has seen just what it saw at the snapshot, when the token was valid.

Three things keep that short. Requests that come together share a check. A request that must wait for a leader begins its check at once, so it runs beside the election or the handoff.
And rounds are 2 ms apart at first, where they were 20, and slow down only as the oldest request ages.

| option, on paper | why not |
| --- | --- |
| Keep the 2 s, and hear one other node with a fresh check | It is a round trip too, keeps the timer, and fails with two reverted machines |
| Relay the call, and send the route after its check | It doubles the work of a giver that is being split for its load |

**What it cost.** A round trip to the voters for each redirect and each "who leads?". With a dead voter, a busy shard takes two rounds, and an idle one 100 ms and a listing at the fence. A node whose callers need no route now checks nothing.

**The test** is `a_machine_that_is_reverted_with_its_clocks_tells_a_revoked_token_no_routes`, in `crates/sim/tests/suite/orders.rs`.
