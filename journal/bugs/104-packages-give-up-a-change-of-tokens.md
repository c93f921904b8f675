# 104. With one node down, the packages made five tokens for one call, and reported none

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** With one node of six dead, `create_token` and `revoke_token` ended with no answer after 10 s, in both packages. Each call to make a token left five valid ones, whose secrets nobody had (B16, D31, G19).

**Cause.** A node waits 2 s for a dead node to confirm a change of tokens, and a package gave each node just 2 s. It doubles that only after a whole round, which used up the call's time.

**Fix.** These two calls give each node 4 s more, which covers that wait, and another for a shard that cannot be found.

**Test.** `a_token_is_made_once_while_a_node_is_down`, in `crates/pennyrail/tests/clients/packages`, fails without the fix in both languages.

**Cost.** Such a call takes 6 s to pass a silent node, and took 2. An answer that is really lost still leaves a token that nobody can use, as the packages' documents say.

**What was tried to break it.** Another tester reran the first case, and made ten calls with hung nodes, a lost shard or an unknown shard. Each made one token.
