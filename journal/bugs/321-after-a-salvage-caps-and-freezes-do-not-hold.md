# 321. After a salvage, a cap can be exceeded and a frozen card can pay

**Found by** comparing the salvage's guide with the promises. **It is open, and no fix has been tried.**

**Cause.** A credit shows no rules, so a rebuilt debit counts against no cap. An exposed range takes new payments before its lost freezes have been sent again.

**A sketch.** Mark each exposed range with a cursor, and defer its keys from after the salvage until the operator lifts the mark. Let the first retry of a rebuilt payment count its cap, which needs a record that it has.

**The tests** are the two `known_bug_321_*`, which are expected to fail.
