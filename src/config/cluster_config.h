// The settings that say how to reach a cluster, and those that every role adds to them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "config/config_file.h"
#include "net/security.h"
#include "sheaf/client.h"

namespace sheaf {

struct ClusterConfig {
  // Addresses. Any one that answers is enough to learn the rest of the cluster.
  std::vector<std::string> controllers;  // for publishing and administration
  std::vector<std::string> seeds;        // shard nodes
  std::vector<std::string> routers;
  std::string zone;         // the caller's own
  Credentials credentials;  // cluster; and insecure, or tls_ca, tls_cert and tls_key
  // For clients, and the second for routers too.
  LookupPath path = LookupPath::kAuto;
  std::optional<uint64_t> cache_bytes;
  std::string model = kDefaultModelName;  // to read or publish; the program chooses it, not the file

  // Reads these keys; problems go to file.Check().
  static ClusterConfig Read(const ConfigFile& file);
  // `path` is a client configuration file, or a folder that holds client.toml.
  static Result<ClusterConfig> Load(const std::string& path, const std::string& model = kDefaultModelName);
};

struct NodeConfig : ClusterConfig {
  std::string name;       // required: the node's identity
  std::string listen;     // required
  std::string advertise;  // where others reach it; by default `listen`
  std::string data_dir;   // empty if absent
  std::string machine;    // by default the host's name
  std::string boot;       // the running kernel's identity, unless `machine` is given or it is hidden
  std::string http_listen;

  static NodeConfig Read(const ConfigFile& file);

  // Fails unless the file or the certificate names the cluster.
  Result<Security> LoadSecurity(Role role) const;
};

}  // namespace sheaf
