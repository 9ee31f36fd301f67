#pragma once

#include <memory>
#include <string>
#include <vector>

#include "etcd/kv_store.h"
#include "sheaf/status.h"

namespace sheaf {

struct EtcdOptions {
  std::vector<std::string> endpoints;  // "host:port" of each member.
  bool insecure = false;               // Plain text; the three paths below are then unused.
  std::string ca_path;
  std::string cert_path;
  std::string key_path;
};

// A KvStore on an etcd cluster. Fails only on bad options: no member need be up yet.
//
// Calls go to the member that last answered, and move to the next when it is down, silent or has no leader.
Result<std::unique_ptr<KvStore>> ConnectToEtcd(const EtcdOptions& options);

}  // namespace sheaf
