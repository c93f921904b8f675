# 2056 and 2410. No alert fired in a pause, and status did not show every pause

**Found by** independent testing of the operator's tools, on `0765af22`, and 2410 by reading. **Fixed.**

**Cause.** The rule listed the reasons that page, and `paused` was split from one of them without being added. Status asked for pauses only in a restored cluster, though `pennyrail pause` works in any. Nothing showed that a restored cluster holds lost keys back.

**Fix.** The rule lists the reasons that do not page, so a new one pages. `RefusalsPersist` fires for a refusal that lasts 15 minutes at any rate over one in 10 s. Pauses and held keys have gauges, alerts and findings, and overdue holds have a gauge and a note. Held keys were at first a warning, but the steps of a restore run status before `resume`, so they are a note too.

**Tests.** `every_reason_for_which_a_payment_can_be_refused_for_long_fires_an_alert` runs `promtool` over each reason that the program has. `a_pause_shows_in_status_and_in_the_metrics` needs no payer. `the_lost_key_of_a_caller_with_a_fast_clock_is_held_back` and `a_hold_that_outlasts_its_date_is_shown_as_overdue_until_it_ends` have the two backlogs.

**Not shown:** the lag of the index of searches, which only the archive knows.

**Cost.** A scrape and a survey make two more calls to each node that leads.
