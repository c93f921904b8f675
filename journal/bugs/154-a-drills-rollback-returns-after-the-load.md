# 154. A drill's rolled-back node came back only after the load

**How it showed.** At full size, with 8 GB of folders and a `rollback` with a `when` and an `age` of 12, the victim stayed down until the load had ended. No event was reported as missed, and the run failed as untidy.

**Cause.** The drill copies every node's folder once in each `age` while the event waits, since it does not know the victim yet. One lock covered a whole round of copying and the putting back.
Once a round took longer than `age`, the next was due at once, and the copier took the lock again before the victim's thread could. That thread also kept the copier alive, by holding the copies.

**Fix.** `crates/drill/src/site/old_copies.rs` copies one folder at a time, outside the lock, and puts a copy back by renaming it. The pause between rounds counts from the end of the last.
A node that was due back under the load and came after it now makes its event missed, whatever held it up.

**Cost.** With slow copying, the copy that is put back is older than twice `age`. Hard links would make copying free, but the log is written in place and old snapshots are truncated, so a link is no copy.
