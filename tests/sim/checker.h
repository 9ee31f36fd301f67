// Judges a run against the promises. It sees what publishers are told, what readers get, each catalog that
// reaches a node, and the disks.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "sim/command_checker.h"
#include "sim/content.h"
#include "sim/sim_node.h"

namespace sheaf::sim {

// A reader's call for every ID that belongs to one shard of one version.
struct Probe {
  Manifest manifest;
  uint32_t shard = 0;
  std::vector<std::vector<uint64_t>> ids;  // by table
  Bytes call;

  static Probe For(const Manifest& manifest, uint32_t shard);
};

// A version counts as published from the moment that any node would show it to a reader.
class Checker {
 public:
  using Nodes = std::vector<std::unique_ptr<SimNode>>;

  Checker(Simulator& simulator, const Nodes& nodes, const CommandChecker& commands)
      : simulator_(simulator), nodes_(nodes), commands_(commands) {}

  void Expect(const Intent& intent) { intents_[intent.request.key] = intent; }

  // Numbers rise and are never reused, a key is applied once, a published version has two durable copies of
  // each shard and is never forgotten, and each model's previous content is not retired.
  // A held version stays until someone asks to discard it, and a pinned one until someone asks to unpin it.
  void OnCatalog(const std::string& node, const Catalog& catalog);
  // A catalog has reached etcd, though perhaps no node will ever show it.
  void OnWritten(const Catalog& catalog);

  // What a publisher is told is true, and stays so.
  void OnToldPublished(const std::string& key, uint64_t number);
  // It may be told of fewer, if the nodes that counted them have restarted.
  void OnToldLeftOut(uint64_t number, uint64_t rows);
  // No fault here damages memory or messages, so an abort must not blame the rows unless they contradict.
  void OnToldAborted(const std::string& key, const Status& why);

  // Rows are exact, and an ID is missing only if it has no row.
  void OnReply(const Probe& probe, ByteSpan reply);

  // Judges the loss of each copy that the node has served, unless a fault took it. When it was `decided`:
  // - a retained version's copy was released, and all the other copies existed;
  // - for a retired version that was once current, some disk had that shard of a later one.
  void OnStoreChanged(const SimNode& node, Time decided);
  // The same for every node; and some node has each shard of each retained version.
  void Audit();

  // Whether the node's disk can be destroyed, leaving for each of its copies another listed holder that has
  // it.
  bool MayDestroy(const SimNode& node) const;
  // Call it before destroying a disk.
  void OnDestroying(SimNode& node);

  // Faults beyond the promises have taken every copy of this shard of some versions.
  void ExpectLoss(uint32_t shard) { lost_shard_ = shard; }

  // The node's disk is another cluster's, so its catalog and copies are not judged.
  void SetForeign(const std::string& node, bool foreign);
  bool IsForeign(const std::string& node) const { return foreign_.contains(node); }
  // From now on versions may be lost, and several histories go on. That leaves to judge that a number names
  // one version, whose rows follow from the one before it in its own history.
  void ExpectLostHistories() { has_one_history_ = false; }
  bool has_one_history() const { return has_one_history_; }
  // An administrator has gone back to this version. Catalogs that have later ones are no longer judged.
  void GiveUpVersionsAfter(uint64_t number);
  bool Counts(const std::string& node, const Catalog& catalog) const;

  bool WasDestroyed(const std::string& node) const { return ever_destroyed_.contains(node); }

  // Whether a record has retired the version or aborted the draft.
  bool IsDiscarded(const Uid& identity) const { return discarded_.contains(identity); }

  // The latest catalog that has reached a node.
  const Catalog& newest() const { return newest_; }
  uint64_t last_number() const { return versions_.empty() ? 0 : versions_.rbegin()->first; }
  // Of all versions, in order.
  std::vector<uint64_t> Numbers() const;
  const Content& ContentOf(uint64_t number) const { return versions_.at(number).content; }
  bool Knows(uint64_t number) const { return versions_.contains(number); }
  // The newest version that a publisher has been told of.
  uint64_t last_confirmed() const { return last_confirmed_; }

 private:
  struct Version {
    Manifest manifest;
    Content content;
    uint64_t origin = 0;  // the version that first had this content
    uint64_t over = 0;    // the origin of the version that was current when it was published
    bool promoted = false;
    Erased erased;  // the model's, once it was published
    uint64_t left_out = 0;
  };

  void OnPublished(const VersionRecord& record, uint32_t quorum);
  Version Predict(const Intent& intent, const Manifest& manifest);
  void LeaveOutErased(const Intent& intent, const Manifest& manifest, Version& version);
  void NoteErasuresWithoutVersions(const Catalog& catalog, uint64_t below);
  void ApplyLiftsWithoutVersions(const Catalog& catalog, uint64_t below);
  bool MayBeDropped(const std::string& model, uint64_t number) const;
  bool MayBeRemoved(const Version& version) const;
  void CheckRetention(const Catalog& catalog);
  void NoteRecords(const Catalog& catalog);
  void NoteListings(const std::string& node, const Catalog& catalog);
  void CheckBase(const BeginDraft& request, const Manifest& manifest, const Content& current);
  void CheckDeletions(const SimNode& node, const std::set<CopyKey>& on_disk, Time decided);
  void CheckRelease(const SimNode& node, const CopyKey& key, Time decided);
  void CheckRetirement(const SimNode& node, const CopyKey& key, Time decided);
  // The copies that are on each disk, and those that a fault took just before `time` or since.
  std::multiset<CopyKey> CopiesAbout(Time time) const;
  void CheckRows(const Probe& probe, ByteSpan body);

  Simulator& simulator_;
  const Nodes& nodes_;
  const CommandChecker& commands_;

  std::map<std::string, Intent> intents_;
  std::map<uint64_t, Version> versions_;
  std::map<uint32_t, uint64_t> current_;     // by the serial of its model
  std::map<uint32_t, Erased> erased_;        // likewise, from its first version on
  std::map<std::string, uint32_t> serials_;  // of the last model with each name
  Erased ever_erased_;
  std::set<Uid> erasures_without_versions_;
  std::map<uint64_t, std::string> written_keys_;  // by the number of their version
  std::map<std::string, uint64_t> published_keys_;
  std::set<std::string> aborted_keys_;
  bool has_one_history_ = true;
  Catalog newest_;
  uint64_t last_confirmed_ = 0;

  std::set<CopyKey> keys_;  // of every version and candidate seen
  std::set<Uid> discarded_;
  std::map<CopyKey, CopyKey> trimmed_;  // those of removed lanes, with their twins in the first
  std::optional<uint32_t> lost_shard_;
  std::set<Uid> given_up_;
  std::set<std::string> foreign_;
  std::set<std::string> ever_destroyed_;
  std::map<std::string, std::map<CopyKey, CatalogStamp>> released_;  // by node: the last catalog that did
  std::map<std::string, std::map<CopyKey, Time>> relisted_at_;       // by node: when it heard of that
  std::map<std::string, std::set<CopyKey>> served_;                  // by node, and still on its disk
  std::map<std::string, std::set<CopyKey>> destroyed_;               // by node
  std::map<std::pair<std::string, CopyKey>, Time> lost_at_;          // when a fault last took a node's copy
  std::map<std::string, uint64_t> forgotten_;  // by node: the newest version on a disk that was destroyed
};

}  // namespace sheaf::sim
