# 324. A blank cursor file overrode `--cursor`

**Found by** independent testing of plain use, on real processes.

**How it showed.** After `touch FILE`, `--cursor now --cursor-file FILE` printed all history.

**Cause.** Empty text means the beginning, and the file's text won.

**Fix.** A blank file counts as missing. A byte order mark is ignored, and an error names the file.

**Test.** `a_cursor_file_overrides_the_option_only_if_it_has_a_cursor`.

**Cost.** None.

**What was tried.** Line breaks of both kinds, a byte order mark, and text that is no cursor.
