# Gaps in history at a salvage

## The problem

Bugs 421, 422, 424, 550 and 552 each guessed what an unreadable file held, by a date, by a sum, or by taking it for empty. Two fixes in a row only moved the date.

## The options

| option | verdict |
| --- | --- |
| Rebuild a doubtful debit if the money does not add up | It gave surviving payments a second outcome (bug 422). |
| The same, unless the survivor has outlived the credit (6d3adcf0) | An idle shard outlives nothing (bug 424). |
| Only write the money off | The key pays again once the file is back, or at once if the file had its credit. |
| Refuse the salvage | A file that is lost for good would leave none. |
| Leave the keys undecided | **Chosen.** A cursor keeps a date for each exposed range. An older key that the history lacks is never judged afresh. |

| the answer | verdict |
| --- | --- |
| "the archive cannot be read" | Chosen at first. It held an HTTP call for 5 s, and told its caller to try again, for ever. |
| `idempotency_conflict` | It would end every caller's loop. But a 422 says that these contents have not paid, and they may have. |
| a new reason, code and `PayError` | A released library cannot decode it, and a `match` that follows the guide would no longer compile. |
| `Invalid` with a fixed text, which HTTP gives as 409 `conflict` | **Chosen.** Every released client returns it at once, with the text, and takes it for no outcome. A caller's own endless loop still needs a person. |

Keys stay undecided even if the money adds up, since a missed credit and a missed debit of one fare cancel out.

## The cost

- Lost payments up to that date cannot be sent again under their keys, even those that the file never had. A gap in a range's own history blocks only the dates of keys that a credit shows.
- The date is 15 s after the gap's last entry: 10 by which a key may be early, and 5 between clocks. After a step back of the clocks it is no earlier than the salvage. A key from a caller whose clock was as far ahead as the lost shard's could still be later.
- Loads and refills are exempt, since they could never choose other keys. At worst they move the reserve's own money twice.
- Each new payment looks up one more cursor, which was not timed.
