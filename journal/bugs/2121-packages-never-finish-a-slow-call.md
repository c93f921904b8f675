# 2121 and 2122. The packages give up a list or an export that is merely slow

**Found by** independent testing of the callers, on `0765af22`. **Open.** No fix has been tried, and the project has no test of it.

- **2121.** With zones 60 ms apart and 32 shards, a list by label took a node 5 s. A package gives each of its six URLs 2 s, and doubles that only after a whole round, so 12 calls of 12 ended unknown. A page could end after half a second with a cursor, as the feed's does.
- **2122.** With an hour's files and a store of 25 ms, the first page of past balances took over 20 s. The packages stop after 10, and can neither give nor take a cursor, so four exports in a row failed. They could go on while the node says that it is searching.
