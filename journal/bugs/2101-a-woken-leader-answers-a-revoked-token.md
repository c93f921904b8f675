# 2101. A leader that woke from a pause gave a revoked token an old outcome

**Found by** independent testing of the core with credentials on, on `0765af22`. It broke promise 19. The answer was true, and nothing moved. **Fixed.**

**How it showed.** A leader was paused and cut off, and a token was revoked without it. On waking it answered that token's retry of a forgotten key, with the payer's balance.

**Cause.** Payments need no check of their token, "since they go through a log". A retry that the archive answers goes through none.

**Fix.** That answer now waits for a check of the token, as a redirect does. The check comes after the search, so a late key that is new pays nothing for it. A probe of a freeze, which tells a version, is checked too.

**Cost.** A retry of a forgotten key waits for one more round trip to the voters, which such retries share. It was not timed.

**The same mistake elsewhere.** Over the binary port, such a leader also said that a receipt was credited, that an account or a currency did not exist, and whether its feed had news.
A round of statuses for each would be dear. So these now ride on the next entry, as a read does (`Leader::tell`). A credit that was proposed after its request came needs no second entry.

**Its cost.** With credentials, one more commit for an opening that is probed, for news of the feed, and for a settlement whose credit was proposed before it was awaited. Under load they share entries. It was not timed.

**"No news"** is said ten times a second to an idle consumer, so an entry for each would keep an idle cluster writing. At first it went out if a majority had been heard since the question came, which delayed packets could feign. It now waits for the ordinary check of a token, whose questions are sent afterwards. All of a node's waits end on one beat, so they share ten rounds of statuses a second. That is the cost, for a node with idle consumers. While a voter is away each check also lists the fence's revocations, and takes 100 ms more.

**Tests.** `a_leader_that_has_just_been_cut_off_gives_no_outcome_from_the_archive`, `nor_does_it_tell_of_a_credit_a_missing_account_or_news` and `nor_does_it_say_no_news_on_the_word_of_delayed_packets`. Each was seen to fail without its fix. They revoke no token, since the leader could not tell.
