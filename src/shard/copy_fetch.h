// One attempt to fetch one copy from the node's peers.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "shard/node_context.h"
#include "shard/peer_messages.h"
#include "store/store.h"

namespace sheaf {

struct FetchRequest {
  uint32_t shard = 0;
  Manifest manifest;
  std::optional<uint64_t> checksum;  // ShardChecksum; a candidate may have none yet
  std::vector<std::string> peers;    // addresses
  std::vector<Uid> bases;            // versions of the shard that this node holds, most alike first
};

//   search ──► transfer ──► seal
//
// The search asks every peer for a while. It takes the first offer from one that holds all the bases, or once
// each has been tried, that of the one that holds most: what comes whole shares no memory with a base.
// The transfer moves rows, not files, and of each table only those that differ from a version that both sides
// hold; if the peer fails, it goes on with the next.
// The rows enter an ordinary draft, so nothing is served or counts as durable until the seal has matched
// every table with its digest.
//
// The peers are asked to keep the copy and its base meanwhile, so the transfer outlives their retirement. A
// retired copy is worth finishing if the current version can then be fetched as a difference from it.
class CopyFetch : public std::enable_shared_from_this<CopyFetch> {
 public:
  struct Events {
    // A peer has the copy. Returning false ends the fetch, with kCancelled.
    std::function<bool()> may_transfer;
    // The version that the node needs instead, if the catalog no longer asks for this one.
    std::function<std::optional<Uid>()> successor;
    // Called once, with the sealed copy or the failure: kNotFound if no peer offered it.
    std::function<void(const Result<CopyHandle>&)> done;
  };

  CopyFetch(NodeContext& context, ShardStore& store, FetchRequest request, Events events);

  void Start();

  // Ends the fetch soon. If it is already sealing, it may still succeed.
  void Cancel() { cancelled_ = true; }

  bool transferring() const { return transferring_; }
  const Manifest& manifest() const { return request_.manifest; }

  // Whether the transfer needs this copy of the node's own.
  bool BuildsOn(const CopyKey& key) const;

  // Whether the transfer has lasted, or at its pace must still last, longer than this.
  bool Outlasts(Duration time) const;

 private:
  void Ask(size_t peer, uint32_t attempt);
  void OnAnswer(size_t peer, uint32_t attempt, const Result<CopyOffer>& offer);
  Status Check(const CopyOffer& offer) const;
  std::optional<CopyKey> FindLender(const CopyTable& table) const;
  ScanCopy& ScanOn(const Uid& base);
  // Fills in scans_ and spec_, and returns the tables that will come whole.
  std::vector<ExpectedTable> PlanTransfer(const CopyOffer& offer);
  void BeginTransfer(const CopyOffer& offer);
  void RemindPeers();
  void WeighAgainst(const CopyOffer& successor);
  uint64_t BytesToCome() const;
  void RequestChunk();
  void OnChunk(Time asked_at, Result<ScanChunk> chunk);
  void Seal();
  void Finish(const Result<CopyHandle>& result);

  NodeContext& context_;
  ShardStore& store_;
  FetchRequest request_;
  Events events_;
  CopyKey key_;
  DraftKey draft_;

  bool cancelled_ = false;
  bool transferring_ = false;
  bool resting_ = false;  // between chunks
  bool finished_ = false;
  size_t peers_searching_ = 0;
  size_t peers_tried_ = 0;  // that have answered or timed out once
  std::optional<CopyOffer> best_offer_;

  size_t peer_ = 0;
  uint32_t failures_ = 0;  // of chunks, in a row
  uint64_t chunks_ = 0;
  uint64_t whole_bytes_ = 0;  // of the tables that come whole
  uint64_t fetched_bytes_ = 0;
  Time began_at_;
  Time kept_until_;              // by the last peer that promised to
  std::vector<ScanCopy> scans_;  // still to finish, one for each base; the last is under way
  SealSpec spec_;
};

}  // namespace sheaf
