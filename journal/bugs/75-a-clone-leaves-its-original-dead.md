# 75. A clone that was gone left its original dead in status

**Found by** the outside check.

**How it showed.** A draft of the scene `clone_beside_its_original` started a copy of a node's folder at another address, and then destroyed it. The others went on calling the original dead, though it ran.

**Cause.** Status counted each node's votes by its name. A node that is gone and has a live one's name, as the clone of a machine does, was given the live one's votes. So it was `dead` and not `off`,
and "No answer from" that name stayed until it was removed. Repairs go by addresses, and were not affected.

**Fix.** Status counts votes by address.

**Test.** `a_clone_that_is_gone_does_not_make_its_original_dead` in `crates/pennyrail/tests/processes/status.rs`, which fails without the fix.

**Cost.** None.

**What is not known.** The draft was not kept, so it may have met something else. The scene itself gives the clone another name. Played without its last restart, four times with the fixes of bugs 58 and 69 and three times on `b542a5d6`,
it always ended with the original serving and holding its replicas. Two nodes' records cannot displace each other, since each is filed under its own address.

A node still starts on a folder that had another address. It is then a new node, whose old replicas are unvouched, since a witness is named after its node's address.

**What was tried to break it.** On real processes, a spare took a voter's name, and each of the two died in turn. Status warned only when the voter did, and `drain` by that name asked for an address.
