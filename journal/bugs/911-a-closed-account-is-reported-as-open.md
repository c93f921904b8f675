# 911. A closed account was reported as open

**Found by** opening a closed card again, on `7e23de0a`. The command said "already open", and a batch counted it.

**Cause.** The answer to an opening said only whether the account existed.

**Fix.** The leader answers with a conflict if the account existed and is closed. That needs no new format, since it changes an answer and not what is applied. A closing is for good, so the leader may look after the entry.

**Test.** `a_closed_account_is_not_reported_as_open`.

**Cost.** A load over a range with a closed account now fails, and names it.

**What went wrong.** The simulator took every conflict for another currency, so about one seed in 200 failed until it learned this one. The transit wallet, which replays its day, opened a card that it had closed.
