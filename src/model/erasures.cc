#include "model/erasures.h"

#include "base/hash.h"

namespace sheaf {

void Normalize(ErasedIds& ids) {
  for (auto& [name, own] : ids) {
    if (!std::ranges::is_sorted(own)) std::ranges::sort(own);
    own.erase(std::unique(own.begin(), own.end()), own.end());
  }
}

uint64_t ErasedPage::checksum() const {
  const uint64_t seed = Checksum(AsText(std::as_bytes(std::span(&salt, 1))));
  return Mix(Checksum(AsText(std::as_bytes(std::span(ids))), seed) ^ salt.low) + salt.high;
}

uint64_t MarkOf(const ErasedTable& table) {
  uint64_t mark = 0;
  for (const ErasedPageRef& page : table) mark += page.checksum;
  return mark;
}

uint64_t MarkOf(const ErasedList& list) {
  uint64_t mark = 0;
  for (const auto& [name, table] : list) mark += Checksum(name, MarkOf(table));
  return mark;
}

uint64_t CountErased(const ErasedTable& table) {
  uint64_t ids = 0;
  for (const ErasedPageRef& page : table) ids += page.ids;
  return ids;
}

uint64_t CountErased(const ErasedList& list) {
  uint64_t ids = 0;
  for (const auto& [name, table] : list) ids += CountErased(table);
  return ids;
}

}  // namespace sheaf
