// One node's part in a rebalance: it writes its shard of the source version into the draft, as a publisher
// would write a file.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "protocol/draft_messages.h"
#include "shard/catalog_keeper.h"
#include "shard/controller_link.h"
#include "shard/rebalance_splitter.h"

namespace sheaf {

// It scans a step, sends what that yields, and waits for every holder before the next, so its memory does not
// grow with the shard. A holder that fails, falls silent, or keeps two others waiting is given up, and gets
// the rows from a peer.
class RebalanceUpload : public std::enable_shared_from_this<RebalanceUpload> {
 public:
  RebalanceUpload(NodeContext& context, const CatalogKeeper& catalogs, const ControllerLink& link,
                  const DraftRecord& draft, Uid upload, CopyHandle source);

  // Runs until it is cancelled, telling the controller again and again once it has sent everything. If some
  // shard's holders fall below `fewest_holders`, it stops and calls `on_failure`.
  void Start(uint32_t fewest_holders, std::function<void(const Status&)> on_failure);
  void Cancel();

 private:
  using Message = RebalanceSplitter::Message;
  using Step = RebalanceSplitter::Step;

  struct Target {
    std::string node;
    std::deque<Message> queue;  // the first is in flight
    Time sent_at = kNever;      // while it has its turn
    uint32_t refusals = 0;      // in a row
    Time lags_since = kNever;   // two others of its shard have taken this step
    Duration delay{};           // that its lags have cost in earlier steps
    Status failure;
  };

  void Scan();
  void OnScanned(const Result<Step>& step);
  void Send(Target& target);
  void OnAnswer(Target& target, const Status& status);
  void GiveUp(Target& target, const Status& failure);
  void OnTargetIdle(uint32_t shard);
  void Proceed();
  bool HoldsUp(const Target& target) const;
  Duration LagOf(const Target& target) const;
  void CheckSlowTargets();
  void TellController();
  void Fail(const Status& failure);
  std::string AddressOf(const Target& target) const;

  NodeContext& context_;
  const CatalogKeeper& catalogs_;
  const ControllerLink& link_;
  std::function<void(const Status&)> on_failure_;
  uint32_t fewest_holders_ = 1;

  FinishPart finish_;
  std::shared_ptr<RebalanceSplitter> splitter_;  // used on the memory lane only
  std::vector<std::vector<Target>> targets_;     // by shard; never resized
  size_t busy_targets_ = 0;
  std::set<uint32_t> waiting_;  // shards with messages queued, for their turn
  std::set<uint32_t> active_;   // those that have it
  Time pass_began_;
  bool ends_pass_ = false;
  bool scanned_all_ = false;
  Time next_scan_at_;
  bool stopped_ = false;
};

}  // namespace sheaf
