# 156. A stored mark could be hidden from its readers

**Found** in [the new layout of marks](../decisions/marks-layout.md), before any release had it. Either case could let old copies of a shard serve, though they were behind a mark that had been stored.

| cause | fix | test in `crates/archive/tests/stores/marks.rs` |
| --- | --- | --- |
| A sheet was replaced in place. The S3 client or a proxy may send a write twice, and the duplicate could land after the next round's write. | Each write is a new object, and a reader takes the newest. | `late_duplicates_of_earlier_writes_hide_no_idle_mark` |
| A shard was filed below the wider prefixes once in its epoch. If that object was deleted, as by a rule that expires old objects, a wider shard's old copy saw none of the later marks either. In format 3 the next mark mends any deletion. | Each new leader files it again, and so does each shard about once an hour. | `a_wider_shards_old_copy_finds_later_marks_though_the_first_have_been_deleted` |

Two other fixes for the sheet lost, on paper. To leave a sheet after any retry misses a proxy's retries. `If-Match` is a condition that no store has had to support.
The fix costs an idle shard's new leader one more listing, and leaves as many objects as a versioned bucket kept anyway.
