# 940, and 942 to 945. Lesser faults that callers meet

**Found by** trying `7e23de0a` as a new user would. 940 is **fixed** from format 6 on by `owed` ([pockets-and-fares.md](../decisions/pockets-and-fares.md)), and `fares::a_fare_keeps_to_the_least_of_its_caps_and_says_what_the_funds_left_owing` tests that. The others are **open**, and none has a test.

| bug | how it shows |
| --- | --- |
| 940 | Two riders pay 280 with `up_to` and a cap. One has 140 left of its funds and its cap, and the other only of its funds. Both are told "140 paid, balance 0", though only the second still owes. |
| 942 | A payment from `cashier:EUR` is sent again with another amount. The conflict says to look its key up, but names no payer, and the look-up under `cashier:EUR` gets 400. |
| 943 | A Go client from `openapi-generator` fails a whole page of the feed if one event has a type that it does not know. The guide asks consumers to pass over those. |
| 944 | `npm install` of `clients/typescript` succeeds, but nothing has built the package, so it cannot be imported. A git URL fails outright. |
| 945 | HAProxy's default `OPTIONS` probe gets 405. An archive folder without hard links "cannot be reached". A key with the UUIDv7 layout of early drafts is told to check its clock. |
