# 2431. A standby could take a cut whose file went with its archive

**Found by** `a_region_that_is_lost_under_load_and_handoffs_costs_only_its_last_seconds`, once, on busy cores. The promoted cluster's first backup lacked a file of history.

**Cause,** by reading, since that run's folders were gone. The test deletes the primary's archive. A standby that has just read a waybill then finds its file missing, takes that for a file which the primary has lost, and goes on to the cut that needs it.

**Fix.** A file counts as lost only if it is still missing 3 s later, and the archive still has its owner.

**Test.** `a_file_that_goes_a_moment_before_the_rest_of_its_archive_is_not_passed_over`.

**Cost.** A file that is truly lost holds the standby back for 3 s, once. A deletion that takes longer to reach the owner is not noticed.
