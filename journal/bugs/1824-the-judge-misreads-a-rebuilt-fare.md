# 1824. The judge of a salvage took a rebuilt fare to owe too much

**Found by** three seeds of `unarchived-salvage`, the first 60000087. **The check was wrong.**

A fare of 7 had paid 1, and owed 6. Its debit was lost, and rebuilt from its credit. The retry was told just what the first call had been. But the judge gives every attempt the rebuilt debit's terms, which keep what is owed and have lost the amount that was asked for.

**Fix.** The checker gets those terms with nothing owed. The judge itself requires that a caller had asked for such a fare, that any answer to it had that figure, and that every retry is told the same. It had not compared those before.
