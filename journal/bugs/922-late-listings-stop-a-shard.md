# 922. Listings that were 200 ms late stopped a shard that lacked a replica

**Found by** a review of faults in ordinary use, with a proxy that hid new objects from listings.

**How it showed.** With one node of three stopped, every payment got 503. The first backup failed too.

**Cause.** Three writes were confirmed by one listing, at once: a log mark, any empty object, and a backup's parts.

**Fix.** Each lists again until the object shows, for up to 3 s. A store that is later than that fails the check of the archive, and so `/readyz`.
A mark counts only once it is listed, so a later reader finds it. That assumes only that a listing never loses an object that an earlier one has shown.

To refuse such a store at `init` lost: a store may be late only under load. To confirm a mark with reads alone lost too, since a freed number could then be taken again unseen.

**Cost.** While a replica is away, each mark takes as much longer as listings are late. A write that a gateway has swallowed fails 3 s later than before.

**Test.** `payments_and_backups_go_on_without_a_replica_though_the_store_lists_late` failed on `7e23de0a`.
