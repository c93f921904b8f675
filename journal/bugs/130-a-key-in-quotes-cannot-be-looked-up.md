# 130. A key in quotes could pay, but not be looked up

**Found by** a tester of the clients, as a lead, and reproduced through both packages.

**How it showed.** A payment or a hold was made with its key in quotes, as the IETF's draft writes it. The same text got a 400 from a look-up (D7) and from a release. A capture and a refund read it in the same way.

**Cause.** Only the header `Idempotency-Key` had its quotes taken off.

**The fix.** They are taken off wherever a key is read, in `crates/types/src/transfer.rs`. So are the spaces around it, which HTTP drops from a header.

**The test** is `a_key_in_quotes_is_taken_by_every_call`, in `crates/pennyrail/tests/clients/packages/mod.rs`.

**What it cost.** Nothing. A node of the last release still answers 400.

**What was tried to break it.** Another tester made 43 calls in each language, with two tokens and on both releases, against the fixes of bugs 129 to 131. Nodes of the last release still refuse a quoted key in a path.
