# 2101. A leader that woke from a pause gave a revoked token an old outcome

**Found by** independent testing of the core with credentials on, on `0765af22`. It broke promise 19. The answer was true, and nothing moved. **Fixed.**

**How it showed.** A leader was paused and cut off, and a token was revoked without it. On waking it answered that token's retry of a forgotten key, with the payer's balance.

**Cause.** Payments need no check of their token, "since they go through a log". A retry that the archive answers goes through none.

**Fix.** That answer now waits for a check of the token, as a redirect does. The check comes after the search, so a late key that is new pays nothing for it. A probe of a freeze, which tells a version, is checked too.

**Cost.** A retry of a forgotten key waits for one more round trip to the voters, which such retries share. It was not timed.

**The same mistake elsewhere.** Over the binary port, such a leader also said that a receipt was credited, that an account or a currency did not exist, and whether its feed had news.
A round of statuses for each would be dear. So these now ride on the next entry, as a read does (`Leader::tell`). A credit that was proposed after its request came needs no second entry.

"No news" is said ten times a second to an idle consumer. It takes an entry only if no majority has been heard since the question came. So packets that were delayed across a revocation can still let that one answer out.

**Its cost.** With credentials, one more commit for an opening that is probed, for news of the feed, and for a settlement whose credit was proposed before it was awaited. Under load they share entries. It was not timed.

**Tests.** `a_leader_that_has_just_been_cut_off_gives_no_outcome_from_the_archive` and `nor_does_it_tell_of_a_credit_a_missing_account_or_news`. Each was seen to fail without its fix.

**What stays open.** That "no news". `known_bug_2101_nor_does_it_say_no_news_on_the_word_of_delayed_packets` shows a leader that says it though no other node has heard from it since the question. Like the tests above, it revokes no token, since the leader could not tell.
