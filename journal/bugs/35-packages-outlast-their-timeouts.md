# 35. The packages outlasted their timeouts, and never got the outcome of a key without hyphens

**Found by** the review of `c61c1d0`.

**How it showed.** The TypeScript package waited five minutes for the rest of an answer. The Python one took 23 s over an answer that trickled in.
Both paid with a key that had no hyphens, and called the outcome unknown for ever.

**Causes.** With `redirect: "error"`, Node.js 20 can collect what joins an abort signal to the body. The timeouts of httpx are for each read.
Both packages compared the answer's key with the caller's as text.

**Fixes.** The TypeScript package uses `redirect: "manual"`, and a redirect is then an answer that is not the ledger's. The Python package gives each
connect, handshake, write and read only the time that its attempt has left. Both compare keys by their digits.

**Tests.** `packages::an_answer_that_stalls_or_trickles_is_given_up` and `packages::a_key_has_its_outcome_however_it_is_written`, in each language. Without the fixes
three fail, and the first hangs in TypeScript. The three first cases now pass.

**Cost.** The Python package depends on httpcore in place of httpx, which does not let a caller wrap its sockets. The look-up of a host's name is still bounded only by the system's resolver.

**What was tried to break it.** Its tests ran 20 times on busy cores, in both languages. Both transports were read, and nothing was found.
