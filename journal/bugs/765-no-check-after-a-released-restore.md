# 765. After a restore by `158f405f`, `fence --stopped` checks nothing

**Found by** independent testing of restores across versions.

**How it showed.** The old nodes were only paused. The new program's `fence --stopped` ended the wait at once, and both clusters paid the same 100.

**Cause.** That restore notes neither the old fence nor the old nodes' addresses, and a missing note was taken for an empty list.

**Fix.** Without a note, both are read from the ancestor's archive.

**Cost.** `--stopped` is then refused while that archive cannot be read. An abandoned restore is no ancestor, so its nodes still go unchecked if `158f405f` has replaced it, which is part of bug 400.

**The test** is `a_declaration_is_checked_though_an_earlier_version_has_made_the_restore`. The script is `765-released-restore.py` in `scripts/fence`.
