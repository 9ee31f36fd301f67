// All that a reader of one model needs to know of the cluster. Controllers write it; shard nodes and routers
// pass it on.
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
  static constexpr size_t kMostServed = 32;

  Uid cluster;  // empty until a node has heard from a controller or a peer
  Revision revision;
  std::vector<NodeInfo> nodes;
  std::vector<NodeInfo> routers;
  std::vector<VersionView> versions;              // the model's, oldest first; never a draft or a held one
  std::map<std::string, uint64_t> caller_limits;  // IDs a second at each server, by the caller's name
  // A published version that is not current yet, since routers are filling their caches from it.
  std::optional<VersionView> coming;
  std::string model = kDefaultModelName;
  uint32_t model_serial = kDefaultModel;  // also if there is no such model
  std::vector<VersionView> held;
  std::vector<uint64_t> others;            // the numbers of other models' retained versions, in order
  uint64_t published = 0;                  // the highest number of any model, retained or not
  uint64_t released = 0;                   // the same, unless later versions are only coming
  std::map<std::string, uint32_t> models;  // only for routers: the serial of each but the default
  // The last few numbers that have been current in the model, or are coming, in order. Some may have retired.
  std::vector<uint64_t> served;
  uint64_t first = 0;                    // the number of a named model's first version; 0 if it is not known
  std::vector<Uid> ancestors;            // as in ClusterId
  std::optional<uint32_t> predecessor;   // the serial of the model whose hot lists it starts with
  std::vector<uint32_t> serials_by_age;  // of `models`, the oldest first; none from an earlier release
  std::string cluster_name;              // likewise
  SHEAF_FIELDS(cluster, revision, nodes, routers, versions, caller_limits, coming, model, model_serial, held,
               others, published, released, models, served, first, ancestors, predecessor, serials_by_age,
               cluster_name)

  ClusterId cluster_id() const { return {{}, cluster, ancestors}; }

  // Null if there is none.
  const VersionView* Newest() const { return versions.empty() ? nullptr : &versions.back(); }
  // 0 if there is none.
  uint64_t newest_number() const { return versions.empty() ? 0 : versions.back().manifest.number; }
  const VersionView* Find(uint64_t number) const;  // coming and held ones too
  bool has_model() const { return model_serial != kDefaultModel || model == kDefaultModelName; }
  // Orders views before their revisions do. Unlike newest_number(), it never falls. 0 until the first
  // publish.
  uint64_t mark() const { return released != 0 ? released : newest_number(); }
  // For a reader that serves the model's versions up to `ready`: the highest number, of any model, that does
  // not have to wait for it.
  uint64_t ReadyThrough(uint64_t ready) const;
  // Leaves out the versions after this one, but for the last, which becomes the coming one. A model's
  // first version stays, since it has no cache to lose. So does the next one, if the one before it has
  // retired.
  void HoldAfter(uint64_t number);
  // For a reader that may lack the rights to them.
  void HideOtherModels();
  // What the same catalog shows of a model that does not exist.
  View OfAbsentModel(std::string name) const;
  Status Validate() const;
  bool operator==(const View&) const = default;
};

// For a number in View::others.
Status OfAnotherModel(uint64_t number, std::string_view model);
Status NoSuchModel(std::string_view model);

}  // namespace sheaf
