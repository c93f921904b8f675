# 742. A revert among reboots left a shard outdated

**Found by** the random search of reverted machines, once it rebooted the other machines too: 2 seeds of 7,000. It has not been seen on real processes. **It is fixed.** Three stops had been filed here.

**Seed 2291.** A leader is reverted, takes payments and is restarted, and both other machines reboot within 2 s of that. Status called the shard outdated, and it served nothing. No balance was spent twice.

The guess was [a rival log that log marks do not cover](../decisions/log-marks.md#what-is-not-covered). In truth no replica was outdated. One follower had three entries from before the revert, and the other two replicas had one rival of them.
That follower won every election, in doubt, and nobody endorsed it. Status shows such a winner as outdated.

It is the stop of [bug 1802](1802-a-rival-log-wins-every-election.md), whose fix at first left out winners in doubt. They might be the latest folder beside two old copies that have run on their own.
Such a winner now concedes too, but only to a voter that is vouched for outright, and whose commits include and agree with its own. Old copies that were vouched for have committed entries of their own, and so fail that test.
The holder is unvouched, so it is then replaced and not overwritten, and its records are checked before it is erased.

**Seed 1889,** at `d3747eb1`, ended with three followers in term 22, one of them unvouched. That is how bug 1802 shows. The seed was not traced, and later changes of timing took it away.

**Seed 655** of the search with crews was [bug 1801](1801-a-snapshot-has-no-digest.md), which could lose a payment.

**What is left.** By reading, rival logs still stop a shard if all three machines have rebooted, or if the winner in doubt and the others know of different commits. The three then look like old copies that have run on their own, which is bug 615. No seed shows that.

**Tests.** `reverted_machines::so_does_one_whose_holder_has_rebooted_too` failed under 20 seeds of 20. The search no longer excuses an outdated shard.
