// Shard nodes that a leader hears and must not use: those with another cluster's disk, or another history's.
#pragma once

#include <map>
#include <string>

#include "protocol/admin_messages.h"

namespace sheaf {

class Outsiders {
 public:
  struct Node {
    CatalogStamp stamp;
    Status refusal;             // kOtherCluster or kOtherHistory, and why
    bool may_be_right = false;  // its cluster's name does not rule out that it is the leader's own
    Time heard;
    std::string address;
    uint64_t highest_serial = 0;  // of the copies that it reports
    Uid origin;                   // as in Heartbeat
  };

  // Returns whether it is news.
  bool Note(const std::string& name, Node node);
  void Remove(const std::string& name) { nodes_.erase(name); }
  // Those that could not even connect.
  void SetRefused(std::vector<ForeignNode> servers) { refused_ = std::move(servers); }
  // Forgets those that have stopped.
  void Advance(Time now);

  const std::map<std::string, Node>& nodes() const { return nodes_; }

  // Fills in the other histories and the foreign nodes.
  void Describe(RecoveryStatus& status) const;

 private:
  std::map<std::string, Node> nodes_;
  std::vector<ForeignNode> refused_;
};

// How people name the history of a catalog with this ballot.
std::string HistoryId(Ballot ballot);

}  // namespace sheaf
