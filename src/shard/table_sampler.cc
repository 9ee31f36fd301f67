#include "shard/table_sampler.h"

#include <algorithm>
#include <ranges>

#include "base/metrics.h"

namespace sheaf {

void TableSampler::Add(const Copy& copy, std::span<const CallSection> sections, const RowStatus* statuses) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return;
  const auto model = models_.find(copy.key().version);
  if (model == models_.end()) return;
  for (const CallSection& section : sections) {
    ModelTable table(model->second, copy.tables()[section.table].name);
    if (tables_.size() >= kMaxTables && !tables_.contains(table)) table.second.clear();
    Counts& counts = tables_[table];
    counts.ids += section.count;
    counts.missing += std::count(statuses, statuses + section.count, RowStatus::kMissing);
    statuses += section.count;
  }
  has_news_ = true;
}

void TableSampler::Export(const Catalog& catalog) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(stamp_, catalog.stamp) != catalog.stamp) {
    models_.clear();
    for (const VersionRecord& version : catalog.versions)
      models_[version.manifest.identity] = version.manifest.model;
    const auto is_gone = [&](const auto& entry) {
      const ModelTable& table = entry.first;
      return std::ranges::none_of(catalog.versions | std::views::reverse, [&](const VersionRecord& version) {
        return version.manifest.model == table.first &&
               (table.second.empty() || version.manifest.FindTable(table.second));
      });
    };
    // With no table, the metrics are still described.
    has_news_ |= std::erase_if(tables_, is_gone) > 0 || tables_.empty();
  }
  if (!std::exchange(has_news_, false)) return;
  std::map<std::string, uint64_t> ids;
  std::map<std::string, uint64_t> missing;
  for (const auto& [table, counts] : tables_) {
    const std::string labels = TableLabels(table.first, table.second);
    ids[labels] = counts.ids;
    missing[labels] = counts.missing;
  }
  ReplaceCounters("sheaf_table_sampled_ids_total", "IDs in a sample of calls.", ids);
  ReplaceCounters("sheaf_table_sampled_missing_total", "Those of the sampled IDs that had no row.", missing);
}

}  // namespace sheaf
