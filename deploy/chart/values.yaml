# The image that you have built from deploy/Containerfile.
image: ""

# The archive, such as s3://my-bucket/ledger.
archive: ""

# A Secret with the files of the `node` folder that `pennyrail credentials` made.
credentials: pennyrail-credentials
# A Secret with the archive's AWS_* variables, and any PENNYRAIL_* ones.
environment: pennyrail-environment

# Give true at the first install, and false once the cluster serves. The first pod then founds the cluster on its empty volume.
found: false
# Further flags for that `pennyrail init`, and for each `pennyrail node`.
initFlags: []
nodeFlags: []

# Two in each of three zones are the least that repair themselves. Drain a node before you lower this.
nodes: 6

# A node that hits a quota of CPU stalls, so it has no limit on that.
cpu: 4
memory: 16Gi

volume:
  # With false, a pod's folder ends with it, and the pod has its replicas copied elsewhere before it stops.
  persistent: true
  size: 20Gi
  # A local SSD that honours fsync. The default is the Kubernetes cluster's.
  storageClass: ""
