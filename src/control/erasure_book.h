// The leader's copy of the pages of erased IDs. It makes them, and gives them to every shard node in
// heartbeats. A new leader reads them back from the nodes. No node works on a candidate before it has synced
// the pages, so they are durable wherever the version is.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "protocol/node_messages.h"

namespace sheaf {

struct Term;

struct EditedList {
  ErasedList list;
  uint64_t added = 0;  // IDs
  uint64_t lifted = 0;
};

class ErasureBook {
 public:
  static constexpr size_t kIdsPerPage = 32'768;

  // Forgets the pages that no catalog names.
  void Tend(const Term& term);
  // Takes the pages out of a node's heartbeat.
  void Take(Heartbeat& heartbeat);
  // Gives a node pages that it lacks, and asks for those that the leader does. Returns whether it did.
  bool Instruct(const Term& term, const Heartbeat& report, HeartbeatReply& reply);

  const ErasedPages& pages() const { return pages_; }
  // Whether the leader lacks one of them, and so does every node that is up or expected.
  bool IsAnyLost(const Term& term, const std::set<uint64_t>& pages) const;
  // Whether two replicas of every shard have synced them all.
  bool AreDurable(const Term& term, const std::set<uint64_t>& pages) const;

  // The pages that Edit must read, and the leader lacks.
  std::set<uint64_t> LackedFor(const ErasedList& list, const ErasureEdit& edit) const;
  // The new pages stay only if the catalog names them by the next Tend.
  EditedList Edit(ErasedList list, const ErasureEdit& edit);

 private:
  uint64_t Add(ErasedTable& table, std::span<const uint64_t> ids, const Uid& salt);
  uint64_t Remove(ErasedTable& table, std::span<const uint64_t> ids, bool keeps_only_those, const Uid& salt);
  ErasedPageRef Shelve(std::span<const uint64_t> ids, const Uid& salt);

  ErasedPages pages_;
  std::map<uint64_t, Time> lacked_;  // with when each may next be asked for
  Time sends_from_;
};

}  // namespace sheaf
