// Whether the copies that nodes lack are on their way, and which nodes have failed at a duty. Like the fleet,
// none of it is saved.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "control/fleet.h"

namespace sheaf {

// A holder that makes no progress for this long has refused its copy.
inline constexpr Duration kLongestStall = 30s;

// Whether the node's memory or disk did not take the copy.
bool IsRefusal(const Status& error);

class Headway {
 public:
  // Call it several times a second while the leader has proof. Other time counts against nobody.
  void Review(const Catalog& catalog, const Fleet& fleet);

  // For how long a live node has lacked a copy of the model's shard that another holder has, and shown no
  // progress. One that does not count its progress may well be advancing.
  Duration StalledFor(const std::string& name, uint32_t shard, const std::string& model) const;
  // The least over all models, and zero for such a node.
  Duration SurelyStalledFor(const std::string& name, uint32_t shard) const;

  // A live node has lost a duty for its disk, or for a stall. With no duty it will look sound again.
  void NoteSetback(const std::string& name, const Fleet& fleet);
  void ForgetSetback(const std::string& name) { setbacks_.erase(name); }
  // Since its process started. A stall is forgotten sooner.
  bool HadSetback(const std::string& name) const { return setbacks_.contains(name); }
  bool HadSetbackLately(const std::string& name) const;

  // Whether a node that reports that it lacks a copy may have had the shard until it was emptied. If it
  // cannot tell, that depends on whether it was a holder when this leader first heard its present process.
  bool MayBeEmptied(const std::string& name, const CopyReport& copy, const Fleet& fleet) const;

  // A node had no room to park the shard.
  void NoteRefusal(const std::string& name, uint32_t shard) { refusals_[{name, shard}] = reviewed_at_; }
  bool RefusedLately(const std::string& name, uint32_t shard) const {
    return refusals_.contains({name, shard});
  }

 private:
  using NodeAndShard = std::pair<std::string, uint32_t>;

  struct Repair {
    Uid incarnation;
    std::optional<uint64_t> progress;
    Duration stalled_for{};
    uint32_t restarts = 0;
    Duration lasted{};       // under the present process
    Duration longest_try{};  // under any that came before
  };
  struct Setback {
    Uid incarnation;
    Time at;
    bool of_disk = false;
  };

  struct Start {
    Uid incarnation;
    std::set<uint32_t> shards;
  };

  static void Continue(const Repair& last, Duration elapsed, Repair& repair);
  void NoteStarts(const Catalog& catalog, const Fleet& fleet);

  Time reviewed_at_;
  std::map<std::string, Start> starts_;
  std::map<std::pair<NodeAndShard, std::string>, Repair> repairs_;  // by model too
  std::map<std::string, Setback> setbacks_;
  std::map<NodeAndShard, Time> refusals_;
};

}  // namespace sheaf
