// Judges a run against the promises. It sees what publishers are told, what readers get, each catalog that
// reaches a node, and the disks.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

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

  Checker(Simulator& simulator, const Nodes& nodes) : simulator_(simulator), nodes_(nodes) {}

  void Expect(const Intent& intent) { intents_[intent.request.key] = intent; }

  // A held version stays until someone asks to discard it, and one whose pin is confirmed until someone asks
  // to unpin it.
  void ExpectDiscard(uint64_t number) { discards_.insert(number); }
  void OnToldPinned(uint64_t number) { pins_.insert(number); }
  void ExpectUnpin(uint64_t number) { pins_.erase(number); }

  // Numbers rise and are never reused, a key is applied once, a published version has two durable copies of
  // each shard and is never forgotten, and each model's previous content is not retired.
  void OnCatalog(const Catalog& catalog);

  // What a publisher is told is true, and stays so.
  void OnToldPublished(const std::string& key, uint64_t number);
  // No fault here damages memory or messages, so an abort must not blame the rows unless they contradict.
  void OnToldAborted(const std::string& key, const Status& why);

  // Rows are exact, and an ID is missing only if it has no row.
  void OnReply(const Probe& probe, ByteSpan reply);

  // No node has lost a copy that it served, unless a fault took it, or a record let it go while all other
  // copies were there; and some node has each shard of each retained version.
  void Audit();

  // Whether the node's disk can be destroyed, leaving for each of its copies another listed holder that has
  // it.
  bool MayDestroy(const SimNode& node) const;
  // Call it before destroying a disk.
  void OnDestroying(SimNode& node);

  // The node's disk is another cluster's, so its catalog and copies are not judged.
  void SetForeign(const std::string& node, bool foreign);
  // An administrator has gone back to this version. Catalogs that have later ones are no longer judged.
  void GiveUpVersionsAfter(uint64_t number);
  bool Counts(const std::string& node, const Catalog& catalog) const;

  bool WasDestroyed(const std::string& node) const { return ever_destroyed_.contains(node); }

  // Whether a record has retired the version or aborted the draft.
  bool IsDiscarded(const Uid& identity) const { return discarded_.contains(identity); }

  // The latest catalog that has reached a node.
  const Catalog& newest() const { return newest_; }
  uint64_t last_number() const { return versions_.empty() ? 0 : versions_.rbegin()->first; }
  // The newest version that a publisher has been told of.
  uint64_t last_confirmed() const { return last_confirmed_; }

 private:
  struct Version {
    Manifest manifest;
    Content content;
    uint64_t origin = 0;  // the version that first had this content
    uint64_t over = 0;    // the origin of the version that was current when it was published
    bool promoted = false;
  };

  void OnPublished(const VersionRecord& record, uint32_t quorum);
  Version Predict(const Intent& intent, const Manifest& manifest);
  bool MayBeRemoved(const Version& version) const;
  // A drop forgets keys, and takes versions that no node has seen yet.
  bool MayBeForgotten(const std::string& key) const {
    return intents_.at(key).request.model == kModels.back();
  }
  void CheckRetention(const Catalog& catalog);
  void NoteRecords(const Catalog& catalog);
  void CheckDeletion(const SimNode& node, const CopyKey& key);
  void CheckRows(const Probe& probe, ByteSpan body);

  Simulator& simulator_;
  const Nodes& nodes_;

  std::map<std::string, Intent> intents_;
  std::map<uint64_t, Version> versions_;
  std::map<uint32_t, uint64_t> current_;  // by the serial of its model
  std::set<uint64_t> discards_;
  std::set<uint64_t> pins_;
  std::map<std::string, uint64_t> published_keys_;
  std::set<std::string> aborted_keys_;
  Catalog newest_;
  uint64_t last_confirmed_ = 0;

  std::set<CopyKey> keys_;  // of every version and candidate seen
  std::set<Uid> discarded_;
  std::set<Uid> given_up_;
  std::set<std::string> foreign_;
  std::set<std::string> ever_destroyed_;
  std::map<std::string, std::set<CopyKey>> released_;        // by node
  std::map<std::string, std::set<CopyKey>> served_;          // by node, at the last audit
  std::map<std::string, std::set<CopyKey>> destroyed_;       // by node
  std::map<std::pair<std::string, CopyKey>, Time> lost_at_;  // when a fault last took a node's copy
  std::map<std::string, uint64_t> forgotten_;  // by node: the newest version on a disk that was destroyed
};

}  // namespace sheaf::sim
