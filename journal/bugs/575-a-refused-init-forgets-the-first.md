# 575. A refused `init` kept the first from being finished

**Found by** a reading of the operator's tools.

**How it showed.** An `init` failed, and a second with other options was refused. The first was then refused too, for its own claim on the archive.

**Cause.** The second replaced the id in `founding`.

**Fix.** The file keeps a line for each set of options.

**Test.** `a_refused_init_with_other_options_does_not_keep_the_first_from_being_finished`, which fails without the fix.

**Cost.** None.
