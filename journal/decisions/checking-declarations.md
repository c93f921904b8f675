# Checking an operator's word at a restore

This was undone: see [A replacement always waits out the lease](always-wait.md).

**The problem.** `--stopped` and `--destroyed` waive the wait for the old leases. If they are false, two ledgers spend one balance ([bug 400](../bugs/400-a-false-declaration.md)).
Three of the project's own tests made that false declaration.

| option | verdict |
| --- | --- |
| Always wait out the lease | Safe, and it is the default. To remove the options would cost each planned restore 16.5 minutes. Not built. |
| **Dial the old nodes** | First rejected, since a backup has neither their addresses nor their secret, and the new nodes often take the same addresses. That was a wrong guess: nodes can list their addresses at the fence, a refused connection needs no secret, and the new nodes list theirs too. Added as the second check. |
| A node gives its lease back when it stops | It proves more, even against a later start. But a node that was killed gives nothing back, so every restore after a crash would wait, and a restart would lose its lease. Not built. |
| Each renewal writes a heartbeat | A write for each node every 30 s for ever, and a restore must watch for 30 s or trust a clock. Not built. |
| **A roll call at the fence** | A read for each node every 2 s, and 4 s for a declaration. It needs no clock and no new format. Chosen. |

**A doubt makes the restore wait, and does not refuse it.** What listens at an old address may be a proxy or a stranger, and the wait is always safe.

**What no check can see.** In each row the restore sees the same in both histories.

| the word is true | it is false | the only safe course |
| --- | --- | --- |
| The machines are deleted. | They are cut off from the fence and from the restore. | the wait |
| The nodes stay stopped. | They are started later, without their fence, and use the leases that they kept. | the wait |
| Their ports are closed. | A firewall, or another machine with that address, refuses for them. | the wait |
| The fence is gone, and there is no other restore. | Another has been made from another copy. | none, but to give the ledger up |

The old nodes cannot help, since promise 16 has them serve through an outage of the archive, which they cannot tell from a restore. The wait is the default. To force it would break promise 23's "unless the operator declares them stopped", on which released scripts rely,
and after `--old-place-gone` it would last over a week.

**A stranger at an old address** looks like a paused node, so the operator names it with `--reused` ([bug 671](../bugs/671-a-stranger-keeps-a-wait-from-ending.md)).
