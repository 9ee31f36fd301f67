#include "shard/table_sampler.h"

#include <algorithm>

#include "base/text.h"

namespace sheaf {

void TableSampler::Add(const Copy& copy, std::span<const CallSection> sections, const RowStatus* statuses) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return;
  for (const CallSection& section : sections) {
    auto found = tables_.find(copy.tables()[section.table].name);
    if (found == tables_.end())
      found = tables_.try_emplace(tables_.size() < kMaxTables ? copy.tables()[section.table].name : "").first;
    Counters& counters = found->second;
    if (counters.ids == nullptr) {
      const std::string label = Label("table", found->first);
      counters = {
          .ids = &GetCounter(Cat("sheaf_table_sampled_ids_total", label), "IDs in a sample of calls."),
          .missing = &GetCounter(Cat("sheaf_table_sampled_missing_total", label),
                                 "Those of the sampled IDs that had no row.")};
    }
    counters.ids->Add(section.count);
    counters.missing->Add(std::count(statuses, statuses + section.count, RowStatus::kMissing));
    statuses += section.count;
  }
}

}  // namespace sheaf
