// A day's retry keys are too many for the catalog, which is copied and synced at every save. So the leader
// packs them into pages that never change, the witnesses keep those on their disks, and the catalog lists
// them. A new leader reads them from the witnesses (journal/a-days-keys.md).
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "protocol/node_messages.h"

namespace sheaf {

struct Term;

class KeyPages {
 public:
  // Makes a page of the keys that are in none, notes which pages most witnesses have, and drops the oldest.
  void Tend(Term& term);

  // Takes the pages out of a node's heartbeat.
  void Take(const Term& term, Heartbeat& heartbeat);
  // Gives a witness pages that it lacks, and asks for those that the leader does. Returns whether it did.
  bool Instruct(const Term& term, const Heartbeat& report, HeartbeatReply& reply) const;

  // Whether a live witness may yet give a page. Until then, nothing may be said of any key.
  bool IsLoading(const Term& term) const;
  // For the status, if the leader has had to go on without some.
  std::optional<std::string> DescribeMissing(const Term& term) const;

  // Its `model_dropped` is set if the key was used before the model's first version.
  std::optional<UsedKey> Find(const Catalog& catalog, const std::string& model, uint64_t key_hash) const;
  // Whether a delta that was saved then, with that InputChecksum, may be or be a part of one that has left
  // Catalog::used_keys.
  bool MayHaveSent(const Catalog& catalog, uint64_t input, int64_t saved_ns) const;
  // Whether a delta with that InputChecksum, from files older than `saved_ns`, made a version below `number`.
  bool HasOriginal(const Catalog& catalog, uint64_t input, int64_t saved_ns, uint64_t number) const;

 private:
  void Cut(Term& term);
  size_t CountMissing(const Catalog& catalog) const;

  std::map<uint64_t, Bytes> pages_;  // by checksum
  size_t missing_ = 0;
  Time tended_at_;
  Time awaited_since_;  // when that count last changed, or the leader got proof
};

}  // namespace sheaf
