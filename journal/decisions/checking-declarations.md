# Checking an operator's word at a restore

**The problem.** `--stopped` and `--destroyed` waive the wait for the old leases. If they are false, two ledgers spend one balance ([bug 400](../bugs/400-a-false-declaration.md)).
Three of the project's own tests made that false declaration.

| option | verdict |
| --- | --- |
| Always wait out the lease | Safe, and it is the default. To remove the options would cost each planned restore 16.5 minutes. Not built. |
| Dial the old nodes | A backup has neither their addresses nor their secret, and the new nodes often take the same addresses. Not built. |
| Each renewal writes a heartbeat | A write for each node every 30 s for ever, and a restore must watch for 30 s or trust a clock. Not built. |
| **A roll call at the fence** | A read for each node every 2 s, and 4 s for a declaration. It needs no clock and no new format. Chosen. |

**What no check can see.** A node that is cut off from its fence sends nothing to any place that a restore can reach, and neither does one that has stopped. So a restore must treat the two alike.
If it serves at once in the one case, it does in the other. The cut-off node cannot stop at once either, since promise 16 has it serve through an outage of the archive, and it cannot tell an outage from a restore.
The only safe course is the wait, which an operator gets by giving no option. A false `--without-fence` is alike: two restores that share no place cannot learn of each other.
