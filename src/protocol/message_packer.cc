#include "protocol/message_packer.h"

namespace sheaf {

Bytes MessagePacker::PackRows(const std::vector<RecordBatch>& batches) {
  next_.batches = batches;
  Bytes message = Encode(next_);
  next_.batches.clear();
  ++next_.sequence;
  for (const RecordBatch& batch : batches) {
    tallies_.try_emplace(batch.table, TableTally{.table = batch.table}).first->second.Add(batch);
  }
  return message;
}

Bytes MessagePacker::PackFinish() const {
  FinishUpload finish{.draft = next_.draft, .shard = next_.shard, .upload = next_.upload};
  for (const auto& [name, tally] : tallies_) finish.tables.push_back(tally);
  return Encode(finish);
}

TableTally MessagePacker::TallyOf(const std::string& table) const {
  const auto found = tallies_.find(table);
  return found == tallies_.end() ? TableTally{.table = table} : found->second;
}

}  // namespace sheaf
