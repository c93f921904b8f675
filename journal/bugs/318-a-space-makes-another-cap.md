# 318. A space after a cap's name makes a second cap

**Found by** independent testing of ordinary use, on `158f405f`.

**How it showed.** After 700 under `--cap fares:20270108:700`, another 700 was paid under `--cap 'fares : 20270108 : 700'`.

**Cause.** The command line trimmed the period and the maximum, but not the name.

**Fix.** It trims all three. In JSON and in the libraries a name is exact, like a reference.

**Cost.** The command line can no longer name a cap that begins or ends with a space, so its retry of such a payment from before the fix gets a conflict.

**Tests.** `spaces_around_the_parts_of_a_cap_are_ignored`. The case that first showed it was run again.
