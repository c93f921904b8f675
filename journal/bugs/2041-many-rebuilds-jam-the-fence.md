# 2041. A rebuild of many shards jammed the fence

**Found by** independent testing of the core, on real processes beside MinIO.

**How it showed.** Of 128 shards that were rebuilt at once, 34 or 45 served after a minute, and the store had 200,000 requests.

**Cause.** Each shard added a link of its own to the fence's chain, and began another attempt every second while the earlier ones still ran.

**Fix.** A node has one recording under way, with all the rebuilds that wait in one link.

**Test.** The fence's test of rebuilds records several in one link. `a_node_has_one_recording_under_way_*` counts a node's. With the script that found it, all 128 served after 11 s and 11,833 requests, in one run on three busy cores with a debug build. That is still a second beyond promise 38, copying aside.

**Cost.** A shard may wait for one recording before its own.
