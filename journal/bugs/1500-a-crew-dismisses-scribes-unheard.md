# 1500. A crew commits the dismissal of its scribes without them

**Found by** reading, half an hour after scribes had landed. No release had it. The model has this very flaw, and 1,000 seeds of the search of reverts had passed.

**How it shows.** An idle leader is cut off from a voter and from its scribes. It records a crew, dismisses the scribes, and confirms a payment. Its follower is then reverted, and the scribes elect that or the other voter. The balance is spent twice.

**Cause.** Raft raises its commit index on a bare majority, and `within_backing` then takes back what lacks backing. It asked which scribes bind the log in between, when the dismissal seemed committed.
The search missed it since a dismissal that the scribes can hear of also deletes their posts.

**Fixed.** The index is put back first. A winner that commits its first entry on a mere reading of the mark could have committed a dismissal in the same way, and now needs two scribes for that. `scribes::nor_does_a_winner_in_doubt` has that part.

**Test.** `scribes::nor_does_its_crew_commit_their_dismissal`, and the planted `dismissal-counts-on-a-majority`.
