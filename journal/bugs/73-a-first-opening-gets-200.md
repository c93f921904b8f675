# 73. The first opening of an account can be answered "it already exists"

**How it showed.** In the scene `what_a_dead_shard_leaves`, on `1b2a7902`, the only request that ever named a new account got 200, and not 201 (D8). The account was opened, and empty.
It was the first opening after every machine had rebooted, with the reserve's shard still away, and took 0.52 s. The next two took 0.02 s, and got 201. The scene had held on `b542a5d6`, in one run.

**Cause.** Not traced. Probably the node sent the request again after half a second, and answered with what its second attempt found. A caller who takes 200 for an id that is in use is then misled.

**What is left.** No fix has been tried, and only that scene has shown it, once.
