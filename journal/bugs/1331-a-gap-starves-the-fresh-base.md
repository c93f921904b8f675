# 1331. Entries beyond a gap starve the fresh base, so no cut is whole

**Found by** seeds 362 and 543 of `passing`, whose nodes keep very little log. No release had it.

**How it shows.** With no fault, each round's copy of a shard was ready, and was dropped as soon as the round's cut had been logged, since that entry was trimmed at once. The next copy came too late for its round, and so on for good.

**Cause.** A replica kept every entry after its trail's tip, up to its limit, even when it had lost the first of them or the group had no trail. Such entries continue nothing, and shared a budget with the one that the copy needed.

**Fixed.** Each poll lets a replica with a gap drop what it has applied, except for what its own copy needs.

**Tests.** Both seeds are in `failed-seeds.txt`.
