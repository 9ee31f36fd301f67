#include "store/copy_list.h"

#include <algorithm>
#include <functional>

namespace sheaf {

RecordHandle Freeze(CopyRecord record) {
  record.segments.clear();
  std::vector<const SegmentRef*> last;  // By a layer's age. Tables mostly change together.
  for (const Chain& chain : record.chains) {
    last.resize(std::max(last.size(), chain.size()));
    chain.ForEach([&, age = last.begin()](const Layer& layer) mutable {
      if (*age == nullptr || **age != layer.segment) *age = &*record.segments.insert(layer.segment).first;
      ++age;
    });
  }
  return std::make_shared<const CopyRecord>(std::move(record));
}

std::vector<std::shared_ptr<const Snapshot>> SnapshotsNamed(const HeldCopies& copies,
                                                            const std::string& table) {
  std::vector<std::shared_ptr<const Snapshot>> snapshots;
  for (const HeldCopy* held : NewestFirst(copies)) {
    if (const auto position = held->copy->FindTable(table))
      snapshots.push_back(held->copy->snapshots()[*position]);
  }
  return snapshots;
}

std::set<SegmentRef> SegmentsOf(const HeldCopies& copies) {
  std::set<SegmentRef> segments;
  for (const auto& [key, held] : copies)
    segments.insert(held.record->segments.begin(), held.record->segments.end());
  return segments;
}

std::vector<const HeldCopy*> NewestFirst(const HeldCopies& copies) {
  std::vector<const HeldCopy*> sorted;
  for (const auto& [key, held] : copies) sorted.push_back(&held);
  std::ranges::sort(sorted, std::greater(),
                    [](const HeldCopy* held) { return std::pair(held->record->number, held->record->key); });
  return sorted;
}

}  // namespace sheaf
