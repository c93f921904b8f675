# 2124 and 2128. The Rust library stumbles on the limits of a small token

**Found by** independent testing of the callers, on `0765af22`. **Fixed.**

- **2124.** A token may have one connection. After a cut of 10 s the node still counted the dead one, and `changes --follow` ended for good. The driver took `TooManyConnections` for final, though it passes by itself. A call now treats that node as out of reach, dials it once a second, and gives that reason at its deadline. A follower goes on. The test is `a_call_and_a_follower_wait_until_their_token_has_a_connection_to_spare`.
- **2128.** `Client::connect` asks for the routes, which counted as 20 requests. So with `--rate 3` the first `pennyrail pay` failed after 5 s. A connection's first such question now counts as one. The test is `connecting_leaves_a_small_rate_to_the_first_payment`.

**Cost.** A caller that is over its limit on connections for good hears so after its timeout, and not at once.
