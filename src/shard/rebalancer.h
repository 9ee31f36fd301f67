// Runs an upload for each unfinished part of a rebalance that the catalog gives to this node.
#pragma once

#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "shard/copy_keeper.h"
#include "shard/read_path.h"
#include "shard/rebalance_upload.h"

namespace sheaf {

class Rebalancer {
 public:
  Rebalancer(NodeContext& context, const CatalogKeeper& catalogs, const ControllerLink& link,
             const CopyKeeper& copies, const ReadPath& reads)
      : context_(context), catalogs_(catalogs), link_(link), copies_(copies), reads_(reads) {}

  // Starts and cancels uploads to match the known catalog. One that fails starts again after a pause.
  void Reconcile();

  // For the heartbeat, so that the leader can give those parts to other holders. Reaching only one holder of
  // a shard is a failure too. But the first report is withdrawn after a pause, and if the part stays here or
  // comes back, one holder is enough: the others may fetch from it.
  std::vector<DraftReport> Failures() const;

 private:
  using PartKey = std::pair<Uid, uint32_t>;  // the draft, and the shard of its source

  // Scanning the same copy yields the same messages. So a repeat keeps the upload's name, and holders that
  // have a message already do not store it again.
  struct Attempt {
    Uid upload;
    std::weak_ptr<const Copy> source;
    uint32_t failures = 0;
    Status last_failure;
    bool is_reported = false;
  };

  bool IsDue(const PartKey& key) const;
  void Begin(const DraftRecord& draft, uint32_t part);
  void EndPause(const PartKey& key);

  NodeContext& context_;
  const CatalogKeeper& catalogs_;
  const ControllerLink& link_;
  const CopyKeeper& copies_;
  const ReadPath& reads_;
  std::map<PartKey, std::shared_ptr<RebalanceUpload>> uploads_;  // null during the pause after a failure
  std::map<PartKey, Attempt> attempts_;  // the last of each part, until its draft ends
};

}  // namespace sheaf
