# 1950 and 1951. What the manual left out about closings

**Found by** independent testing on real processes, on `da12cf7d`. No promise was broken, and the manual now says each of these.

- **1950.** A closed account shows no totals of caps, since it can pay nothing more. Somebody who carries a day's cap over to a new card must read it first.
- **1951.** A sweep of 1,000 `main` and 200 `promo` was refunded whole. The refund credited both pockets rightly, but drew all 1,200 on the refunder's `main`, which came first in its default `draw`. So 200 of that account's cash had become promotional credit.
  A better default takes back the very shares that were credited. That changes what a logged command does, so it needs a new format. Reordering the default would only move the error, and turn credit into cash. Partial refunds with a `draw` each give the exact result.
- The API's description said that a list of open holds has `drawn`. Only an opening's answer does.

**1951 is fixed** in format 7, since it was a wrong result under the defaults. A refund that names no `draw`, of a payment that credited several pockets, takes back the very shares that it undoes. Fees come from what is left.
The cost is that it is rejected with `funds_held` if one of those pockets is short, where it used to make that up from another. With `up_to` it pays as far as the pockets reach.
The test is `the_refund_of_a_closing_takes_back_the_very_shares_that_it_gave`.
