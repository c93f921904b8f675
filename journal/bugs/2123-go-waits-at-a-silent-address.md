# 2123. Go does not pass over the silent addresses of a name

**Found by** independent testing of the callers, on `0765af22`. **Open.** No fix has been tried, and the project has no test of it.

It uses a plain `net.Dialer`, which tries addresses in turn for 2 s or more each. One silent address of three cost 3.3 s, and with five no payment was ever made. The other packages start a dial every 250 ms.
