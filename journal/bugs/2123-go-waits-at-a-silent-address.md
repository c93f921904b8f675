# 2123. Go does not pass over the silent addresses of a name

**Found by** independent testing of the callers, on `0765af22`. **Fixed.**

It used a plain `net.Dialer`, which tries addresses in turn for 2 s or more each. One silent address of three cost 3.3 s, and with five no payment was ever made.

It now starts a dial every 250 ms, as Python does, at the cost of a few more dials. The test is `TestSilentAndClosedAddressesArePassedOver`. It tests the new function, so only the script that found the bug was seen to fail.
