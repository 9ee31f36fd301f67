#include "cluster/config_files.h"

#include "base/file.h"
#include "base/text.h"

namespace sheaf {
namespace {

constexpr uint32_t kReaderSeedShards = 6;
constexpr uint32_t kShardNodeSeedShards = 2;
constexpr size_t kSeedSpares = 9;

// Every value here is made by the cluster itself, so none needs escaping.
std::string Text(std::string_view key, std::string_view value) { return Cat(key, " = \"", value, "\"\n"); }
std::string Plain(std::string_view key, auto value) { return Cat(key, " = ", value, "\n"); }

std::string Addresses(std::string_view key, const std::vector<LocalProcess>& processes) {
  std::string list;
  for (const LocalProcess& process : processes)
    list += Cat(list.empty() ? "" : ", ", '"', process.address(), '"');
  return Cat(key, " = [", list, "]\n");
}

// All replicas of a few shards, so one is up whenever any of those shards can be read. A shard node gets its
// own shard and the next ones, which spreads the load of a cold start. Some spares too, since they may have
// replaced those.
std::vector<LocalProcess> Seeds(const LocalCluster& cluster, const LocalProcess& user) {
  const uint32_t shards = cluster.options().shards;
  std::vector<LocalProcess> seeds;
  size_t spares = 0;
  for (const LocalProcess& node : cluster.processes()) {
    if (node.role != ProcessRole::kShard || node.name == user.name) continue;
    if (!node.shard) {
      if (spares++ < kSeedSpares) seeds.push_back(node);
      continue;
    }
    const uint32_t distance = (*node.shard + shards - user.shard.value_or(0)) % shards;
    if (distance < (user.shard ? kShardNodeSeedShards : kReaderSeedShards)) seeds.push_back(node);
  }
  return seeds;
}

std::string TlsFiles(std::string_view prefix, std::string_view dir, std::string_view name) {
  return Text(Cat(prefix, "_ca"), Cat(dir, "/ca.pem")) +
         Text(Cat(prefix, "_cert"), Cat(dir, "/", name, ".pem")) +
         Text(Cat(prefix, "_key"), Cat(dir, "/", name, ".key"));
}

// How to find the cluster and be let in.
std::string Access(const LocalCluster& cluster, const LocalProcess& user, std::string_view certs_dir,
                   std::string_view certificate) {
  return ClusterNameText(cluster) + Addresses("controllers", cluster.WithRole(ProcessRole::kController)) +
         Addresses("seeds", Seeds(cluster, user)) +
         (cluster.options().insecure ? Plain("insecure", true) : TlsFiles("tls", certs_dir, certificate));
}

// A folder from an earlier release has no certificate for controllers.
std::string_view CertificateName(const LocalCluster& cluster, ProcessRole role) {
  if (role == ProcessRole::kRouter) return "router";
  const bool has_own = PathExists(Cat(cluster.CertsDir(), "/controller.pem"));
  return role == ProcessRole::kController && has_own ? "controller" : "node";
}

std::string RoleKeys(const LocalCluster& cluster, const LocalProcess& process) {
  const LocalClusterOptions& options = cluster.options();
  std::string text;
  if (process.role == ProcessRole::kController) {
    text += Plain("shards", options.shards) + Plain("replicas", options.replicas);
    text += Addresses("etcd", cluster.WithRole(ProcessRole::kEtcd));
    if (!options.insecure) text += TlsFiles("etcd", "../certs/etcd", "controller");
    return text + options.controller_config;
  }
  if (process.role == ProcessRole::kRouter) {
    text += Text("grpc_listen", LoopbackAddress(process.extra_port));
    if (options.router_threads != 0) text += Plain("threads", options.router_threads);
    if (!options.router_cache) text += Plain("cache", false);
    if (!options.router_defences) text += Plain("defences", false);
    return text + options.router_config;
  }
  if (process.shard && process.replica)
    text += Plain("shard", *process.shard) + Plain("replica", *process.replica);
  return text + options.shard_config;
}

// The value of a key that is a list of addresses, with its brackets. Empty if there is none.
std::string_view FindList(std::string_view text, std::string_view key) {
  std::string words;  // of this line, without blanks
  std::optional<size_t> begin;
  for (size_t at = 0; at < text.size(); ++at) {
    const char letter = text[at];
    if (letter == '#' || letter == '\n') {
      at = std::min(text.find('\n', at), text.size());
      words.clear();
    } else if (letter == '"' || letter == '\'') {
      at = std::min(text.find(letter, at + 1), text.size());
    } else if (letter == '[' && words == Cat(key, '=')) {
      begin = at;
    } else if (letter == ']' && begin) {
      return text.substr(*begin, at + 1 - *begin);
    } else if (letter != ' ' && letter != '\t') {
      words += letter;
    }
  }
  return {};
}

}  // namespace

std::string ClusterNameText(const LocalCluster& cluster) {
  return cluster.name().empty() ? "" : Text("cluster", cluster.name());
}

std::string ProcessConfigText(const LocalCluster& cluster, const LocalProcess& process) {
  // Each process stands for a machine of its own, or no spare could take over a replica.
  return Text("name", process.name) + Text("machine", process.name) + Text("listen", process.address()) +
         Text("http_listen", LoopbackAddress(process.http_port)) +
         Text("data_dir", Cat("../data/", process.name)) +
         Access(cluster, process, "../certs", CertificateName(cluster, process.role)) +
         RoleKeys(cluster, process) + "\n";
}

std::string ClientConfigText(const LocalCluster& cluster) {
  return Access(cluster, {}, "certs", "admin") + Addresses("routers", cluster.WithRole(ProcessRole::kRouter));
}

std::string WithNewAddresses(std::string text, const std::string& generated) {
  for (const std::string_view key : {"seeds", "routers"}) {
    const std::string_view old_list = FindList(text, key);
    const std::string_view new_list = FindList(generated, key);
    if (!old_list.empty() && !new_list.empty())
      text.replace(old_list.data() - text.data(), old_list.size(), new_list);
  }
  return text;
}

}  // namespace sheaf
