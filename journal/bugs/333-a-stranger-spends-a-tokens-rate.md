# 333. Behind a proxy, a stranger spends a token's rate

**Found by** independent testing of tokens, rotation and TLS, on `158f405f`.

**How it showed.** HAProxy put a stranger's requests on a gate's connection. The gate got 429 for 437 of 450 payments.

**Cause.** A request with no token, and its refusal, were charged to the last token that the connection had shown.

**Fix.** A request is charged only to a token that it shows itself. One that shows none is its connection's last, as on any other connection, so it is still no cheap way to keep a node busy. Its body is not waited for, so it cannot keep a token's connections either.

**Cost.** A proxy, or a browser that reloads the dashboard, must connect again after such a request.

**Tests.** `a_stranger_on_a_tokens_connection_spends_none_of_its_rate`. The case that first showed it was run again.
