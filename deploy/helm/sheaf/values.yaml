# docs/operate/kubernetes.md shows these in use.

images:
  sheaf: localhost/sheaf:0.3.0  # wherever you have put the result of `make image`
  etcd: registry.k8s.io/etcd:3.5.21-0
  kubectl: registry.k8s.io/kubectl:v1.34.3  # within one minor version of your Kubernetes
  pullPolicy: IfNotPresent
  pullSecrets: []

# Each of three zones runs one shard node for each shard, and a spare. To grow, raise this and run `sheaf rebalance --shards N`.
shards: 1
# Three values of the machines' zoneLabel. With none, Sheaf's zones are a, b and c. They share no machine, and
# the scheduler tries to keep them in different real zones.
zones: []
zoneLabel: topology.kubernetes.io/zone
# For a trial only: lets all pods share a machine, whose loss then loses everything.
oneMachine: false

# Whether a job founds the cluster, once. Turn it off if the volumes come from another namespace, or from snapshots.
init: true
# Without init, no shard node starts until this is set: to the ID that `sheaf init --restore` prints, with which each
# volume is then stamped; or to "none", if the volumes are the cluster's very own and it runs nowhere else.
restore: ""

clusterDomain: cluster.local
# How long a pod's name may lead to its old address. Rollouts of etcd, controllers and routers allow for it.
dnsCacheSeconds: 30

tls:
  clusterName: ""  # needed if the certificates name none
  # Each has the keys ca.crt, tls.crt and tls.key. By default it is RELEASE-node, RELEASE-router and so on.
  secrets: {node: "", controller: "", router: "", admin: "", etcd-member: "", etcd-controller: "", source: ""}

# In each role, `config` takes further keys of its configuration file. A change of podAnnotations restarts it safely.
shard:
  sparesPerZone: 1      # with none, a version that is published while a node is away can have only two copies
  shareMachines: false  # lets one zone's nodes share a machine
  drainZone: ""         # this zone's nodes may all be evicted at once, and no others
  allowShrink: false    # set it once the nodes that an upgrade removes are drained
  config: {threads: 2}  # one for each core
  storage: {size: 20Gi, className: ""}
  resources: {requests: {cpu: 2}, limits: {memory: 4Gi}}
  podAnnotations: {}
  nodeSelector: {}
  tolerations: []

router:
  perZone: 1
  config: {threads: 2}
  resources: {requests: {cpu: 2}, limits: {memory: 2Gi}}
  podAnnotations: {}
  nodeSelector: {}
  tolerations: []

controller:
  config: {}
  resources: {requests: {cpu: 250m}, limits: {memory: 1Gi}}
  podAnnotations: {}
  nodeSelector: {}
  tolerations: []

etcd:
  existing: []  # host:port of each member, to use your own etcd
  storage: {size: 4Gi, className: ""}
  resources: {requests: {cpu: 250m}, limits: {memory: 1Gi}}
  podAnnotations: {}
  nodeSelector: {}
  tolerations: []

# Keeps these models copies of another cluster's, whose certificate is in tls.secrets.source. Empty it to fail over.
mirror:
  models: []
  source: {controllers: [], seeds: [], clusterName: ""}  # as in a client's file; its nodes must be reachable too
  replicas: 1  # for each model; they share large versions, and stand in for each other
  resources: {requests: {cpu: 1}, limits: {memory: 2Gi}}
  podAnnotations: {}
  nodeSelector: {}
  tolerations: []

# The jobs that found the cluster and roll the shard nodes.
job:
  resources: {requests: {cpu: 50m}, limits: {memory: 256Mi}}
  podAnnotations: {}
  nodeSelector: {}
  tolerations: []

podSecurityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
