// All that a reader needs to know of the cluster. Controllers write it; shard nodes and routers pass it on.
#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "model/manifest.h"

namespace sheaf {

// Orders views. A new leader has a higher epoch, also after the catalog was lost.
struct Revision {
  uint64_t epoch = 0;
  uint64_t sequence = 0;
  SHEAF_FIELDS(epoch, sequence)

  auto operator<=>(const Revision&) const = default;
};

struct NodeInfo {
  std::string name;     // its identity
  std::string address;  // host:port, which may change
  std::string zone;
  SHEAF_FIELDS(name, address, zone)

  bool operator==(const NodeInfo&) const = default;
};

struct VersionView {
  Manifest manifest;
  // For each shard, the nodes to ask, as positions in View::nodes: its replicas, then any parked copies. A
  // listed node may lack the version for a while, and then refuses.
  std::vector<std::vector<uint32_t>> holders;
  uint32_t replicas = 0;  // how many of each shard's holders come before the parked copies; 0 for all
  // For each table, or for none: a number that is the same in two versions only if the table's rows are.
  std::vector<uint64_t> contents;
  SHEAF_FIELDS(manifest, holders, replicas, contents)

  bool operator==(const VersionView&) const = default;
};

struct View {
  Uid cluster;  // empty until a node has heard from a controller or a peer
  Revision revision;
  std::vector<NodeInfo> nodes;
  std::vector<NodeInfo> routers;
  std::vector<VersionView> versions;              // published and not retired, oldest first; never a draft
  std::map<std::string, uint64_t> caller_limits;  // IDs a second at each server, by the caller's name
  // A published version that is not current yet, since routers are filling their caches from it.
  std::optional<VersionView> coming;
  SHEAF_FIELDS(cluster, revision, nodes, routers, versions, caller_limits, coming)

  // Null if there is none.
  const VersionView* Newest() const { return versions.empty() ? nullptr : &versions.back(); }
  // 0 if there is none.
  uint64_t newest_number() const { return versions.empty() ? 0 : versions.back().manifest.number; }
  const VersionView* Find(uint64_t number) const;  // the coming one too
  // Leaves out the versions after this one, but for the last, which becomes the coming one.
  void HoldAfter(uint64_t number);
  Status Validate() const;
  bool operator==(const View&) const = default;
};

}  // namespace sheaf
