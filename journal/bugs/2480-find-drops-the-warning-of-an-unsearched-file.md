# 2480. `find` said "there is none" of a payment whose file was lost

**Found by** independent testing of the pages that end at a deadline, before any release had them. It broke promise 39. **Fixed.**

**Cause.** The command passed over each page that was empty and had a `next`, and with it that page's `unsearched`. Only the page that covers a lost file's time names it.

**Fix.** It stops at a page that has `unsearched`, and fails. That costs nothing.

**Test.** `an_empty_page_is_passed_over_only_if_it_has_searched_every_file` has the rule alone.
