# Changed tests of HTTP, permissions and the feed

| test | change | why |
| --- | --- | --- |
| `known_bug_590_*` | It is now `a_consumer_that_has_a_lost_payment_gets_no_event_until_it_rewinds_and_then_counts_it_once` | It asserted what no system can do. The new one has the same history, and asserts that HTTP, the library and the command give no event until the rewind, and the payment once after it |
| `known_bug_762_*` | It is now `a_feed_answers_only_the_requests_that_are_meant_for_its_kind_of_cluster` | Stricter: no page at all, for four kinds of cursor, both ways |
| `known_bug_636_*` | It is now `a_consumer_from_now_rewinds_no_further_than_its_start` | Its model of a salvage gains the step `end_inheritance`. It now has four shards, events after the start, both forms of rewind and a step of the clocks, and compares with the exact events. The old body stays as `known_bug_636_*`, for a minority's tail |
| `known_bug_337_*` | It is now `a_token_is_told_a_payers_balance_only_if_it_has_a_scope_for_that` | Stricter: both ports, batches and look-ups |
| Tests of `feed` and `feed_consumers` that read a rehearsal | They ask for one | A rehearsal answers no others |
| `a_query_in_the_path_frees_no_payment_from_its_tokens_limits` | It expects 400 and no payment | It had asserted that the query was passed over |
| `an_http_order_or_refill_without_a_version_*` | `?other=1` is now `?` | That parameter gets 400, which `input` tests |
| `outside-check`: `rights.allows` | A token with payers may not read other accounts, or metrics | Stricter |
| `outside-check`: gates and guests | Paying tokens have the scope `balance`. Others get no limits on payments | The judges compare each answer's balance, and such limits are now refused |
| The simulator's record of an opening | A refusal that says "closed" counts as "exists with this currency", and fails the run unless a closing of that account was asked for | Every conflict was taken for another currency. The same history was answered "already open" before, and recorded just so |
