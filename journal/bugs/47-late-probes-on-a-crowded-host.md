# 47. Probes at one node were late on a crowded host

**How it showed.** In [seed 31 of the outside check](../verification/independent-check-wallet.md#the-open-findings), at a load average of 850 on six cores, 35 probes took up to 2.4 s (promise 8). All went to one node in one second.

**Cause.** Unknown. That node's event loop was on time. Other processes on its cores waited up to 3 s to run, so an HTTP thread that waited likewise would fit, but those threads are not traced.

**Open.** The seed has passed twice since, on quiet machines, which explains nothing. We did not crowd a machine like that again.

**Test.** None shows this failure. The nearest is that of [saturated machines](37-other-limits-of-time.md#saturated-machines-open), which breaks the same promise for want of CPU.
