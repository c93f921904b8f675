# 2640. In a salvage, a stale trail hid a later one

**Found by** seed 120000004 of `unarchived-salvage`, on `9d20bb0e`. No release used the shipped log in a salvage. It has not been tried on real processes. **Fixed.**

**How it showed.** A salvage lost confirmed payments that the shipped log had. They were inside the range and the window that it named.

The shard `101*` was merged into `10*`, and its trail ended before its seal. `10*` shipped two more seconds, and then split `101*` off again, to a group that was lost before it had a trail. `100*` survived.
The salvage took `101*` from the old trail, though that of `10*` had it much later.

**Cause.** [The trails of surviving groups](2180-a-salvage-ignores-the-shipped-log.md) were replayed only if no remnant had some keys. The old trail had them.

**Fix.** They are also replayed if the remnant of some lost keys is of an earlier epoch than a neighbour's. A giver's epoch is at least that of the keys which it has split off, so it is such a neighbour.

**Test.** `the_trail_of_a_group_that_was_merged_away_hides_no_later_one`, with the planted bug `a-stale-trail-hides-a-givers`.

**Cost.** A neighbour may have its later epoch from splits of its own. The halt then lasts longer, by a replay of all trails that finds nothing new. That has not been measured.
