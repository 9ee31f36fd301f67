#include "control/controller_main.h"

#include <algorithm>
#include <utility>

#include "base/log.h"
#include "base/metrics.h"
#include "base/thread.h"
#include "config/cluster_config.h"
#include "control/controller_service.h"
#include "control/status_page.h"
#include "etcd/etcd_client.h"
#include "http/endpoint.h"
#include "net/keyring.h"

namespace sheaf {
namespace {

constexpr int64_t kMostReplicas = 9;
constexpr Duration kLongestDelay = 24h * 365;

Duration ReadSeconds(const ConfigFile& file, const std::string& key, Duration fallback) {
  return std::chrono::seconds(file.Integer(key, fallback / 1s, 1, kLongestDelay / 1s));
}

ControlOptions ReadOptions(const ConfigFile& file, const NodeConfig& node) {
  ControlOptions options;
  options.name = node.name;
  options.address = node.advertise;
  if (!file.Has("shards")) file.Reject("shards", "is required");
  options.shards = file.Integer("shards", options.shards, 1, kMaxShards);
  options.replicas = file.Integer("replicas", options.replicas, 1, kMostReplicas);
  options.keep_contents = file.Integer("keep_versions", options.keep_contents, 1, kMostKeptContents);
  options.retire_after = ReadSeconds(file, "retire_after_s", options.retire_after);
  options.replace_after = ReadSeconds(file, "replace_after_s", options.replace_after);
  options.log = [](const std::string& line) { LogInfo(line); };
  return options;
}

EtcdOptions ReadEtcdOptions(const ConfigFile& file, const NodeConfig& node) {
  EtcdOptions etcd;
  etcd.endpoints = file.Strings("etcd");
  if (etcd.endpoints.empty()) file.Reject("etcd", "must list the etcd members");
  etcd.insecure = node.credentials.insecure;
  etcd.ca_path = file.Path("etcd_ca");
  etcd.cert_path = file.Path("etcd_cert");
  etcd.key_path = file.Path("etcd_key");
  return etcd;
}

// The files are read each time, as they are for each connection to etcd.
std::vector<std::string> CheckEtcd(const EtcdOptions& etcd) {
  auto [troubles, members_end_unix_s] = InspectEtcd(etcd);
  if (etcd.insecure) return troubles;
  const Result<Security> loaded =
      Security::Load({.ca = etcd.ca_path, .cert = etcd.cert_path, .key = etcd.key_path});
  if (!loaded.ok()) {
    troubles.push_back(Cat("its files for etcd are not taken: ", loaded.status().message()));
    return troubles;
  }
  const int64_t end_unix_s = loaded->keys()->own.expires_unix_s;
  GetGauge("sheaf_etcd_certificate_expiry_timestamp_seconds",
           "When this controller's certificate for etcd, its authority's or a member's first expires.")
      .Set(static_cast<double>(std::min(end_unix_s, members_end_unix_s)));
  if (std::chrono::seconds(end_unix_s - time(nullptr)) < Keyring::kWarnAhead)
    troubles.emplace_back("etcd_cert, or its authority's, expires within two weeks");
  return troubles;
}

}  // namespace

Status RunController(const ConfigFile& file) {
  PrepareServerProcess();
  const NodeConfig node = NodeConfig::Read(file);
  ControlOptions options = ReadOptions(file, node);
  const EtcdOptions etcd_options = ReadEtcdOptions(file, node);
  SHEAF_TRY(file.Check());
  SHEAF_ASSIGN(const Security security, node.LoadSecurity(Role::kController));
  options.cluster_name = security.identity().cluster().name;
  SHEAF_ASSIGN(const std::unique_ptr<KvStore> etcd, ConnectToEtcd(etcd_options));
  options.check_etcd = [etcd_options] { return CheckEtcd(etcd_options); };

  Reachability reachability(security.AsClient(), Role::kController,
                            {.name = node.name, .address = node.advertise});
  EventLoop loop("control");
  ControllerService service(loop, security, *etcd, std::move(options));
  service.AwaitArrival(reachability);
  SHEAF_TRY(service.Listen(node.listen));
  HttpHandlers pages;
  pages.ready = [&] {
    SHEAF_TRY(security.CheckExpiry());
    return service.Ready();
  };
  pages.status_page = [&] { return RenderStatusPage(service.GetStatus()); };
  SHEAF_ASSIGN(const auto http, HttpEndpoint::Start(loop, node.http_listen, std::move(pages)));
  LogInfo("controller ", node.name, " listens on ", node.listen);
  WaitForStopSignal();
  return {};
}

}  // namespace sheaf
