# 2149. A roll of a quiet ledger names an old time

**Found by** independent testing of the operator's tools, on `0765af22`. **Open.** No fix has been tried, and the project has no test of it.

After 25 s with no payment, a roll said that requests might be lost from 19 to 23 s before the loss. None was, but an operator cannot tell that from a log that had stopped.
An idle round writes no waybill. A fix would write a small one every few seconds.
