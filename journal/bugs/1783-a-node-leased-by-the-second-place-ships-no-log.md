# 1783. A node that restarts while the fence's first place is away ships no log

**Found by** an attack on real processes. No release had it.

**How it shows.** It served by the second place, and a promotion 41 s later lost 486 payments.

**Cause.** A node writes nothing until the fence has said that the archive has not moved, and only the first place could say so.

**Fixed.** A move notes the archive's generation at the second place too. That place answers for an archive whose last link it has not barred.

**Test.** `either_place_gives_leases_and_a_promotion_waits_for_both`.
