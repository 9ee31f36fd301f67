// One node's part in a rebalance: it writes its shard of the source version into the draft, as a publisher
// would write a file.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "protocol/draft_messages.h"
#include "shard/catalog_keeper.h"
#include "shard/controller_link.h"
#include "store/copy.h"

namespace sheaf {

// It scans a step, sends what that yields, and waits for every holder before the next, so its memory does not
// grow with the shard. A holder that fails or falls silent is given up, and fetches the sealed copy from a
// peer.
class RebalanceUpload : public std::enable_shared_from_this<RebalanceUpload> {
 public:
  RebalanceUpload(NodeContext& context, const CatalogKeeper& catalogs, const ControllerLink& link,
                  const DraftRecord& draft, Uid upload, CopyHandle source);

  // Runs until it is cancelled, telling the controller again and again once it has sent everything. If some
  // shard's holders fall below `fewest_holders`, it stops and calls `on_failure`.
  void Start(uint32_t fewest_holders, std::function<void(const Status&)> on_failure);
  void Cancel() { stopped_ = true; }

 private:
  class Splitter;

  struct Message {
    uint32_t shard = 0;
    uint16_t type = 0;
    Bytes payload;
  };

  struct Step {
    std::vector<Message> messages;
    uint64_t rows = 0;
    bool last = false;
  };

  struct Target {
    std::string node;
    std::deque<Message> queue;  // the first is in flight
    Time sent_at = kNever;      // while it has its turn
    uint32_t refusals = 0;      // in a row
    Status failure;
  };

  void Scan();
  void OnScanned(const Result<Step>& step);
  void Send(Target& target);
  void OnAnswer(Target& target, const Status& status);
  void GiveUp(Target& target, const Status& failure);
  void OnTargetIdle();
  void PingSlowTargets();
  void TellController();
  void Fail(const Status& failure);
  std::string AddressOf(const Target& target) const;

  NodeContext& context_;
  const CatalogKeeper& catalogs_;
  const ControllerLink& link_;
  std::function<void(const Status&)> on_failure_;
  uint32_t fewest_holders_ = 1;

  FinishPart finish_;
  std::shared_ptr<Splitter> splitter_;        // used on the memory lane only
  std::vector<std::vector<Target>> targets_;  // by shard; never resized
  size_t busy_targets_ = 0;
  std::vector<Target*> waiting_;  // for their turn, with messages queued
  bool scanned_all_ = false;
  Time next_scan_at_;
  bool stopped_ = false;
};

}  // namespace sheaf
