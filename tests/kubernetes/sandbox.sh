#!/usr/bin/env bash
# Runs COMMAND beside a Kubernetes of three nodes, each in a zone of its own, and then ends it all. Everything is in
# new namespaces and cgroups, with no route out, and on the caller's processors. Needs root and cgroup v1.
# The nodes load FOLDER/images/*.tar, and the logs stay in FOLDER/var/log.
# Usage: with-tools.sh sandbox.sh FOLDER DNS_CACHE_SECONDS COMMAND...
set -euo pipefail
folder=$(realpath "$1") dns_cache_s=$2
controllers=(cpuset cpu cpuacct memory devices freezer blkio pids systemd)
zones=(east north west)
host=10.88.0.1

enter() {
  if ((EUID != 0)) || [[ ! -e /sys/fs/cgroup/cpuset/cpuset.cpus ]]; then
    echo "FAILED: real pods need root, and a machine with cgroup v1." >&2
    exit 1
  fi
  groups=()
  for each in "${controllers[@]}"; do
    groups+=("/sys/fs/cgroup/$each$(sed -nE "s/^[0-9]+:(name=)?$each://p" /proc/self/cgroup)/sheaf-sandbox-$$")
  done
  groups+=("/sys/fs/cgroup/unified$(sed -n 's/^0:://p' /proc/self/cgroup)/sheaf-sandbox-$$")
  trap 'await find "${groups[@]}" -mindepth 1 -depth -type d -delete; rmdir "${groups[@]}"' EXIT
  mkdir "${groups[@]}"
  sed -n 's/^Cpus_allowed_list:\s*//p' /proc/self/status >"${groups[0]}/cpuset.cpus"
  cat "${groups[0]}/../cpuset.mems" >"${groups[0]}/cpuset.mems"
  (
    for group in "${groups[@]}"; do echo "$BASHPID" >"$group/cgroup.procs"; done
    exec unshare --net --mount --pid --cgroup --uts --ipc --mount-proc --kill-child bash "$0" "$@"
  )
}

hide_the_machine() {
  for own in run var/lib var/log opt usr/libexec; do
    mkdir -p "$folder/$own"
    mount --bind "$folder/$own" "/$own"
  done
  mount -t sysfs sysfs /sys
  mount -t tmpfs tmpfs /sys/fs/cgroup
  for each in "${controllers[@]}"; do
    mount --mkdir -t cgroup -o "${each/systemd/none,name=systemd}" cgroup "/sys/fs/cgroup/$each"
  done
  # A kubelet would set these for the whole machine, so it is shown files that already have its values.
  for setting in vm/overcommit_memory=1 vm/panic_on_oom=0 kernel/panic=10 kernel/panic_on_oops=1 \
    kernel/keys/root_maxkeys=1000000 kernel/keys/root_maxbytes=25000000; do
    cover "/proc/sys/${setting%=*}" "${setting#*=}"
  done
  cover /etc/resolv.conf "nameserver $host"
  mount --make-rshared /
  ip link set lo up
  ip link add cni0 address 02:00:00:00:00:01 up type bridge
  ip address add "$host/16" dev cni0
}

cover() {
  local file
  file=$(mktemp -p /run)
  echo "$2" >"$file"
  mount --bind "$file" "$1"
}

# start LOG COMMAND...
start() { "${@:2}" >"/var/log/$1.log" 2>&1 & }

await() {
  for _ in {1..240}; do
    "$@" >/dev/null 2>&1 && return 0
    sleep 0.5
  done
  "$@"
}

start_control_plane() {
  local token key=/run/api.key certificate=/run/api.pem
  token=$(openssl rand -hex 16)
  echo "$token,admin,admin,system:masters" >/run/tokens
  openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=api -addext "subjectAltName=IP:$host,IP:10.89.0.1" \
    -keyout $key -out $certificate 2>/dev/null
  export KUBECONFIG=/run/kubeconfig KUBECACHEDIR=/run/kubecache
  install -m 600 /dev/stdin $KUBECONFIG <<END
apiVersion: v1
kind: Config
current-context: sandbox
contexts: [{name: sandbox, context: {cluster: sandbox, user: admin}}]
users: [{name: admin, user: {token: "$token"}}]
clusters: [{name: sandbox, cluster: {server: "https://$host", certificate-authority: $certificate}}]
END
  cat >/run/Corefile <<END
cluster.local in-addr.arpa {
  bind $host
  kubernetes {
    kubeconfig $KUBECONFIG
    ttl $dns_cache_s
  }
  cache $dns_cache_s
}
END
  # There is no kube-proxy, so the API server has its service's address and port itself.
  ip address add 10.89.0.1/32 dev cni0
  mount --mkdir -t tmpfs tmpfs /run/etcd
  start etcd etcd --data-dir /run/etcd/data
  start api kube-apiserver --etcd-servers http://127.0.0.1:2379 --advertise-address $host --secure-port 443 \
    --service-cluster-ip-range 10.89.0.0/24 --tls-cert-file $certificate --tls-private-key-file $key \
    --token-auth-file /run/tokens --authorization-mode RBAC --kubelet-preferred-address-types InternalIP \
    --service-account-issuer sandbox --service-account-key-file $key --service-account-signing-key-file $key
  await kubectl get --raw /readyz
  start manager kube-controller-manager --kubeconfig $KUBECONFIG --leader-elect=false --root-ca-file $certificate
  start scheduler kube-scheduler --kubeconfig $KUBECONFIG --leader-elect=false
  start dns coredns -conf /run/Corefile
}

# start_node NUMBER
start_node() {
  local name=machine-$1 zone=${zones[$1]}
  local home=/var/lib/$name socket=/run/$name/containerd.sock
  mkdir -p "$home/cni"
  cat >"$home/cni/pods.conf" <<END
{"cniVersion": "1.0.0", "name": "pods", "type": "bridge", "bridge": "cni0",
 "ipam": {"type": "host-local", "subnet": "10.88.0.0/16", "routes": [{"dst": "10.89.0.0/24"}]}}
END
  cat >"$home/containerd.toml" <<END
version = 2
root = "$home/containerd"
state = "/run/$name"
grpc.address = "$socket"
disabled_plugins = ["io.containerd.snapshotter.v1.aufs"]
[plugins."io.containerd.grpc.v1.cri"]
sandbox_image = "localhost/sleep:test"
restrict_oom_score_adj = true
cni = {bin_dir = "$CNI_BIN", conf_dir = "$home/cni"}
END
  cat >"$home/kubelet.yaml" <<END
apiVersion: kubelet.config.k8s.io/v1beta1
kind: KubeletConfiguration
containerRuntimeEndpoint: unix://$socket
port: $((10300 + $1))
healthzPort: 0
podLogsDir: /var/log/$name
authentication: {anonymous: {enabled: true}}
authorization: {mode: AlwaysAllow}
clusterDNS: [$host]
clusterDomain: cluster.local
resolvConf: ""
syncFrequency: 5s
failSwapOn: false
cgroupsPerQOS: false
enforceNodeAllocatable: []
makeIPTablesUtilChains: false
oomScoreAdj: $(cat /proc/self/oom_score_adj)
evictionHard: {memory.available: 100Mi}
imageGCHighThresholdPercent: 100
END
  start "containerd-$1" containerd --config "$home/containerd.toml"
  for image in "$folder"/images/*.tar; do await ctr --address "$socket" --namespace k8s.io images import "$image"; done
  start "kubelet-$1" kubelet --kubeconfig $KUBECONFIG --config "$home/kubelet.yaml" --root-dir "$home/kubelet" \
    --cert-dir "$home/pki" --hostname-override "$name" --node-ip $host --node-labels "topology.kubernetes.io/zone=$zone"
  await kubectl wait --for condition=Ready "node/$name"
}

if [[ $$ != 1 || ${SHEAF_SANDBOX:-} != "$folder" ]]; then
  SHEAF_SANDBOX=$folder enter "$@"
  exit
fi
hide_the_machine
start_control_plane
starting=()
for number in "${!zones[@]}"; do
  start_node "$number" &
  starting+=($!)
done
for each in "${starting[@]}"; do wait "$each"; done
await kubectl get serviceaccount default
"${@:3}"
