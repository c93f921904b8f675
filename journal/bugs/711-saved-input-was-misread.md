# 711. A linked cursor file, and other saved input, were misread

**Found by** independent testing of input as people save it: the script (`scripts/clients/saved_input.py`).

**How it showed.** `changes --cursor-file LINK` replaced the link, and left its target blank. A container that made the link anew, and had `--cursor now`, skipped events.
A node's name or a token's id with a carriage return was called unknown. `resume --only` refused UTF-16, and Python's `ca` refused that and two authorities with no line break between them.

**Cause.** Each place read its input in its own way.

**Fix.** The cursor is stored where the link leads. The names go through `typed::word`, and the list through `read_text`. Python reads authorities as the command line does.

**Tests.** `a_cursor_is_stored_where_its_link_leads` and `names_from_a_file_that_windows_saved_are_found`. Both failed before. Only the script checks Python's `ca`.

**Cost.** None.

**What was tried,** on paper. To trim every argument would change the key of an order whose number ends in a space.
