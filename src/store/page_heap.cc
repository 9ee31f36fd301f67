#include "store/page_heap.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <new>
#include <utility>

#include "base/bytes.h"
#include "base/status.h"

namespace sheaf {
namespace {

constexpr size_t kOrdinaryHeapBytes = size_t{256} << 10;
constexpr size_t kRegionBytes = size_t{256} << 20;
constexpr std::align_val_t kAlignment{kCacheLineBytes};
// The rest of a run's last page is kept, so that it stays a huge page, unless it exceeds this part of what is
// used.
constexpr size_t kUsedPerKeptByte = 16;

struct PageRange {
  size_t first = 0;
  size_t count = 0;
};

PageRange LongestEmptyRange(const std::vector<uint32_t>& page_users) {
  PageRange longest;
  size_t first = 0;
  for (size_t page = 0; page < page_users.size(); ++page) {
    if (page_users[page] > 0) first = page + 1;
    if (page + 1 - first > longest.count) longest = {first, page + 1 - first};
  }
  return longest;
}

}  // namespace

PageHeap::~PageHeap() {
  for (const Region& region : regions_)
    munmap(region.mapping, (region.page_users.size() + 1) * kHugePageBytes);
}

void PageHeap::Block::Release::operator()(std::byte* data) const {
  heap->Free(region, data, bytes);
  if (region == nullptr && pages.data() == nullptr) operator delete(data, kAlignment);
}

Result<PageHeap::Block> PageHeap::Allocate(size_t bytes, Use use) {
  bytes = RoundUp(std::max<size_t>(bytes, 1), kCacheLineBytes);
  const std::scoped_lock lock(mutex_);
  SHEAF_TRY(AdmitLocked(bytes));
  if (use == Use::kOverlay || used_bytes_ + bytes <= kOrdinaryHeapBytes) {
    SHEAF_ASSIGN(HugeMemory pages, HugeMemory::Allocate(bytes >= kHugePageBytes ? bytes : 0));
    auto* data = pages.size() > 0 ? pages.data() : static_cast<std::byte*>(operator new(bytes, kAlignment));
    used_bytes_ += bytes;
    return Block(data, {shared_from_this(), nullptr, bytes, run_, std::move(pages)});
  }
  if (bytes > end_ - next_) {
    SHEAF_TRY(FindRoomLocked(bytes));
  }
  const size_t offset = std::exchange(next_, next_ + bytes);
  for (size_t page = offset / kHugePageBytes; page * kHugePageBytes < next_; ++page) {
    if (region_->page_users[page]++ == 0) gap_bytes_ += kHugePageBytes;
  }
  gap_bytes_ -= bytes;
  used_bytes_ += bytes;
  return Block(region_->start + offset, {shared_from_this(), region_, bytes, run_, {}});
}

Status PageHeap::FindRoomLocked(size_t bytes) {
  Region* best = nullptr;
  PageRange room;
  for (Region& region : regions_) {
    const PageRange range = LongestEmptyRange(region.page_users);
    if (range.count <= room.count) continue;
    best = &region;
    room = range;
  }
  if (room.count * kHugePageBytes < bytes) {
    const size_t size = std::max(kRegionBytes, RoundUp(bytes, kHugePageBytes));
    void* mapping =
        mmap(nullptr, size + kHugePageBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mapping == MAP_FAILED) return Error(Code::kNoSpace, "the kernel refused ", size, " bytes of memory");
    const auto address = reinterpret_cast<uintptr_t>(mapping);
    std::byte* start = static_cast<std::byte*>(mapping) + (RoundUp(address, kHugePageBytes) - address);
    madvise(start, size, MADV_HUGEPAGE);  // Where huge pages are off, ordinary ones work, only slower.
    room = {0, size / kHugePageBytes};
    best = &regions_.emplace_back(Region{mapping, start, std::vector<uint32_t>(room.count)});
  }
  region_ = best;
  next_ = room.first * kHugePageBytes;
  end_ = next_ + room.count * kHugePageBytes;
  return {};
}

uint64_t PageHeap::EndRun() {
  const std::scoped_lock lock(mutex_);
  const size_t kept_end = RoundUp(next_, sysconf(_SC_PAGESIZE));
  const size_t page_end = RoundUp(next_, kHugePageBytes);
  if (page_end - kept_end > used_bytes_ / kUsedPerKeptByte &&
      region_->page_users[next_ / kHugePageBytes] > 0) {
    // Otherwise the kernel would soon make the page whole again.
    madvise(region_->start + page_end - kHugePageBytes, kHugePageBytes, MADV_NOHUGEPAGE);
    madvise(region_->start + kept_end, page_end - kept_end, MADV_DONTNEED);
  }
  next_ = end_ = 0;
  return ++run_;
}

void PageHeap::Free(Region* region, const std::byte* data, size_t bytes) {
  const std::scoped_lock lock(mutex_);
  used_bytes_ -= bytes;
  if (region == nullptr) return;
  gap_bytes_ += bytes;
  const size_t offset = data - region->start;
  for (size_t page = offset / kHugePageBytes; page * kHugePageBytes < offset + bytes; ++page) {
    if (--region->page_users[page] > 0) continue;
    madvise(region->start + page * kHugePageBytes, kHugePageBytes, MADV_DONTNEED);
    madvise(region->start + page * kHugePageBytes, kHugePageBytes, MADV_HUGEPAGE);
    gap_bytes_ -= kHugePageBytes;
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

uint64_t PageHeap::gap_bytes() const {
  const std::scoped_lock lock(mutex_);
  return gap_bytes_;
}

}  // namespace sheaf
