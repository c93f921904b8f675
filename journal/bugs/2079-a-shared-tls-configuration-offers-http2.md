# 2079. A shared `tls.Config` offered HTTP/2

**Found by** independent testing of the callers, on `0765af22`, [with several of its kind](2071-callers-that-wait.md). **Fixed.**

**How it showed.** Go got no answer through a balancer, given a shared `tls.Config`.

**Cause.** That offered HTTP/2.

**Fix.** It uses a copy that offers nothing.

**Test.** `TestAConfigurationThatOffersHTTP2*`.
