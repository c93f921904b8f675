# 2430. A cluster could make only 10,000 tokens in its life

**Found by** a review of the limits, on `0765af22`. Tokens of eight hours for 300 gates use them up in 11 days.

**Cause.** Nodes merge what they know of tokens, so one that a node had dropped would come back from any other.

**Fix,** in format 7. If a new token lacks room, the first shard's leader logs a time by which tokens have *lapsed*, and withdraws their orders in the same entry. That time only rises, and travels with the tokens. Each node forgets those that expire by then and are not revoked, and takes none in again.

| danger | why it is safe |
| --- | --- |
| An old disk or a late packet has the token. | Its expiry is not after the lapse, so no node takes it in. No clock is read for that. |
| A node has missed the lapse, has a slow clock, and lets the token in. | Once any token has lapsed, a leader tells the caller of a token that it does not know to try again. |
| Every clock is far ahead. | Only the first tenth to expire lapse, and only when the set is full. A new token must then expire after those. |
| A restore or a promotion goes back to before the lapse. | The tokens are back, and expired as they were. The lapse is an order, so any later cut has it. |
| A revoked token | It is never forgotten, so nothing about revocations has changed. |

**Not changed.** Revoked tokens count for ever. To forget one needs a generation on every token, and `revoked/` in the archive would still grow, which every restore copies while nothing serves. To raise the limit instead would have put up to 100 MB on every node, and the whole list in a waybill at each change.
`known_bug_2430_*` shows it. To forget a revoked token once it has expired was weighed, and not built: a revocation may travel without its expiry, the archiving of revocations goes by their count, and a confirmation under way expects its token to stay.

**Tests.** `expired_tokens_make_room_and_neither_they_nor_revoked_ones_come_back`, `nodes_agree_whether_they_hear_of_a_lapse_*` and `a_request_that_another_node_let_in_is_not_taken_if_its_token_may_have_lapsed`.

**Cost.** A command, an order, a message and a record. After a lapse each node is sent the whole list once. A forgotten token's 401 says "unknown" instead of "expired".
