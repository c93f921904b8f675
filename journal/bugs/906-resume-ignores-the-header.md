# 906. `resume --only` reads `key,payer` as `payer,key`

**Found by** testing with payers whose ids are UUIDv7s.

**How it showed.** The command said that the request passes the pause, and the request was still refused.

**Cause.** A first line with no digit was dropped unread.

**Fix.** The `csv` crate reads the list, and columns are known by their names. A header that names no payer and key is refused.

Of 58 other ways to save one list, 27 gave the same requests, and two had no rows. The other 29 were refused: they change a value, lack a column, add a row or a fence of Markdown, or write an amount with a point, a separator or an exponent.

**The tests** are in `remote/resume/list.rs`, and `listed_requests_get_the_answers_in_a_spreadsheets_list`.
