# 931. Beside a very slow store, reboots stop payments for over 10 s

**Found by** playing the case of [bug 148](148-a-slow-listing-ends-service.md) again on `7e23de0a`, with a store that takes 3 s for each request.

**Cause.** Probably the requests for [log marks](../decisions/log-marks.md). It has not been traced.

**Open,** with no test. It has not been run again since log marks were changed in format 6.
