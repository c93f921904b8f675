# 766. After a restore, a busy Rust client never says that the cluster is another

**Found by** independent testing of the Rust library.

**How it showed.** A client followed the feed and read ten times a second while its cluster was replaced at the same addresses. Its calls were told to try again for ever, and its follower hung.

**Cause.** The circuit breaker gives each call that it holds the reason `NoOwner`, and any reason hid that the nodes were another cluster's.

**Fix.** If no node has answered during a call, another cluster or version is named, as it is for an idle client.

**Cost.** A busy client's follower now ends too if its whole cluster is silent, and one of its addresses is another cluster's. A client that fails fast is as before, since over HTTP a brief call's 503 would become a 403.

**The test** is `calls_that_a_breaker_holds_name_another_cluster_unless_their_own_still_answers`. The script is `follower_after_restore.py` in `scripts/clients`.
