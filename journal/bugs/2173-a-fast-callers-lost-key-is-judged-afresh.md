# 2173. A fast caller's lost key is judged afresh

**Open.** Found by reading, while [lost keys were first held back](../decisions/restoring-paused.md#holding-lost-keys-back).

A restored cluster holds back keys up to the date at which it can first serve, and a key may be dated 10 s ahead. So a lost key passes if its caller's clock was fast, and the old cluster confirmed it within 10 s of that date. That needs a lease of under 100 s.

Holding back 10 s more would stop the new cluster's first payments until `resume`. Waiting 10 s more would lengthen every short outage by half. `--paused` has no gap.

**Test.** `known_bug_2173_*`.
