# 320. A salvage leaves a new currency with a tiny supply

**Found by** independent testing of the operator's tools.

**How it showed.** A currency of 10^12 paid a top-up of 70, and its reserve's shard was lost before it had archived. The salvage made the currency with a supply of 70, and its creation then got 409 for ever.

**Cause.** Nothing told a supply that a salvage had made up from one that a caller had asked for.

**Fix.** Such a currency awaits its supply, and the report says so. The next creation issues the difference, once. The mark is a cursor at the reserve's key, so it moves with that key and needs no new record.
A salvage's backup now has format 5, so that no version restores it which would ignore the mark.

**What lost.** Leaving the currency out would take confirmed credits from healthy shards.

**Cost.** One cursor for each such currency.

**The test** is `a_currency_whose_creation_was_lost_gets_its_supply_when_it_is_created_again`. It also tries a supply that is too small, a repeat, and a second rise.
