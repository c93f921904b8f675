# 1610. A slow store makes nodes read the system's certificates

**Found by** starting 300 nodes on ten cores, beside the drill's store.

**How it showed.** Once the cluster was never ready. After a power cut, payments waited for up to 96 s. The threads for the fence and the archive took 38% of all samples, mostly in decoding PEM.

**Cause.** Each HTTP client read every certificate authority of the system anew. One connection to a bucket makes four clients, and a node makes one for each of its pools. Each late answer makes another client,
and each look at the fence that takes 2 s makes a new connection. So a store that was slow for want of cores made the nodes take more of them.

**Fix.** A process reads them once a minute at most, in `crates/archive/src/authorities.rs`. Those threads then took under 7% of a node's time while the store was slow.

**Test.** `a_further_client_of_a_bucket_reads_no_certificates`. It was not run without the fix, but `backups list` opened the system's bundle four times before, and once after. A server with an unknown authority is still refused.

**Cost.** A new authority is known up to a minute later.
