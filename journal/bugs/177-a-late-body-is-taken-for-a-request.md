# 177. The rest of a late body was taken for a request

**Fixed.** It came with the edge, so no released version has it. It was found by [reading](../verification/request-path-read.md), and was never seen on a running node.

**How it showed.** A body that timed out could be served as the connection's next request. That request also kept the connection open, so the first one's response could pass for its own.
It needed a valid token, a body that is 20 s late, and a worker with more input than one pass reads. Behind a proxy that shares connections, one caller could then have got another's response.

**Cause.** A worker asked whether a connection had input when it queued it, and not again at its turn. A review between the two could give up on the body, and the turn read a head in any stage that it did not name.

**Fix.** A turn reads nothing while a response is being made or has yet to leave.

**Test.** `a_body_that_times_out_while_it_waits_for_its_turn_is_not_taken_for_a_request`, in `crates/server/src/clients/http.rs`. It calls the review and the turn in that order, since a test on real processes cannot time them.
