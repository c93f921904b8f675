# 1782. A switch-over that is killed leaves the ledger suspended

**Found by** an attack on real processes. No release had it.

**How it shows.** After SIGHUP or SIGKILL of `standby switch`, the primary served nothing until an operator ran `fence --lease`.

**Cause.** Only the command itself resumed the primary.

**Fixed.** The command's order stands from before the suspension, and names the old lease. If it stops changing for 5 s, the standby gives that lease back. A standby does not end just any suspension, since that may be another standby's switch-over.

**Test.** `the_standby_resumes_a_primary_whose_switch_over_has_been_killed`.
