# The image that you have built from deploy/Containerfile.
image: ""

# The archive, such as s3://my-bucket/ledger.
archive: ""

# A Secret with the files of the `node` folder that `pennyrail credentials` made.
credentials: pennyrail-credentials
# A Secret with the archive's AWS_* variables, and any PENNYRAIL_* ones.
environment: pennyrail-environment

# Give true at the first install, and false once the cluster serves. The first pod then founds the cluster on its empty volume.
# It has no default.
found: null
# Further flags for that `pennyrail init`, and for each `pennyrail node`. Put numbers in quotes.
initFlags: []
nodeFlags: []

# Two in each of three zones are the least that repair themselves. To lower this, first run `pennyrail drain` on the last pods,
# and afterwards `pennyrail remove`. Otherwise they come back drained, and are never ready.
nodes: 6

# It takes both IPv4 and IPv6, and includes the loopback that `kubectl port-forward` dials. Give 0.0.0.0 if the kernel has no IPv6.
listen: "[::]"

# A node that hits a quota of CPU stalls, so it has no limit on that.
cpu: 4
memory: 16Gi

volume:
  # With false, a pod's folder ends with it, and the pod has its replicas copied elsewhere before it stops.
  persistent: true
  size: 20Gi
  # A local SSD that honours fsync. The default is the Kubernetes cluster's.
  storageClass: ""
