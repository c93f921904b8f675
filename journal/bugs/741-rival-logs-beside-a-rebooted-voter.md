# 741. Two rival logs beside a rebooted voter stopped a shard

**Found by** the random search of reverted machines, once it rebooted the other machines too (seed 2384).

**How it showed.** A leader was reverted, wrote a rival entry, and was restarted. The third machine had rebooted. With every node and the archive up, the terms rose and nothing was served.

**Cause.** Neither of the vouched pair endorsed the other, and each won before the third vote counted.

**Fix.** A replica that has seen a rival log, and has committed nothing since, holds out for every vote, as in [bug 621](621-a-reboot-without-the-archive-stops-a-shard.md).

**Test.** `a_rebooted_voter_decides_between_rival_logs` failed without it.

**Cost.** None beyond that bug's.
