# 453. A revocation that the old cluster confirms just after a restore is lost

**Found by** independent testing of the fix of 412.

**How it shows.** The fence was in a third place, and a replacement was founded from a copy. The old cluster confirmed a revocation 8 s later, which reached its archive and its fence's place. The token paid in the replacement.

**Cause.** A restore assumes that the old cluster adds nothing once its fence is closed. But its nodes learn of that only at their next look, up to 30 s later, and the new nodes never read the old fence's place.

**Fix.** A restore notes where the replaced fences are. Whoever ends the wait, a node or `pennyrail fence`, first copies their revocations to the new fence's place. Each node lists that place before its first lease, and a lease that is lent carries them too.
Until then a restored cluster lets no token see or change tokens, since a thief could have made a new one. A fenced archive now takes revocations, so those of the old nodes' last three seconds are kept as well.

**Tests.** `a_token_that_is_revoked_just_after_a_restore_from_a_copy_stays_revoked` and `a_replacement_that_waits_out_the_lease_*`, which fail without the fix, and `late_revocation.py` in `scripts/fence`.

**Cost.** A replacement whose old fence's place is lost during the wait needs `fence --destroyed`. During the wait such a token still sees status, since it may not have been revoked yet.

**What was tried against it.** Independent testing found two gaps. A second restore that declared the first cluster stopped ended its wait without reading its place. And a revocation that reached the old archive, but not its fence, was read only at a node's start. Every end of a wait now reads both. The tests are `a_late_revocation_holds_*`. An old archive that cannot be read at that moment is passed over until a node starts.
