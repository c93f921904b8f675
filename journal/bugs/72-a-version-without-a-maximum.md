# 72. The API's description allowed a version that a node refuses

**Found by** a test that CI runs.

**How it showed.** `schemathesis_finds_no_fault` failed in 2 runs of 8. In the one whose output was kept, a freeze named the version 15005537446603889670356992, which fitted the description, and got a 400.

**Cause.** `version` was the one integer in any request that had no `maximum`. The test draws its cases at random.

**Fix.** The description gives the greatest version that a node reads, 2^64 - 1. No answer has changed.

**Test.** `every_integer_in_a_request_has_a_maximum` in `crates/pennyrail/tests/clients/openapi/mod.rs`, which fails without the fix.

**What was tried to break it.** On real processes, freezes with the versions 2^53 + 1, 2^63 and 2^64 - 1 got 409, and those with 2^64 and -1 got 400. None changed the account.
