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

**Fix.** The restore also revokes the admins that the live ledger has now. It reads them from the newest waybill and the newest backup, of the source and of every cluster before or after it. That works on the archives of 0.3.0.

To take no token at all from a rehearsal's credentials would be simpler. But the first token of credentials that were made for the rehearsal would then be refused, and `up --restore` would need another way in.

**Test.** `a_rehearsal_refuses_a_later_admin_that_the_live_archive_names`.

**Cost.** A few reads. A token that the rehearsal had first, and that its operator later gives to the live ledger too, is an admin's at both.

**Still open.** The live ledger's archive names a new first token only with its next waybill or backup. A rehearsal that is restored before that, from an older backup and with the same credentials, takes that token.
The test raced with this. It passed on busy cores, and failed 7 times of 7 on idle ones. `known_bug_2171_*` is its old form.
To try next: have a rehearsal take a first token only from credentials that were made after its restore, or that `init` was shown.
