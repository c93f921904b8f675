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

**What stays open.** Found by independent testing of the fixes. The restore revokes only the tokens in the backup, and a node learns the first admin's token from its credentials. So if the backup is from before the cluster had its present credentials, and the rehearsal's nodes are given those, the rehearsal confirms that live admin's payment. `known_bug_2171_nor_does_a_rehearsal_of_a_backup_from_before_the_credentials` shows it.
