# 2061. Denied deletes passed for an outage

**Found by** independent testing of ordinary use, on `0765af22`. **Fixed.**

**How it showed.** A key that may not delete got warnings of an outage.

**Cause.** S3 answers a deletion with 200, and an error for each key.

**Fix.** `AccessDenied` there is a denial, for every deletion.

**Test.** `a_deletion_that_is_denied_within_a_200_is_no_outage`.
