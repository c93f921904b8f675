# 585. A node without a zone is no third zone

**Found by** independent testing of the core.

**How it showed.** Beside two zones, a node without `--zone` got no replica, and one zone's loss stopped the shard. The guide and status said that it "counts as a zone of its own".

**Cause.** That sentence meant only that it shares no zone's limit. Promise 31 is for nodes of three zones.

**Fix.** The page and the advice were mended, so the case still shows. Nothing says where such a machine is: it may well be in one of the two zones.
And to count it would make three zones of a cluster whose nodes are being given their labels one by one, and move its replicas for nothing. There is no test.
