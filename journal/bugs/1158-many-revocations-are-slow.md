# 1158. Many revocations are slow to restore, and to make

**Found by** independent testing, at `f8d9c9a7`, with a fence in a third place and a store of 25 ms.

**How it showed.** With 1,200 revoked tokens, `init --restore` of an empty ledger took 119 s, where 30 took 5 to 9 s. Revoking them from 24 callers took 113 s, with 536 answers of 503.
`7e23de0a` took 24 s and 8 s, but its restore revived 877 of them ([bug 763](763-a-copy-of-the-old-fence-ends-the-wait.md)).

**Cause.** Each revocation was written in turn, and a restore copies them to the new archive and again to the new fence.

**Fixed in part.** `47a33bfd` stores sixteen at a time. That was not timed, and has no test of its own.

**Open** for revoking many at once, which has not been run again.
