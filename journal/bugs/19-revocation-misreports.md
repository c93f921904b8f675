# 19. A revocation was confirmed by the wrong node, denied that its token existed, or could not be made at all

**Found by** the review of `c61c1d0`.

| how it showed | the cause | the fix |
| --- | --- | --- |
| A relay with no key passed one node's connections to another, and the answer named nobody | All nodes have one certificate, and neither the request nor its answer named a node | `Op::PutTokenAt` names the node, and no other answers it |
| A node that was cut off gave 404 for a valid token | The client believed one node's list | It asks every node by id, and says so only if a quorum of every shard agrees |
| With 21 MB of tokens, every revocation failed | It fetched the whole list as one answer, and revoked tokens did not count against the limit | `Op::TokenAt` finds one token, `Op::TokensAfter` gives the list in pages, and every token counts |

Six suspicions were looked into with it. The first, third, fourth and fifth are those of the review that found the bug.

| suspicion | finding |
| --- | --- |
| Decoys keep a node from asking for a revocation | Real: it asked only peers with a greater version. It now asks any whose version it has never had |
| An admin can give nodes different tokens under one version | Real: the digest was an XOR of ids, and left out the grants. In format 3 each token's part is an HMAC under the nodes' secret, and a token with two grants is revoked |
| `POST /v1/tokens` at a stale node has the others make the token | Real. A node that is not enrolled refuses, and the others are told whose request it is |
| A list of over 64 MiB cannot reach a newcomer | Real, once nodes had taken tokens beyond the limit. A message now has 10,000 at most, and the newcomer asks until it has all |
| A list over HTTP comes from any one node | True, and harmless now that nodes with one version have one list. Only an enrolled node gives it |
| A revoked token's idle connections close after more than 2 s | Not reproduced. Both ports look once a second, and in 16 revocations the last of 8 connections closed within 1.02 s |

**The tests.** The last three of `crates/pennyrail/tests/processes/revocation.rs`, and those in `crates/node/src/tokens/store.rs`.

**What it cost.** Three new requests and a new digest, all from format 3 on, so the first and the third part are mended only once a cluster has been upgraded. A revocation asks every node twice. Nodes that
learn tokens in different orders exchange whole lists in both directions, where it was one.

**What was tried to break it.** The tests put 12,000 revoked decoys of 100 payees each, and choose ids whose XORs match.
A second reader found that stale routes could [confirm a revocation](18-revoked-token-works.md), and that the relay could [stop a node](53-a-node-hears-its-own-clock.md). Both are fixed. "No such token" now goes by the present rosters too,
and was still given at each step of a rolling upgrade.
The first case of the long list lost its connections half way. The charge for long requests from [bug 20](20-frames-that-hang-a-node.md) counted a valid token of 100 payees as 190 requests, so the case took over a minute,
and a node closes a client that leaves its answers unread for 10 s. A valid token now counts as one request, and the case runs as it is. `a_token_with_the_most_payees_counts_as_one_request` is the test.
