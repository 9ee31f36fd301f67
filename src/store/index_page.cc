#include "store/index_page.h"

#include <algorithm>
#include <cstring>

#include "base/status.h"

namespace sheaf {

Result<IndexPage::Handle> IndexPage::Empty(Arena& arena, uint32_t buckets, uint32_t depth) {
  SHEAF_ASSIGN(PageHeap::Block block, arena.TakePage(buckets));
  std::memset(block.data(), 0, block.size());
  return std::make_shared<IndexPage>(arena, std::move(block), depth);
}

Result<IndexPage::Handle> IndexPage::Clone() const {
  SHEAF_ASSIGN(PageHeap::Block block, arena_.TakePage(buckets()));
  std::memcpy(block.data(), block_.data(), block.size());
  Handle clone = std::make_shared<IndexPage>(arena_, std::move(block), depth_);
  clone->rows_ = rows_;
  clone->erased_ = erased_;
  return clone;
}

void IndexPage::Insert(uint64_t key, const std::byte* slot) {
  for (uint64_t number = key >> 16;; ++number) {
    Bucket& bucket = data()[number & (buckets() - 1)];
    const uint32_t open = bucket.Matches(Bucket::kUnused) | bucket.Matches(Bucket::kErased);
    if (open == 0) continue;
    const uint32_t entry = Bucket::First(open);
    if (bucket.tags[entry] == Bucket::kErased) --erased_;
    bucket.Set(entry, TagOf(key), slot);
    ++rows_;
    return;
  }
}

void IndexPage::Erase(TableView::Entry entry) {
  // Searches must still go past a bucket that other rows may have found full.
  const bool full = entry.bucket->full();
  entry.bucket->Set(entry.number, full ? Bucket::kErased : Bucket::kUnused, nullptr);
  erased_ += full ? 1 : 0;
  --rows_;
}

void IndexPage::ListSlots(std::span<const Bucket* const> kin, std::vector<std::byte*>& slots) const {
  size_t count = slots.size();
  slots.resize(count + rows_ + 1);
  for (uint32_t number = 0; number < buckets(); ++number) {
    const Bucket& bucket = data()[number];
    const auto is_same = [&](const Bucket* page) {
      return std::memcmp(page + number, &bucket, sizeof bucket) == 0;
    };
    if (std::ranges::any_of(kin, is_same)) continue;
    for (uint32_t entry = 0; entry < Bucket::kEntries && count < slots.size(); ++entry) {
      std::byte* const slot = bucket.Slot(entry);
      bool listed = bucket.HasRow(entry);
      for (const Bucket* page : kin) listed &= page[number].Slot(entry) != slot;
      slots[count] = slot;
      count += listed ? 1 : 0;
    }
  }
  slots.resize(count);
}

}  // namespace sheaf
