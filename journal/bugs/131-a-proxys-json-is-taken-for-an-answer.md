# 131. The packages took a proxy's own JSON for the ledger's answer

**Found by** a tester of the clients, on real processes.

**How it showed.** The first of three nodes was behind a proxy that answered some requests itself. Both packages did all of this (D31).

- After `200 {"message": "down for maintenance"}`, a freeze, a revocation and a release returned normally. None had reached a node.
- After a 422 problem with the code `duplicate_request`, a payment that had settled was "rejected", which invites a second payment.
- After a 502 problem, a payment was "unknown" at once, and the two sound nodes were never asked.

**Cause.** A call without a key took any 2xx with a JSON object for its success, and one with a key asked only for that key as `id`. Any string passed for a problem's code, and any 422 for a rejection.

**Fix.** Each call names the fields of its success, which must be a 200 or a 201. A release takes a 204 and nothing else. A problem must have a code that the package knows, with that code's status.
After anything else the call moves on. Only a `RejectionCode` is a rejection. `clients/generate` writes both lists of codes from the OpenAPI description.

**Tests.** `a_proxys_own_success_is_no_answer` and `a_proxys_own_problem_is_no_answer`, in `crates/pennyrail/tests/clients/packages/mod.rs`, fail in both languages without the fix.
All 10 of the first cases now get the right answer, also from nodes of the last release.

**Cost.** A code that a later release adds looks like a proxy's. A call that gets it from every node is retried until its timeout, and ends as unknown or in `NoAnswer`, whose message has the code and the detail.

**What no check can see.** A proxy that gives the very answer that a node would is believed: a 204 to a release, or one of the ledger's codes with its status. The last release marks its answers in no other way.

**What was tried to break it.** Another tester reran the first cases, and 10 of 10 passed. In 43 calls in each language, with two tokens and on both releases, no real answer was taken for a proxy's.

## A proxy's own 204

A node's 204 to a release now names the hold in `Idempotency-Key`, and both packages demand that. The request has no such header that a proxy could echo. `a_proxys_own_204_is_no_release` fails in each language without the fix.
A 200 with a body would have broken programs that expect a 204. The cost is that the new packages get no answer to a release from older nodes, or through a proxy that drops the header. A proxy that uses one of the ledger's codes with its status is still believed.
