# 366. Behind nginx, one waiting key failed its whole batch

**Found by** independent testing of the packages, on real processes.

**How it showed.** 198 of 200 fresh payments ended unknown, though all were paid.

**Cause.** nginx speaks HTTP/1.0 to a node, which then did not stream. It also buffers.

**Fix.** A node streams in HTTP/1.0 too, until the connection ends, and sends `X-Accel-Buffering: no`.

**Test.** `a_batch_is_streamed_through_nginx`, which speaks as nginx does.

**Cost.** Such a connection is not kept alive.

**What was tried.** Nothing else.
