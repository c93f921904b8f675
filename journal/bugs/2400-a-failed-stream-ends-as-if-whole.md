# 2400. A streamed answer that fails ends as if it were whole

**Found by** a review of the code of `0765af22`. **Fixed.** Only a drill's controls stream through the router, so no caller has met it.

**Cause.** The router took a body's error for its end, and sent the last chunk.

**Fix.** The connection closes without that chunk. It costs nothing.

**Test.** `a_stream_that_fails_does_not_end_as_if_it_were_whole`.
