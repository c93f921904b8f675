# 2124 and 2128. The Rust library stumbles on the limits of a small token

**Found by** independent testing of the callers, on `0765af22`. **Open.** No fix has been tried, and the project has no test of it.

- **2124.** A token may have one connection. After a cut of 10 s the node still counted the dead one, and `changes --follow` ended for good. The driver takes `TooManyConnections` for final, though it passes by itself.
- **2128.** `Client::connect` asks for the routes, which counts as 20 requests. So with `--rate 3` the first `pennyrail pay` failed after 5 s.
