# 1158. Many revocations are slow to restore, and to make

**Found by** independent testing, at `f8d9c9a7`, with a fence in a third place and a store of 25 ms.

**How it showed.** With 1,200 revoked tokens, `init --restore` of an empty ledger took 119 s, where 30 took 5 to 9 s. Revoking them from 24 callers took 113 s, with 536 answers of 503.
`7e23de0a` took 24 s and 8 s, but its restore revived 877 of them ([bug 763](763-a-copy-of-the-old-fence-ends-the-wait.md)).

**Cause.** Each revocation was written in turn, and a restore copies them to the new archive and again to the new fence.

**Fixed.** `47a33bfd` stores sixteen at a time, and [bug 2144](2144-revoked-tokens-prolong-a-switch-over.md) has the restore's part. On `b3e6f29b`, 24 callers revoked 1,200 tokens in 25 s with no 503, in one run on busy cores with a store of 25 ms. `thousands_of_revocations_add_few_requests_in_turn_*` counts both on simulated time.
