# 129. A package hid the 503 of a revocation that was not confirmed

**Found by** a tester of the clients, as a lead, and reproduced with a proxy.

**How it showed.** A token revoked itself through the Python or TypeScript package, and got a 503, as it does while some shard has no majority. The package retried, the nodes refused the token, and the caller got only
`unauthorized`: "the token has been revoked". That reads as success, and lost the names of the nodes that may still take the token (G19). No success was ever returned.

**Cause.** A refusal of the token was final, even after an attempt that may have been its cause. And `NoAnswer` gave only the last node's reason, which may be a dead node's silence.

**The fix** is in each package's transport. A revocation that is refused its token after such an attempt ends in `NoAnswer`. Every `NoAnswer` also keeps the last reason that a node itself gave.

**The test** is `an_unconfirmed_revocation_of_its_own_token_is_no_refusal`, in `crates/pennyrail/tests/clients/packages/mod.rs`, in both languages. The wording of the error has no test.

**What it cost.** A revocation with a token that is simply wrong also ends in `NoAnswer`, if an earlier attempt had no answer. Its message has the refusal.

**What was tried to break it.** Another tester made 8 such revocations through the packages while a shard had no majority. Each ended in `NoAnswer`.
