# 491. `rotate` resets the owner and mode of every file

**Found by** independent testing of the fix of [393](393-the-folder-of-secrets-is-not-durable.md), which caused it. No release has it.

**How it showed.** After `chmod 644 ca.pem`, `rotate prepare` left it 0600, and another user's client could not load it.

**Cause.** A file is replaced by renaming a private draft over it.

**Fix.** The draft first takes the old file's group, mode and owner. A new file is still private.

**Cost.** Only root can keep another user as the owner. If the group cannot be kept, its rights are dropped. Access control lists are not copied.

**What lost.** Making `ca.pem` always 0644 was not built: it would not keep `node/` readable by the nodes' user after root has rotated it.

**Tests.** `a_new_file_is_private_and_a_rewritten_one_keeps_its_readers`. The finder's script is `scripts/access/rotate_makes_the_authority_unreadable.py`.
