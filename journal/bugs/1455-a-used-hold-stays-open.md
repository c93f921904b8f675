# 1455. A listed `still_held` of 0 is read as not told

**Found by** independent testing on real processes.

**How it showed.** A hold was used up by captures with `keep_rest`. After a salvage they were sent again out of order, and the hold stayed open and was captured once more. In the first order all is right.

**Cause.** `reinstate` takes 0 for "not told", which gives one value two meanings.

**Fix.** `ToldEffects` has an optional `still_held`, and `backups lost` writes it for every capture.

**Tests.** `a_capture_that_used_its_hold_up_ends_it_though_it_is_reinstated_first`, and the random test of 1452.
