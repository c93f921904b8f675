# 9. After a fork the Python package reported `Rejected` for a payment that had settled

**Found by** the review of `c61c1d0`.

**How it showed.** Two workers inherited one client. In 20 forks, 11 payments were reported as rejected and were settled in the ledger.

**Cause.** The workers shared a pooled socket, and read each other's answers. A 201 was checked against the key, but a 422 named none.

**Fix.** A pool belongs to the process that made it (`clients/python/src/pennyrail/_connections.py`). A rejection now names its key in the header `Idempotency-Key`,
and both packages ignore one that names another.

**Tests.** `packages::forks_of_one_python_client_each_get_their_own_answers`, and the reply `Crossed` in `packages::spoiled_answers_are_never_taken_for_rejections`.
Both fail without the fix. The first case now shows 0 in 20 forks.

**Cost.** One more header in a rejection.

**What was tried to break it.** The test of forks ran 20 times on busy cores. The pool was read for a way to share a socket or a deadline between forks or threads, and none was found.
