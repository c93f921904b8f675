# 2121 and 2122. The packages give up a list or an export that is merely slow

**Found by** independent testing of the callers, on `0765af22`. **Fixed.**

- **2121.** With zones 60 ms apart and 32 shards, a list by label took a node 5 s. A package gave each of its six URLs 2 s, and doubled that only after a whole round, so 12 calls of 12 ended unknown. Lists, searches, exports and audits now give a node 4 s more. A silent node is left as soon as before. The test is `a_call_that_goes_through_many_shards_is_given_longer`.
- **2122.** With an hour's files and a store of 25 ms, the first page of past balances took over 20 s, and the packages stopped after 10. They now ask again while the node says that it is searching, for 30 timeouts at most, as the command line does. The test is `an_export_outlasts_its_timeout_only_while_its_search_goes_on`.

The packages know that answer by its words, which the test takes from the node's own type. A new code would have been unknown to every program for 0.3.0. An empty page with the same cursor would never end beside a store that hangs.

**Cost.** A node that dies after its pulse holds such a call for up to 6 s, unless another call finds it silent. An export can take 5 minutes to fail.
