# 394. A restore misread a `fence` that was saved with CRLF

**Found by** independent testing of ordinary use.

**How it showed.** It said that the successor's archive belonged to another cluster, and advised an empty folder.

**Cause.** The first line was compared with its carriage return.

**Fix.** `fence` and `ancestors` are read without a byte order mark, blank lines or space around a line. A `fence` whose two lines do not agree is named.

**Test.** `a_fence_that_an_editor_has_saved_still_leads_to_the_successor`, which fails without the fix.

**Cost.** An old archive's path cannot end in a space.
