# 2566. A Go client's own idle connection locked its payments out

**Found by** independent testing of the packages. It came from [the fix of 2073](2071-callers-that-wait.md), and no release had it.

**How it showed.** With a token of one connection, about half of the clients that had read some statements at once then ended a payment as unknown.

**Cause.** Each kind of call has its own connections, and payments borrow none. The token's only one stayed idle among those of statements.

**Fix.** When a node refuses a connection for the token's limit, the client closes its idle ones there. It goes by the refusal's words, since a token's rate has the same code, and each of those refusals would cost a handshake.

**Test.** `TestAnIdleConnectionOfAnotherLaneGivesWayToAPayment`, against a staged node. No test fails if a node changes those words.

**Cost.** Such a payment still waits for the refusal's `Retry-After`.
