#include "store/page_heap.h"

#include <sys/mman.h>

#include <algorithm>
#include <new>

#include "base/bytes.h"
#include "base/huge_memory.h"
#include "base/status.h"

namespace sheaf {
namespace {

constexpr size_t kOrdinaryHeapBytes = size_t{256} << 10;
constexpr size_t kRegionBytes = size_t{256} << 20;
constexpr std::align_val_t kAlignment{kCacheLineBytes};

}  // namespace

PageHeap::~PageHeap() {
  for (const Region& region : regions_) munmap(region.mapping, region.size + kHugePageBytes);
}

Result<PageHeap::Block> PageHeap::Allocate(size_t bytes) {
  bytes = RoundUp(std::max<size_t>(bytes, 1), kCacheLineBytes);
  const std::scoped_lock lock(mutex_);
  SHEAF_TRY(AdmitLocked(bytes));
  if (used_bytes_ + bytes <= kOrdinaryHeapBytes) {
    used_bytes_ += bytes;
    resident_bytes_ += bytes;
    return Block(static_cast<std::byte*>(operator new(bytes, kAlignment)),
                 {shared_from_this(), nullptr, bytes});
  }
  for (Region& region : regions_) {
    if (std::byte* data = CarveLocked(region, bytes))
      return Block(data, {shared_from_this(), &region, bytes});
  }
  SHEAF_TRY(AddRegionLocked(bytes));
  return Block(CarveLocked(regions_.back(), bytes), {shared_from_this(), &regions_.back(), bytes});
}

Status PageHeap::AddRegionLocked(size_t bytes) {
  const size_t size = std::max(kRegionBytes, RoundUp(bytes, kHugePageBytes));
  void* mapping =
      mmap(nullptr, size + kHugePageBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) return Error(Code::kNoSpace, "the kernel refused ", size, " bytes of memory");
  const auto address = reinterpret_cast<uintptr_t>(mapping);
  std::byte* start = static_cast<std::byte*>(mapping) + (RoundUp(address, kHugePageBytes) - address);
  madvise(start, size, MADV_HUGEPAGE);  // Where huge pages are off, ordinary ones work, only slower.
  regions_.push_back({mapping, start, size, {{0, size}}, std::vector<uint32_t>(size / kHugePageBytes)});
  return {};
}

std::byte* PageHeap::CarveLocked(Region& region, size_t bytes) {
  const auto gap = std::ranges::find_if(region.gaps, [&](const auto& each) { return each.second >= bytes; });
  if (gap == region.gaps.end()) return nullptr;
  const auto [offset, size] = *gap;
  region.gaps.erase(gap);
  if (size > bytes) region.gaps[offset + bytes] = size - bytes;
  for (size_t page = offset / kHugePageBytes; page * kHugePageBytes < offset + bytes; ++page) {
    if (region.page_users[page]++ == 0) resident_bytes_ += kHugePageBytes;
  }
  used_bytes_ += bytes;
  return region.start + offset;
}

void PageHeap::Free(Region* region, std::byte* data, size_t bytes) {
  const std::scoped_lock lock(mutex_);
  used_bytes_ -= bytes;
  if (region == nullptr) {
    resident_bytes_ -= bytes;
    operator delete(data, kAlignment);
    return;
  }
  const size_t offset = data - region->start;
  for (size_t page = offset / kHugePageBytes; page * kHugePageBytes < offset + bytes; ++page) {
    if (--region->page_users[page] > 0) continue;
    madvise(region->start + page * kHugePageBytes, kHugePageBytes, MADV_DONTNEED);
    resident_bytes_ -= kHugePageBytes;
  }
  auto gap = region->gaps.emplace(offset, bytes).first;
  if (const auto next = std::next(gap); next != region->gaps.end() && next->first == offset + bytes) {
    gap->second += next->second;
    region->gaps.erase(next);
  }
  if (gap == region->gaps.begin()) return;
  if (const auto previous = std::prev(gap); previous->first + previous->second == offset) {
    previous->second += gap->second;
    region->gaps.erase(gap);
  }
}

Status PageHeap::AdmitLocked(uint64_t bytes) const {
  if (limit_bytes_ == 0 || bytes == 0) return {};
  const uint64_t room = limit_bytes_ - std::min(limit_bytes_, used_bytes_ + reserved_bytes_);
  if (bytes <= room) return {};
  return Error(Code::kNoSpace, "short of memory by ", bytes - room, " bytes: ", bytes,
               " more are needed, with ", used_bytes_, " in use, ", reserved_bytes_,
               " reserved and a memory_limit_bytes of ", limit_bytes_);
}

Status PageHeap::Admit(uint64_t bytes) const {
  const std::scoped_lock lock(mutex_);
  return AdmitLocked(bytes);
}

void PageHeap::set_limit_bytes(uint64_t bytes) {
  const std::scoped_lock lock(mutex_);
  limit_bytes_ = bytes;
}

void PageHeap::set_reserved_bytes(uint64_t bytes) {
  const std::scoped_lock lock(mutex_);
  reserved_bytes_ = bytes;
}

uint64_t PageHeap::used_bytes() const {
  const std::scoped_lock lock(mutex_);
  return used_bytes_;
}

uint64_t PageHeap::resident_bytes() const {
  const std::scoped_lock lock(mutex_);
  return resident_bytes_;
}

}  // namespace sheaf
