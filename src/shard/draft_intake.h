// Takes writers' rows into the drafts that the catalog opens on this node (protocol/write_messages.h).
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "protocol/node_messages.h"
#include "protocol/write_messages.h"
#include "shard/catalog_keeper.h"
#include "shard/draft_follower.h"
#include "shard/draft_inlets.h"
#include "shard/peer_messages.h"

namespace sheaf {

// Nothing here survives a restart or promises anything: a seal finds out whether all the rows came.
class DraftIntake {
 public:
  // `on_change` is called when Reports() or WritersOf() may have changed.
  DraftIntake(NodeContext& context, const CatalogKeeper& catalogs, ShardStore& store, DraftInlets& inlets,
              std::function<void()> on_change);

  // Opens and closes drafts to match the known catalog.
  void Reconcile();

  // Answered once the rows are in the draft's file, which is the writers' back-pressure.
  void Write(WriteRows message, ReplyTask reply);
  Status Finish(FinishUpload message);

  // The tallies of all the uploads that a sealing draft lists, unless this node has missed one.
  std::optional<std::vector<WriterTally>> WritersOf(const DraftRecord& draft, uint32_t shard) const;

  // Writers of different parts may each have left a different holder behind, so that none can seal. A node
  // that has some of a sealing draft's parts therefore gets the others from its peers, which answer with
  // this.
  void Replay(const ReplayUpload& request, ReplyTask reply);
  // As in an UploadList.
  Uploads ListUploads(const DraftKey& key) const;
  // Gets uploads that `peer` has in full, while the draft is still being written.
  void Regain(const DraftKey& key, Uploads uploads, const std::string& peer);
  // Whether a peer is sending it a part; and whether that is a twin, which makes a fetch needless.
  bool IsGettingParts(const DraftKey& key) const;
  bool IsFollowing(const DraftKey& key) const;
  // Answers a twin's DraftFollower.
  void OnFollowed(const FollowDraft& request, ReplyTask reply);

  // Frees the rows of a draft, sealing or later, that the node is going to fetch from a peer instead.
  void Close(const DraftKey& key);

  std::vector<DraftReport> Reports() const;
  bool idle() const { return drafts_.empty(); }

 private:
  struct OpenDraft {
    std::shared_ptr<DraftInlet> inlet;
    uint32_t room_round = 0;  // the draft's, when it was opened
    bool begun = false;       // the store has answered
    Status error;
    bool awaits_deletions = false;  // it did not fit, and is opened again once the catalog is stored
    std::map<Uid, PackedTallies> finished_uploads;
    Uploads to_regain;
    bool asks_peers = false;  // AskPeer is under way
    bool gets_parts = false;  // the last that it asked sent something
    std::shared_ptr<DraftFollower> follower;
    std::map<uint64_t, ReplyTask> held_questions;  // of twins' followers
  };

  void Open(const DraftRecord& draft, uint32_t shard);
  void Reserve(const DraftKey& key, int tries_left);
  bool JoinsLate(const DraftRecord& draft, uint32_t shard) const;
  void Follow(const DraftKey& key, OpenDraft& open);
  Bytes AnswerToFollowers(const DraftKey& key) const;
  Result<OpenDraft*> FindOpen(const DraftKey& key);
  void AskPeer(ReplayUpload request, size_t peer);
  void OnReplayed(const ReplayUpload& request, std::optional<uint32_t> part, size_t peer, ReplayedRows rows);
  void AskNextPeer(const ReplayUpload& request, size_t peer, const Status& why);
  void OnDiskFailure(const DraftKey& key, const Status& failure);

  NodeContext& context_;
  const CatalogKeeper& catalogs_;
  ShardStore& store_;
  DraftInlets& inlets_;
  std::function<void()> on_change_;

  std::map<DraftKey, OpenDraft> drafts_;
  std::set<DraftKey> closed_;  // while the catalog still has them
  uint64_t questions_held_ = 0;
  ModelRoom room_;
  size_t queued_bytes_ = 0;
};

}  // namespace sheaf
