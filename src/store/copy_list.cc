#include "store/copy_list.h"

#include <functional>

#include "base/status.h"

namespace sheaf {

uint64_t BytesOf(std::span<const Layer> layers) {
  uint64_t bytes = 0;
  for (const Layer& layer : layers) bytes += layer.bytes;
  return bytes;
}

std::vector<std::shared_ptr<const Snapshot>> SnapshotsNamed(const HeldCopies& copies,
                                                            const std::string& table) {
  std::vector<std::shared_ptr<const Snapshot>> snapshots;
  for (const HeldCopy* held : NewestFirst(copies)) {
    const std::vector<CopyTable>& tables = held->record.tables;
    const auto found = std::ranges::find(tables, table, &CopyTable::name);
    if (found != tables.end()) snapshots.push_back(held->copy->snapshots()[found - tables.begin()]);
  }
  return snapshots;
}

Result<CopyList> ReadCopyList(Env& env, const std::string& name) {
  SHEAF_ASSIGN(const std::string content, ReadCheckedFile(env, name));
  SHEAF_ASSIGN(CopyList list, Decode<CopyList>(AsBytes(content)));
  for (const CopyRecord& record : list.copies) {
    if (record.chains.size() != record.tables.size() ||
        !std::ranges::all_of(record.tables, IsLegalRowSize, &CopyTable::row_bytes)) {
      return Error(Code::kCorrupt, "the list is malformed");
    }
  }
  return list;
}

std::set<SegmentRef> SegmentsOf(const CopyRecord& record) {
  std::set<SegmentRef> segments;
  for (const Chain& chain : record.chains) {
    for (const Layer& layer : chain) segments.insert(layer.segment);
  }
  return segments;
}

std::set<SegmentRef> SegmentsOf(const HeldCopies& copies) {
  std::set<SegmentRef> segments;
  for (const auto& [key, held] : copies) segments.merge(SegmentsOf(held.record));
  return segments;
}

std::vector<const HeldCopy*> NewestFirst(const HeldCopies& copies) {
  std::vector<const HeldCopy*> sorted;
  for (const auto& [key, held] : copies) sorted.push_back(&held);
  std::ranges::sort(sorted, std::greater(),
                    [](const HeldCopy* held) { return std::pair(held->record.number, held->record.key); });
  return sorted;
}

}  // namespace sheaf
