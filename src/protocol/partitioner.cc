#include "protocol/partitioner.h"

namespace sheaf {

Partitioner::Partitioner(Plan plan, Uid draft, Uid upload, Sink sink, std::optional<uint32_t> part)
    : sink_(std::move(sink)), sorter_(plan, [this](uint32_t shard, const std::vector<RecordBatch>& batches) {
        return sink_(shard, kWriteRows, packers_[shard].PackRows(batches));
      }) {
  for (uint32_t shard = 0; shard < plan.shards; ++shard) packers_.emplace_back(draft, shard, upload, part);
}

Status Partitioner::Finish() {
  SHEAF_TRY(sorter_.Flush());
  for (uint32_t shard = 0; shard < packers_.size(); ++shard)
    SHEAF_TRY(sink_(shard, kFinishUpload, packers_[shard].PackFinish()));
  return {};
}

}  // namespace sheaf
