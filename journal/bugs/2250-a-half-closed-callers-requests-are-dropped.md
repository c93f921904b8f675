# 2250. An idle node dropped the pipelined requests of a caller that had closed its sending half

**Found by** independent testing of the fix of [bug 2030](2030-abandoned-handshakes-keep-the-ledger-down.md). No release had it. **Fixed.**

**How it showed.** A caller wrote 1,000 payments to one connection, closed its sending half, and went on reading. It got about 731 answers, and then a reset. The rest were not paid.

**Cause.** A caller counted as gone once its last bytes were 750 ms old. Bytes that wait behind its own earlier requests age too.

**Fix.** The time counts from its last answer as well. A caller that has really left resets the connection at the first answer. It costs nothing.

**Test.** `every_pipelined_payment_is_answered_though_its_caller_has_closed_its_sending_half`. It was not run without the fix.
