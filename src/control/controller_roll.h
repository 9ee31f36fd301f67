// How the controllers know of each other: each keeps a note in etcd, under a lease of its own.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "etcd/kv_store.h"
#include "model/identity.h"

namespace sheaf {

struct ControllerNote {
  std::string name;
  std::string address;
  std::string cluster_name;
  std::vector<std::string> troubles;     // in words, for `status`
  bool unfit = false;                    // by its clock it may refuse sound certificates
  std::vector<std::string> strays;       // shard nodes that keep calling it, and so do not reach the leader
  uint32_t level = kLowestLevel;         // its highest
  std::map<std::string, Uid> foundings;  // of the strays that have one
  std::optional<bool> has_taken_over;    // as in Leader; an older release does not say
  SHEAF_FIELDS(name, address, cluster_name, troubles, unfit, strays, level, foundings, has_taken_over)

  bool operator==(const ControllerNote&) const = default;
};

// Nothing that is in the roll decides what is served, so a stale or missing note costs only time. The methods
// block on the KvStore, which must outlive this. One thread at a time.
class ControllerRoll {
 public:
  explicit ControllerRoll(KvStore& kv) : kv_(kv) {}

  // Call it every second or so. Writes the note only if etcd lacks it, and returns those of the cluster.
  Result<std::vector<ControllerNote>> Exchange(const ControllerNote& own);

 private:
  KvStore& kv_;
  LeaseId lease_ = kNoLease;
};

}  // namespace sheaf
