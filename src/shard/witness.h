// A node's part in proving that a catalog is the newest (control/proof.h).
#pragma once

#include <functional>

#include "protocol/node_messages.h"
#include "shard/node_context.h"
#include "store/env.h"

namespace sheaf {

// Keeps the witness record: the disk's identity, the highest ballot promised, and the last catalog stored for
// a leader. That catalog may never come into force, so the node does not act on it.
//
// The leader counts only what is synced. A record that is missing or damaged is begun again under a new disk
// identity, so that a node which has forgotten cannot speak for one that knew. One that cannot be read is
// tried again and again, and meanwhile the witness is failing and takes nothing.
class Witness {
 public:
  static constexpr const char* kFileName = "witness";

  struct Record {
    WitnessState state;
    Bytes catalog;  // of state.stored, encoded
    SHEAF_FIELDS(state, catalog)
  };

  // Fails as ReadCheckedFile does.
  static Result<Record> ReadRecord(Env& env);

  // `on_change` is called after report() has changed by itself.
  Witness(NodeContext& context, Env& env, std::function<void()> on_change);

  // Reads the file, on the calling thread. Fails if it comes from a newer release.
  Status Load();

  // In place of Load: it acts as if the file could not be read, until ReadAgain.
  void Postpone(Status why) { unread_ = std::move(why); }
  void ReadAgain();

  // Why the file cannot be read. Otherwise ok.
  const Status& unread() const { return unread_; }
  // The other witnesses have shown that they can do without this record, so it may be begun again.
  void GiveUpUnread();

  // Reads the file back, and writes it again if it is damaged or gone.
  void Scrub();

  // As in WitnessState.
  bool Promise(Ballot ballot);
  bool Store(const Bytes& encoded, const CatalogStamp& in_force);

  // The node has taken a catalog of this cluster. A record for any other is forgotten.
  void Join(const Uid& cluster);

  WitnessReport report() const;
  const Bytes& synced_catalog() const { return synced_.catalog; }
  // Whether that catalog is of a later history. A node with both would be of no use to either.
  bool HasLeftBehind(const CatalogStamp& stamp) const;

  // In what that catalog has gone on from another.
  struct Lead {
    bool in_nodes = false;     // it has other witnesses, or has forgotten a member
    bool in_versions = false;  // by a publish or a removal
  };
  Lead LeadOver(const Catalog& known) const;

 private:
  const Result<Catalog>& ReadSynced() const;
  Status Take(const Result<Record>& record);
  void BeginAgain();
  void Write();
  void OnWritten(const Record& record, const Status& status);

  NodeContext& context_;
  Env& env_;
  std::function<void()> on_change_;

  Record taken_;
  Record synced_;
  mutable std::optional<std::pair<CatalogStamp, Result<Catalog>>> read_;  // synced_.catalog, once asked for
  Status unread_;
  bool writing_ = false;
  Time write_began_;
  bool failing_ = false;
};

}  // namespace sheaf
