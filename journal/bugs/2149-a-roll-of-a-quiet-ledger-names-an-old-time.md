# 2149. A roll of a quiet ledger names an old time

**Found by** independent testing of the operator's tools, on `0765af22`. **Fixed.**

After 25 s with no payment, a roll said that requests might be lost from 19 to 23 s before the loss. None was, but an operator cannot tell that from a log that had stopped.
An idle round writes no waybill, and with no write the two cannot be told apart.

**Fix.** If a round finds no news, and every voter agrees, the node notes in `log/idle` until when the last waybill's cut holds. A roll to that waybill names this time. A waybill every few seconds would have needed no new object, but each replay would read them all, and idle shards would be copied afresh for their sake.

**Test.** `a_roll_of_an_idle_ledger_names_a_time_from_after_its_last_waybill`.

**Cost.** An idle cluster writes one small object every 3 s, which in a bucket takes four requests. While a voter is away it writes none, and a roll names the old time.
