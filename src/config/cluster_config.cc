#include "config/cluster_config.h"

#include <arpa/inet.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <filesystem>
#include <fstream>

#include "base/status.h"
#include "config/host_name.h"
#include "pki/certificates.h"

namespace sheaf {
namespace {

LookupPath ReadPath(const ConfigFile& file) {
  const std::string path = file.String("path", "auto");
  if (path == "routers") return LookupPath::kRouters;
  if (path == "direct") return LookupPath::kDirect;
  if (path != "auto") file.Reject("path", R"(must be "auto", "routers" or "direct")");
  return LookupPath::kAuto;
}

std::optional<uint64_t> ReadCacheBytes(const ConfigFile& file) {
  constexpr int64_t kMost = int64_t{1} << 40;
  if (!file.Has("cache_bytes")) return std::nullopt;
  return file.Integer("cache_bytes", 0, 0, kMost);
}

// Containers have their own host names, but share this. Empty if it is not the kernel's: LXC and
// systemd-nspawn mount a random one over it.
std::string BootId() {
  constexpr const char* kPath = "/proc/sys/kernel/random/boot_id";
  std::string id;
  struct statfs where{};
  if (statfs(kPath, &where) == 0 && where.f_type == PROC_SUPER_MAGIC) std::ifstream(kPath) >> id;
  return id;
}

// A host with no port gets that of `listen`.
std::string ReadAdvertised(const ConfigFile& file, const std::string& listen) {
  if (!file.Has("advertise")) return listen;
  std::string given = file.String("advertise");
  if (given.empty()) file.Reject("advertise", "must not be empty");
  if (in6_addr ipv6{}; inet_pton(AF_INET6, given.c_str(), &ipv6) == 1) given = Cat('[', given, ']');
  const bool has_port = given.find(':') != std::string::npos && !given.ends_with(']');
  return has_port ? given : Cat(given, ':', listen.substr(listen.rfind(':') + 1));
}

}  // namespace

ClusterConfig ClusterConfig::Read(const ConfigFile& file) {
  const bool insecure = file.Boolean("insecure", false);
  const auto pem = [&](const char* key) {
    std::string path = file.Path(key);
    if (path.empty() && !insecure) file.Reject(key, "is required unless insecure = true");
    return path;
  };
  const std::string cluster = file.String("cluster");
  if (const Status named = CheckClusterName(cluster); !named.ok()) file.Reject("cluster", named.message());
  if (insecure && cluster.empty())
    file.Reject("cluster",
                "is required with insecure = true: give every server and client the cluster's name");
  return {.controllers = file.Strings("controllers"),
          .seeds = file.Strings("seeds"),
          .routers = file.Strings("routers"),
          .zone = file.String("zone"),
          .credentials = {.insecure = insecure,
                          .ca = pem("tls_ca"),
                          .cert = pem("tls_cert"),
                          .key = pem("tls_key"),
                          .cluster = cluster},
          .path = ReadPath(file),
          .cache_bytes = ReadCacheBytes(file)};
}

Result<ClusterConfig> ClusterConfig::Load(const std::string& path, const std::string& model) {
  SHEAF_TRY(ValidateModelName(model));
  std::error_code ignored;
  const bool is_folder = std::filesystem::is_directory(path, ignored);
  const Result<ConfigFile> file = ConfigFile::Load(is_folder ? path + "/client.toml" : path);
  if (!file.ok()) return file.status().Within("no cluster configuration");
  ClusterConfig config = Read(*file);
  SHEAF_TRY(file->Check());
  config.model = model;
  return config;
}

NodeConfig NodeConfig::Read(const ConfigFile& file) {
  NodeConfig config{ClusterConfig::Read(file)};
  config.name = file.RequiredString("name");
  config.listen = file.RequiredString("listen");
  config.advertise = ReadAdvertised(file, config.listen);
  if (config.advertise.starts_with("0.0.0.0:") || config.advertise.starts_with("[::]:")) {
    file.Reject("advertise", "must give an address that other machines can reach");
  }
  config.data_dir = file.Path("data_dir");
  config.machine = file.String("machine");
  if (config.machine.empty()) {
    config.machine = HostName();
    config.boot = BootId();
  }
  config.http_listen = file.String("http_listen");
  return config;
}

Result<Security> NodeConfig::LoadSecurity(Role role) const {
  SHEAF_ASSIGN(Security security, Security::LoadForServer(credentials, role, name));
  if (!security.identity().cluster().name.empty()) return security;
  return Error(Code::kInvalidArgument, "a server needs its cluster's name, and ", credentials.cert,
               " has none: give every server's configuration the same `cluster`");
}

}  // namespace sheaf
