# 64. A new node at an old one's port answered for it

**Found by** a developer who searched for more bugs.

**How it showed.** A machine was installed afresh, and advertised by its host name where it had been by its number. `pennyrail nodes` then listed both as serving, status warned that the old one did not answer,
and `pennyrail remove` refused for as long as the new one ran: "n3 is running". The replicas were repaired, and no payment was affected.

**Cause.** The client took whatever answered at a node's address for that node.

**Fix.** A status counts only if it names the address that was asked, as it already did in `pennyrail status`.

**Test.** `a_node_that_was_installed_afresh_under_another_address_is_not_taken_for_the_old_one` in `crates/pennyrail/tests/processes/nodes.rs`, which fails without the fix.

**Cost.** None.

**What was tried to break it.** On real processes, a voter came back at its port under a host name, with its own folder. The old address was listed as dead, its replica was replaced, and `remove` forgot it and kept the new one.
