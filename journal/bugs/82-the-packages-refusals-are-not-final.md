# 82. In Python and TypeScript, a release's 404 and a freeze's 409 were not final

**Found by** a tester of the clients, on real processes.

**How it showed.** In three ways (D13, D14, G25, G26).

- A call's first attempt waited at a paused node, and its second was refused elsewhere. The package raised that refusal. The node woke, and then released a hold that had been opened since, or thawed an account that had been frozen since.
- A freeze took effect, its answer was lost, and the retry's 409 was raised, since the token could not read the account.
- With no fault at all, a freeze that named a stale version was reported as made, if somebody else had made the same change.

**Cause.** [Bug 16](16-freeze-answered-409.md) made each request's refusal final, but a package sends several. It guessed from a read whose change it was, whether or not an attempt had been lost.

**Fix.** The transport says whether an earlier attempt may have reached a node. If none has, a refusal stands. Otherwise a 404 or a 409 becomes `NoAnswer`, unless the account shows the opposite change from that very version.
All attempts at a freeze have one `Idempotency-Key`, from which a node derives the nonce that the account remembers. So the ledger recognises the retry, and the package no longer guesses.

**Tests.** `a_refusal_is_final_only_if_no_attempt_can_still_take_effect` and `a_freeze_succeeds_only_if_it_made_the_change`, in `crates/pennyrail/tests/clients/packages/mod.rs`, in both languages. The first cases now pass.

**Cost.** More calls end in `NoAnswer`, among them any freeze whose answer is lost at a node of the last release. The HTTP API has one more optional header. No format has changed.

**The first fix caused a bug.** It took only a UUIDv7 for that key, so a freeze with a gateway's own key, which the last release ignored, got 400. A second tester found that. Any text now does:
see `freezing::a_repeat_over_http_is_recognised_by_a_key_of_any_text`. A sentence that we had added to the guide was wrong too: such a repeat gets 409, and not 503, once the account has been changed again.

**What was tried to break it.** On real processes a freeze was repeated at another node with its key, with a rival's key, after a further change, and with keys that are no UUIDv7, which showed the two faults above. The keys that had been refused are now served. The packages' handling of a late release or thaw was only read.
