#include "protocol/partitioner.h"

namespace sheaf {

Partitioner::Partitioner(Plan plan, Uid draft, Uid upload, Sink sink, std::optional<uint32_t> part,
                         ShardRange shards)
    : sink_(std::move(sink)),
      shards_(shards),
      sorter_(plan, [this](uint32_t shard, const std::vector<RecordBatch>& batches) {
        return shards_.Contains(shard) ? sink_(shard, kWriteRows, packers_[shard].PackRows(batches))
                                       : Status();
      }) {
  for (uint32_t shard = 0; shard < plan.shards; ++shard) packers_.emplace_back(draft, shard, upload, part);
}

Status Partitioner::Finish() {
  SHEAF_TRY(sorter_.Flush());
  for (uint32_t shard = shards_.first; shard < shards_.end && shard < packers_.size(); ++shard)
    SHEAF_TRY(sink_(shard, kFinishUpload, packers_[shard].PackFinish()));
  return {};
}

}  // namespace sheaf
