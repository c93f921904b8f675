# 2563. Go's calls to a healthy shard waited behind those to a dead one

**Found by** independent testing of the packages. It came from [the fix of 2073](2071-callers-that-wait.md), and no release had it.

**How it showed.** Behind 700 statements for a dead shard, look-ups at a healthy one took 3.6 s. Behind 700 reads of caps, balances took 1.5 s.

**Cause.** That fix cut a node's gates from 1,024 requests to 256 and 512, so that payments keep some of the token's connections. Stuck requests filled them. The release had the same fault beyond 1,024.

| option | verdict |
| --- | --- |
| Pass over a node whose gate is full | It only multiplies the limit by the number of nodes. |
| Keep a share for first attempts | Those alone fill it, for the length of an attempt. |
| **A full gate still lets in two requests for each 32nd of the keys, and batches** | Chosen. It needs no routes, and holds for any number of stuck calls. |

**Test.** `TestCallsThatAreStuckAtOneShardHoldUpNoneForAnother`, in which no attempt ever times out.

**Cost.** Up to 66 more connections for each kind of call at a node, and the batches'.

**What is left.** Among over 32 shards, a healthy one can share its part with the dead one. Calls that name no plain account, such as searches and a reserve's, share one part. Those still wait behind a full gate, as in [bug 367](367-waiting-calls-held-up-others.md).
