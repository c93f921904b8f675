# 401. Backups were off by default

**Found by** a reading of the project's known issues, as K4.

**How it showed.** Under the default settings, a shard that lost every replica could not be salvaged.

**Cause.** Backups take room and slow payments, so the schedule was left to the operator.

**Fix.** `init` asks for one a day, and the first is taken as soon as the cluster serves. A salvage replays history from it, so a shorter interval would save only time. Local clusters take none, since their archive is on the same disk. An existing cluster's policy is left alone, because it does not record whether "never" was chosen. The changelog has the step.

**Test.** `a_cluster_that_is_founded_with_the_defaults_takes_a_backup`, which fails without the fix.

**Cost.** At the rush a backup took 2.2 GiB, and [slowed payments](../decisions/backup-cost.md) for 17 s. Nothing prunes by itself. A script that takes the first backup in the list now gets the one from the founding, as one of bug 300's did. Status warns until the first one is complete, but not while the cluster forms or has no leader, which two tests of status caught.
