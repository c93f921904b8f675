# Batches over HTTP, derived keys, and what Schemathesis found

**The problem.** A caller who misreads an answer pays twice. Each addition to the API had to keep one rule: only a
422 *for that transfer* is final. We first counted a 400 as final too, and [that was wrong](../verification/bugs.md#following-the-guide-could-pay-twice).

**A malformed transfer in a batch.** Giving it an outcome of its own, and paying the rest, is the kindest. But the description
could then say nothing of what a transfer looks like, since anything would get a 200. So a malformed batch is refused whole.
That 400 is final for none of its transfers, as an earlier request may have made some, so it has its own code, `invalid_batch`.

**Keys from an order's number.** The ledger needs a key's date, so a hash of the number is not enough. The key is the
order's stored time and 74 bits of the number's SHA-256, which any language can do in three lines. Two orders of one payer
would have to share a millisecond and those bits to collide.

**Schemathesis** 4.32.5, with all its checks. The first run had five failures, and later ones two more.

| it found | we |
| --- | --- |
| a made-up cursor got a 503, and raised a false alarm | gave cursors check digits ([bugs.md](../verification/bugs.md#a-made-up-cursor-looked-like-a-damaged-archive)) |
| a made-up cursor gets a 400 | left it: only the ledger makes cursors |
| `250.0` gets a 400, though JSON Schema calls it an integer | left it: that caller may mean pounds |
| a payer who is the payee gets a 400 | left it: JSON Schema cannot compare two fields |
| a well-formed request can get a 422 | left it: that is what "insufficient funds" is |

What we left is excused case by case, in [`hooks.py`](../../crates/pennyrail/tests/clients/openapi/hooks.py), and not by allowing
every 400. So a run without that file and its settings does report these.

Preparing for it showed one more fault. A key dated in the future was retried for five seconds and then got a 503, though it
is the caller's mistake. It now gets a 409 at once, which is still not final.

**Making it dependable.** Its seed is fresh each time, so a rare mismatch fails a change that has nothing to do with it. We read
the parsers beside the description, and ran it with 12 times its usual cases.

| the API took, against its description | found by | we |
| --- | --- | --- |
| over 100 `payers`, if some were the same | a usual run | count them as they are given |
| `limit=`, with no value | the long run | describe it |
| a `limit` or a `cursor` twice; a UUID without hyphens; 40 digits of an id; `{"pay": null}` as a scope; a hair over 3,600 seconds | reading | refuse them |

One excuse in `hooks.py` was widened: an id of 39 digits may be over 2^128, which no readable pattern says, and that now covers
`payers` too. Then 102 usual runs passed of 102, six at a time, and so did one with 10 times the cases.
