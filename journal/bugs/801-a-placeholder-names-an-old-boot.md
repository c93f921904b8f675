# 801. After any power cut, a placeholder started unvouched

**Found by** independent testing of the fix of [bug 618](618-a-placeholder-keeps-a-shard-stopped.md): `scripts/stand-ins/placeholder_after_power_cut.py`. `158f405f` has it too.

**How it showed.** A cluster had recovered from a power cut. Later a shard split while one zone's node was stopped. That node came back with no reboot, and another zone failed. The giver served, and the new half needed `trust`.

**Cause.** A placeholder copied the boot in which the giver's voter had been made. A unanimous election vouches for a voter in a later boot, and leaves the roster alone.

**Fix.** It takes the voter's last known boot. Any boot that began before the split is safe: a machine that is still in it has forgotten nothing since the placeholder's id was drawn.

**A second cause** showed once the test had more seeds. A replica with no log endorses a winner only by its vote, and Raft ignores a candidate for 250 ms after a leader's last message.
Without the archive, winners took turns faster than that, for ever. Such a replica now forgets its leader for a candidate that has passed the pre-vote.

**Cost.** None.

**Test.** Both of `a_shard_made_while_a_zone_was_out_*` failed without the first change, and one without the second.
