# Beginning a restore paused

A lost key that came between a restore and `pennyrail pause` was judged afresh, so an `up_to` payment could pay another amount for good.

| option | verdict |
| --- | --- |
| `init --restore --paused` | **Chosen.** The empty shard that says what to load carries the pause's cursor, and is paused in the entry in which it first serves. No stored record changes. |
| Every restore begins paused | A program that follows the last release's guide never runs `resume`, so its ledger would take no payment. |
| A field of the load's plan, or of the cluster's origin | Both are frozen, and would need successors. |

`up --restore` has no such option, since it only rehearses. The test is `a_restore_that_begins_paused_*`.
