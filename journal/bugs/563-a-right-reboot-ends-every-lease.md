# 563. A reboot with a right clock ends every lease

**Found by** independent testing of the fixes of time, on real processes. `158f405f` does not have it. The scripts are in `scripts/lease`.

**How it shows.** A node once started an hour behind, and was set right. While the fence is away its machine reboots, and the ledger stops until the fence is back.

**Cause.** Since the fix of bug 560, peers are told a node's first origin in this boot plus its uptime. After the reboot they take the new origin for an hour of uptime.

**It is open,** and only its script shows it. Packets could say that an origin is new.
