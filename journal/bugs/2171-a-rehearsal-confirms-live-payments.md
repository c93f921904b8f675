# 2171. A rehearsal confirms live tokens' payments

**Found by** a review of the documents, which only warned of it.

**How it showed.** An application that reached a rehearsal by mistake was told that it had paid.

**Cause.** A rehearsal has the live tokens.

**Fix.** At a rehearsal's nodes every token but an admin's only reads. Narrowing the stored grants was tried first, in `74b4cedc`. The shards hold the grants too, and a token with two is revoked.

**Open.** An application that has an admin's token, or a cluster with no credentials, is still confirmed. Demanding `rehearsal=true` of each write would end that, but needs a new form of each in all four libraries.

**Tests.** `a_rehearsal_takes_no_payment_from_an_applications_live_token`. The rest is `known_bug_2171_*`.

**Cost.** A rehearsal of an application's payments needs an admin's token.
