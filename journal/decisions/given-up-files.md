# Files that a salvage has given up, and a backup that is gone

## The problem

A node could not tell a file that is gone for good from one that will be put back, so it said "try again" for ever. That stopped the feed (bug 557) and every load (802). And a restored cluster that lost a shard and its backup lost that range whole, though its history was in the ancestor's archive (420).

## The options

Only the chosen ones were built.

| question | option | verdict |
| --- | --- | --- |
| Where the list is kept | in each shard's state | It is new state for snapshots and handoffs, and a node still could not tell a missing file from an outage. |
| | in the new archive, as `given-up` | **Chosen.** It is read only once a file has proved missing or damaged, so a file that is back is used. |
| How a load goes on | a new series of keys | A link's dates span from a load's keys, before 2004, to the file's newest key. So no date that marks a load's payment lies outside it. |
| | its look-ups pass over the file | **Chosen.** It is the exemption that loads have from undecided keys. The shard funds only an account that has never had an entry. |
| How the feed reports it | in the page | A consumer that ignores the field would miss events unawares. |
| | one error for each gap, with a cursor beyond its keys and times | A file has thousands of buckets, and a rectangle around them would drop readable events too. |
| | one 410 for each cluster, whose cursor passes its gaps | **Chosen.** It does not say which events are missing. Sequence numbers do, for entries. |
| What marks the cut in the ancestors' history | each range's feed time | It is small, but era 0 has no order, and records of the cut's own millisecond lie on both sides. |
| | the backup's links, as `origin-links` | **Chosen.** They lead to exactly the earlier files, through every ancestor. The pure function did not change. |

## The cost

- A key that the file never held is undecided too, if its date is within the file's, and so is that key's refund.
- A fork in the file hides the older files below it from the feed and from look-ups.
- A load may use a key of the lost file again, to move the reserve's own money.
- The replay keeps the range's whole history in memory. It was run only on a few records. Those that were unarchived at the cut are missing unless the restored cluster archived them.
- Events do not show their accounts' keys, since an entry's event has the fields of a statement's entry. A consumer that rewinds to one time, and not by range, drops events that only it still had, and is then told of the gap.
