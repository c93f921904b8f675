# 2171. A rehearsal confirms live tokens' payments

**Found by** a review of the documents, which only warned of it.

**How it showed.** An application that reached a rehearsal by mistake was told that it had paid.

**Cause.** A rehearsal has the live tokens.

**Fix.** At a rehearsal's nodes every token but an admin's only reads. Narrowing the stored grants was tried first, in `74b4cedc`. The shards hold the grants too, and a token with two is revoked.

That left an admin's token, and a cluster with no credentials. Now the restore revokes the backup's admins in the rehearsal, and a rehearsal's node refuses to start without credentials. A revocation needs no new state, and wins over the shards' copies of a grant.

| other option for admins | verdict |
| --- | --- |
| Demand `rehearsal=true` of each write | It needs a new form of each write in all four libraries. |
| Only the nodes' secret pays | A rehearsed application would hold the live nodes' secret, and the token of `up --restore` would stop paying. |
| Mark the tokens that a rehearsal makes | It changes the format, and cannot mark a first token. |

**Tests.** `a_rehearsal_takes_no_payment_from_*` and `a_rehearsal_does_not_start_without_credentials`. Each was seen to fail without its fix.

**Cost.** A rehearsal's payments need an admin's token of its own, or the nodes' secret. A live admin cannot read there either. A rehearsal that 0.3.0 has founded keeps its live admins.

## A backup from before the credentials

**Found by** independent testing of the fixes. The restore revoked only the tokens in the backup, and a node learns the first admin's token from its credentials. So a rehearsal of a backup from before the cluster had its present credentials, whose nodes were given those, confirmed that live admin's payment.

**The first fix** also revoked the admins that the live archive named, by its newest waybill and backup. It is in `9d20bb0e`. But the archive names a new first token only seconds later, and its test failed 7 times of 7 on idle cores.

| option | verdict |
| --- | --- |
| Live nodes name their first token in the archive before they serve | They would wait for the store, and the live ledger may get the credentials only after the restore. |
| Take a first token from credentials that are newer than the restore | Those too may be given to both. |
| **Take one only from credentials that were made for a rehearsal** | Chosen. It depends on no order of events, and the reading of the live archive is gone. |

**Fix.** `up --restore` puts a file `for-rehearsal` among the credentials, if it makes them itself. A rehearsal's node takes no first token from any others.

**Test.** `a_rehearsal_takes_no_payment_from_the_first_token_of_credentials_that_it_shares`.

**Cost.** A rehearsal on separate machines needs the nodes' secret, or a token made with it, even if its credentials are new. Whoever gives a live ledger the credentials of `up --restore` has one admin at both.
