// etcd, over gRPC. Only controllers and the local cluster's launcher talk to it.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "etcd/kv_store.h"
#include "sheaf/status.h"

namespace sheaf {

struct EtcdOptions {
  std::vector<std::string> endpoints;  // "host:port" of each member, or of several that share a name.
  bool insecure = false;               // Plain text; the three paths below are then unused.
  std::string ca_path;
  std::string cert_path;
  std::string key_path;
};

// A KvStore on an etcd cluster. Fails only on bad options: no member need be up yet.
//
// Calls go to the member that last answered, and move to the next when it is down, silent or has no leader.
Result<std::unique_ptr<KvStore>> ConnectToEtcd(const EtcdOptions& options);

// Whether a release such as "3.5.2" is older than its makers advise: some of those lose or garble commits.
bool IsUnsafeEtcdRelease(const std::string& release);

struct EtcdInspection {
  // Which endpoints run such a release or show a certificate that ends soon or is refused, or that all refuse
  // a connection.
  std::vector<std::string> troubles;
  int64_t first_end_unix_s = INT64_MAX;  // Of their certificates. One that is refused ends now.
};
// It blocks for a few seconds at most.
EtcdInspection InspectEtcd(const EtcdOptions& options);

struct EtcdMember {
  uint64_t id = 0;
  std::string name;  // Empty until the member has started.
  std::string peer_url;
};

// The members, as far as the one that answers has applied the changes to them. It needs no quorum.
Result<std::vector<EtcdMember>> ListEtcdMembers(const EtcdOptions& options);

// Makes room for a member that lost its disk: removes the member at `peer_url`, and adds one there that has
// not started. Returns all members. It needs a quorum of the others, and can be repeated after any failure.
//
// It fails while another member has been added and has not started: that one would exit on finding a list
// other than the one it was given. So callers must take turns.
Result<std::vector<EtcdMember>> ReplaceEtcdMember(const EtcdOptions& options, const std::string& peer_url);

}  // namespace sheaf
