# 26. After a full restart nobody has a route to a shard without a leader

**Found by** the review of `c61c1d0`.

**How it showed.** After every node had restarted, one shard that lacked its majority made every node unready, and transfers to it were refused though two of its replicas were up.
If all of its nodes stayed away, status said that they had been replaced, which invites wiping the only copies.

**Cause.** Routes are not logged, and a replica published one only when it knew a leader. Readiness and the list of nodes demanded a route for every key. Status counted the shards on a node by their routes.

**Fix.** A replica that starts publishes a *leaderless* route. That is earlier than any other of its epoch, and its roster removes no replica. A node whose routes have a gap asks another for its own,
and is then judged by the shards that count on it. While some keys have no known owner, status calls a silent node dead, `nodes` works, and `remove` is refused.

Logging the routes was rejected. It would name the absent nodes, but a wrong route would then outlast a restart of every node, and it would need a new format.

**Tests.** The two `after_every_node_has_restarted_*` in `crates/pennyrail/tests/processes/isolation.rs`.

**Cost.** No format has changed: earlier nodes and clients already allow for a route whose leader is not in its roster. With none of a shard's nodes up after a full restart, `GET /v1/shards`
still gets a 503, since its answer must cover every key. Status lists those keys.

**What was tried to break it.** Every node lost its power and one shard's nodes stayed away, for 50 lengths of time. A payee on it was confirmed within two seconds of its return. By reading: a leaderless route's marker has been applied,
so it can hide only a route of an earlier epoch, and its roster's version is below every replica's, so it deletes none. Two leaderless routes of one epoch were equal, though, so a node kept the first that it heard,
which could be a long-absent replica's. The later roster now wins: `of_two_leaderless_routes_the_one_with_the_later_roster_is_kept`, in `crates/routing/tests/routes.rs`.
