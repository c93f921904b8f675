# 2006. A promoted standby cannot read its history

**Found by** independent testing of ordinary use, on `0765af22`.

**How it showed.** With the guide's three regions, old keys and statements got 503 after a switch-over, and no history was archived.

**Cause.** An ancestor was reached with the plain variables, and every other place with its own. So the copy was written in one region, and sought in another.

**Fix.** `Location::connect` chooses the variables, so there is one way. The guide also sets the standby's `AWS_REGION`.

**Tests.** `an_ancestor_is_read_with_the_variables_that_it_was_written_with`.

**Cost.** None. The standby cannot see other machines' variables.
