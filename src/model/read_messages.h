// The message types of the read path (1 to 99), and those of its messages that use the codec.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "base/codec.h"
#include "base/number_set.h"
#include "base/patch.h"
#include "model/cut_over.h"
#include "model/view.h"

namespace sheaf {

// Type 1, kGetMetrics, is in net/server.h.
inline constexpr uint16_t kShardCall = 10;       // reader -> shard node or router; model/shard_call.h
inline constexpr uint16_t kGetView = 11;         // anyone -> shard node or router
inline constexpr uint16_t kGetRouterState = 21;  // Empty -> RouterState
inline constexpr uint16_t kGetTraffic = 22;      // FullPacket -> AllTraffic
// RouterHeartbeat -> RouterHeartbeatReply; to each controller, every second.
inline constexpr uint16_t kRouterHeartbeat = 23;
// Client -> router; cache/hot_messages.h.
inline constexpr uint16_t kReportSample = 24;   // LookupSample -> SampleReceipt
inline constexpr uint16_t kWatchHotLists = 25;  // WatchHotLists -> HotLists
inline constexpr uint16_t kGetOwnHotList = 26;  // router -> router: GetOwnHotList -> HotList

struct GetViewRequest {
  Revision known;
  uint64_t known_version = 0;   // the known view's mark()
  std::optional<Outline> base;  // of the known view, to be sent a patch (model/encoded_view.h)
  std::string model = kDefaultModelName;
  bool lists_models = false;  // needs rights to all of them
  Uid known_cluster;          // the known view's founding, which the caller's connection may no longer have
  uint32_t senders_level = kLowestLevel;  // once decoded; this release always sends its own
  // With `lists_models`: a shard node then lists those that the caller has rights to, and needs no others.
  bool only_covered = false;
  auto fields() {
    return std::tie(known, known_version, base, model, lists_models, known_cluster, senders_level,
                    only_covered);
  }
  auto fields() const {
    return std::tie(known, known_version, base, model, lists_models, known_cluster, kHighestLevel,
                    only_covered);
  }

  static GetViewRequest Knowing(const View& view) {
    return {.known = view.revision,
            .known_version = view.mark(),
            .model = view.model,
            .known_cluster = view.cluster};
  }

  Status CheckScope(const ModelScope& scope) const {
    SHEAF_TRY(ValidateModelName(model));
    return scope.Check(lists_models ? "*" : model);
  }

  bool IsOlderThan(const View& view) const { return IsOlderThan(view.revision, view.mark()); }
  // Versions come first: if etcd is lost before the nodes have stored an epoch, a later leader may have a
  // lower one.
  bool IsOlderThan(Revision revision, uint64_t newest_version) const {
    return std::pair(known_version, known) < std::pair(newest_version, revision);
  }
  bool IsNewerThan(Revision revision, uint64_t newest_version) const {
    return std::pair(known_version, known) > std::pair(newest_version, revision);
  }
};

struct GetViewReply {
  std::optional<View> view;        // only if it is newer than the known one
  std::optional<BytePatch> patch;  // in its place, if the request gave a base
  // The known view outranks the server's. It may be a lost history's, so this answer does not confirm it.
  bool is_outranked = false;
  CutOverTimes cut_overs;
  SHEAF_FIELDS(view, patch, is_outranked, cut_overs)
};

// Asking also makes the router look for a newer view at once. Each number covers all models up to it
// (View::ReadyThrough).
struct RouterState {
  uint64_t version = 0;  // the one that it gives a lookup with no floor: the newest whose cache is warm
  uint64_t filled = 0;   // the newest, coming or not, that a large cache is warm for; 0 with a small cache
  Revision revision;     // of its oldest view
  uint64_t process = 0;  // random, since routers may share a name or an address
  SHEAF_FIELDS(version, filled, revision, process)
};

// What a router, and the clients that report to it, have been asked lately.
struct Traffic {
  uint64_t requests = 0;
  std::map<std::string, uint64_t> ids;  // by table, over those requests
  SHEAF_FIELDS(requests, ids)
};

// The default model's, and each other's by its name.
// For a check of health, there and back. A wrong MTU lets heartbeats and handshakes through, and no answer of
// any size. This is more than a jumbo frame, and less than TCP's first window.
struct FullPacket {
  std::string padding = std::string(size_t{10} << 10, '\0');
  SHEAF_FIELDS(padding)
};

struct AllTraffic : Traffic {
  std::map<std::string, Traffic> models;
  std::string padding;  // as long as the request
  SHEAF_FIELDS(requests, ids, models, padding)
};

// What any server says of its own health.
struct Vitals {
  int64_t unix_s = 0;                 // its wall clock; 0 if unknown
  std::vector<std::string> troubles;  // in words, such as "its log is blocked"
  std::optional<Duration> uptime;     // of the process
  uint64_t seen_by_readers = 0;       // the highest version that a caller has had in a view of `seen_in`
  Uid seen_in;                        // a founding
  uint64_t named_by_readers = 0;      // the highest that a caller has named with no founding, as gRPC's do
  std::set<uint64_t> unused;          // keeps the place of a former field
  uint64_t named_skipped = 0;         // the highest of Catalog::Skipped() that a caller has seen or named
  uint16_t past_second_ms = 0;        // what its clock shows beyond `unix_s`
  SHEAF_FIELDS(unix_s, troubles, uptime, seen_by_readers, seen_in, named_by_readers, unused, named_skipped,
               past_second_ms)
};

// The leader's answer to a router's heartbeat.
// The least RouterState that no command has outrun. For kRouterLease, the leader lets none return that needs
// more before the router has it.
struct LeaseTerms {
  uint64_t version = 0;
  Revision revision;  // in the leader's own epoch
  SHEAF_FIELDS(version, revision)
};

struct RouterHeartbeatReply {
  std::vector<std::string> controllers;   // the addresses of those that are running
  std::optional<LeaseTerms> lease;        // from a leader with proof, to a router that its catalog lists
  NumberSet skipped;                      // as in the catalog
  std::optional<Duration> youngest_peer;  // the shortest uptime of the other routers
  SHEAF_FIELDS(controllers, lease, skipped, youngest_peer)
};

struct RouterHeartbeat {
  NodeInfo router;
  uint64_t version = 0;  // as in RouterState
  // Over the last second.
  uint64_t requests_per_s = 0;
  uint64_t p50_us = 0;
  uint64_t p99_us = 0;
  Vitals vitals;
  uint64_t filled = 0;             // as in RouterState
  std::set<uint32_t> read_models;  // the serials of those read in the last minute, but for the default
  Revision revision;               // as in RouterState
  uint64_t process = 0;            // as in RouterState
  uint32_t level = kLowestLevel;   // its highest
  uint32_t clients = 0;            // as ClientCount gives it
  uint64_t usable_memory = 0;      // in bytes; 0 if unknown
  SHEAF_FIELDS(router, version, requests_per_s, p50_us, p99_us, vitals, filled, read_models, revision,
               process, level, clients, usable_memory)
};

}  // namespace sheaf
