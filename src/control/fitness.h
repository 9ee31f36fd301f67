// Which servers are unwell, and when the leader is the one to be left behind.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control/term.h"

namespace sheaf {

// The wall clock that most live shard nodes show, if there are two or more.
std::optional<int64_t> NodesUnixSeconds(const Term& term);

// What is wrong with each live server, by name, in words.
std::map<std::string, std::vector<std::string>> FindTroubles(const Term& term);

// Whether a live node's disk is full or failing.
bool HasSickDisk(const Term& term, const std::string& name);
// Whether it has been failing, and is not merely full, for as long as a node may be silent. Then the node's
// copies are only in its memory: they can be sent, but count for nothing.
bool HasLostDisk(const Term& term, const std::string& name);

// Why another controller would lead better, if one would.
std::optional<std::string> WhyMakeWay(const Term& term, bool has_proof, bool save_is_undelivered);

// Another cluster's nodes call the standbys because the leader refuses them, as any other leader would.
void DropForeignStrays(const Uid& founding, ControllerNote& note);

// What a controller, leading or not, finds out about itself.
class SelfCheck {
 public:
  void OnNodesClock(int64_t unix_s, Time now);
  // A shard node has called this controller, which does not lead.
  void OnStray(const std::string& node, const Uid& founding, Time now);
  // Fills in the troubles, `unfit` and the strays.
  void Describe(const Vitals& own, Time now, ControllerNote& note);

 private:
  struct Calls {
    Time first;
    Time last;
    Uid founding;
  };

  std::optional<int64_t> right_offset_s_;  // of the wall clock from the steady one
  Time last_right_;
  std::map<std::string, Calls> strays_;
};

}  // namespace sheaf
