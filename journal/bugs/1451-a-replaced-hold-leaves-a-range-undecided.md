# 1451 and 1453. One replaced hold left a whole range's earlier keys undecided

**Found by** independent testing on real processes, at `523ff435`.

**How it showed.** In a salvage's window a hold was replaced, and its successor captured. Another wallet's confirmed, listed payment then got 409 for good, though no file was lost. After two replacements the first hold stayed open, and was captured again (1453).

**Cause.** To keep a duplicate from opening the replaced hold, the salvage left its key undecided. A shard can do that only for all keys up to a date.

**Fix.** That key is left to the pause, like any other lost hold's. Listed as `replaced`, it ends the hold before it and takes no money. If it is not listed, a late duplicate opens it afresh, which is a loss within the window that the salvage names.

**Tests.** `a_hold_that_was_replaced_and_captured_leaves_no_earlier_key_undecided`. `a_rebuilt_capture_leaves_what_it_had_kept_*` had asserted the cause, and now reinstates that hold. That change has had no second reader.

Its finder repeated both on `314119ce`, and they held. The guide did not name `replaced` among a hold's endings, so one who followed it left that hold open (1457). It does now.

**In format 7** no list is needed for either. A capture's credits also keep the openings of up to eight holds that its own had replaced, and a salvage writes those again, so each has ended. A ninth is still left to the list.
A capped payment's credits keep its caps, so a salvage counts a rebuilt fare at once. Before, only its caller's retry did, and the payer could exceed the cap. The tests are `no_duplicate_opens_a_hold_that_*` and `a_rebuilt_fare_is_counted_*`, and the seeds' judge now expects the count from the salvage on.

**Cost.** Every capped payment's credit has a breakdown, which those with `drawn` or `owed` had already. That is about 250 bytes in memory until it is forgotten, and one more row in the archive. The effect on the rate of fares has not been measured.
