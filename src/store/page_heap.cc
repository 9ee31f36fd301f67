#include "store/page_heap.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <iterator>
#include <new>

#include "base/bytes.h"
#include "base/memory_ledger.h"
#include "base/status.h"

namespace sheaf {
namespace {

constexpr size_t kOrdinaryHeapBytes = size_t{256} << 10;
constexpr size_t kRegionBytes = size_t{256} << 20;
constexpr std::align_val_t kAlignment{kCacheLineBytes};
// Gaps are tolerated up to two huge pages and this part of the memory in use.
constexpr uint64_t kUsedPerGapByte = 8;
constexpr uint64_t kUsedPerScratchByte = 16;
// For a load's reads, where the container runs out before the limit does.
constexpr MemoryPart kLeftForLoading{.most_bytes = size_t{4} << 20, .one_in = 24};
constexpr uint64_t kLeastScratchBytes = uint64_t{1} << 20;

std::byte* Down(std::byte* address, size_t unit = kHugePageBytes) {
  return address - reinterpret_cast<uintptr_t>(address) % unit;
}
std::byte* Up(std::byte* address, size_t unit = kHugePageBytes) { return Down(address + unit - 1, unit); }

}  // namespace

Result<PageHeap::Block> PageHeap::Allocate(size_t bytes) {
  bytes = RoundUp(std::max<size_t>(bytes, 1), kCacheLineBytes);
  const std::scoped_lock lock(mutex_);
  SHEAF_TRY(AdmitLocked(bytes));
  const bool ordinary = regions_.empty() && used_bytes_ + bytes <= kOrdinaryHeapBytes;
  std::byte* data = nullptr;
  if (ordinary) {
    data = static_cast<std::byte*>(operator new(bytes, kAlignment));
  } else {
    if (free_by_size_.empty() || free_by_size_.rbegin()->first < bytes) {
      SHEAF_TRY(MapRegionLocked(std::max(kRegionBytes, RoundUp(bytes, kHugePageBytes))));
    }
    data = free_by_size_.lower_bound({bytes, nullptr})->second;
    AddRangeLocked(data + bytes, RemoveRangeLocked(free_.find(data)) - bytes);
  }
  used_bytes_ += bytes;
  CountResidentMemory(static_cast<ptrdiff_t>(bytes));
  return Block(data, {shared_from_this(), bytes, ordinary});
}

Status PageHeap::MapRegionLocked(size_t bytes) {
  const size_t mapped = bytes + 2 * kHugePageBytes;
  void* mapping = mmap(nullptr, mapped, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) return Error(Code::kNoSpace, "the kernel refused ", bytes, " bytes of memory");
  auto* const first = static_cast<std::byte*>(mapping);
  std::byte* const start = Up(first);
  // One unused page stays behind the region, to keep it from touching the next.
  std::byte* const end = start + bytes + kHugePageBytes;
  if (start != first) munmap(first, start - first);
  munmap(end, first + mapped - end);
  madvise(start, bytes, MADV_HUGEPAGE);  // Where huge pages are off, ordinary ones work, only slower.
  regions_[start] = bytes;
  AddRangeLocked(start, bytes);
  return {};
}

void PageHeap::AddRangeLocked(std::byte* start, size_t bytes) {
  if (bytes == 0) return;
  const size_t gap_bytes = bytes - std::max<ptrdiff_t>(Down(start + bytes) - Up(start), 0);
  free_[start] = {bytes, gap_bytes};
  free_by_size_.emplace(bytes, start);
  gap_bytes_ += gap_bytes;
}

size_t PageHeap::RemoveRangeLocked(FreeRanges::iterator range) {
  const size_t bytes = range->second.bytes;
  gap_bytes_ -= range->second.gap_bytes;
  free_by_size_.erase({bytes, range->first});
  free_.erase(range);
  return bytes;
}

void PageHeap::Free(std::byte* data, size_t bytes, bool ordinary) {
  const std::scoped_lock lock(mutex_);
  used_bytes_ -= bytes;
  CountResidentMemory(-static_cast<ptrdiff_t>(bytes));
  if (ordinary) return operator delete(data, kAlignment);

  std::byte* start = data;
  std::byte* end = data + bytes;
  if (const auto after = free_.find(end); after != free_.end()) end += RemoveRangeLocked(after);
  if (const auto next = free_.lower_bound(start); next != free_.begin()) {
    const auto before = std::prev(next);
    if (before->first + before->second.bytes == start) start -= RemoveRangeLocked(before);
  }
  // A page at a time, so that the kernel never holds a lock for long.
  for (std::byte* page = std::max(Up(start), Down(data)); page < std::min(Down(end), data + bytes);
       page += kHugePageBytes) {
    madvise(page, kHugePageBytes, MADV_DONTNEED);
    if (broken_pages_.erase(page) > 0) madvise(page, kHugePageBytes, MADV_HUGEPAGE);
  }
  if (const auto region = regions_.find(start); region != regions_.end() && start + region->second == end) {
    munmap(start, region->second + kHugePageBytes);
    regions_.erase(region);
  } else {
    AddRangeLocked(start, end - start);
  }
}

void PageHeap::Trim() {
  const std::scoped_lock lock(mutex_);
  const size_t small_page = sysconf(_SC_PAGESIZE);
  for (auto entry = free_by_size_.rbegin(); entry != free_by_size_.rend(); ++entry) {
    if (gap_bytes_ <= 2 * kHugePageBytes + used_bytes_ / kUsedPerGapByte) return;
    const auto [bytes, start] = *entry;
    std::byte* const first = Up(start, small_page);
    std::byte* const last = Down(start + bytes, small_page);
    if (first >= last || free_[start].gap_bytes == 0) continue;
    for (std::byte* edge : {start, start + bytes}) {
      // Otherwise the kernel would soon make the page whole again.
      if (edge != Down(edge) && broken_pages_.insert(Down(edge)).second) {
        madvise(Down(edge), kHugePageBytes, MADV_NOHUGEPAGE);
      }
    }
    madvise(first, last - first, MADV_DONTNEED);
    gap_bytes_ -= std::exchange(free_[start].gap_bytes, 0);
  }
}

uint64_t PageHeap::LimitNow(uint64_t limit_bytes) {
  const uint64_t all = ServerLimits().memory_bytes;
  // Loading the rows again takes more than they do.
  const uint64_t most = UsableMemory() - UsableMemory() / kUsedPerScratchByte;
  return std::min(limit_bytes == kDefaultLimit ? all - ((all + 4) / 5) : limit_bytes, most);
}

Status PageHeap::AdmitLocked(uint64_t bytes) const {
  if (limit_bytes_ == 0 || bytes == 0) return {};
  const uint64_t limit = LimitNow(limit_bytes_);
  const bool is_loading = limit_bytes_ == kLoadingLimit;
  if (const uint64_t room = limit - std::min(limit, used_bytes_ + reserved_bytes_);
      bytes > room && !is_loading) {
    return Error(Code::kNoSpace, "short of memory by ", bytes - room, " bytes: ", bytes,
                 " more are needed, with ", used_bytes_, " in use, ", reserved_bytes_,
                 " reserved and a memory_limit_bytes of ", limit);
  }
  const Status fits = CheckMemoryRoom(bytes, is_loading ? 0 : kLeftForLoading.bytes());
  return fits.ok() ? fits : Status(Code::kNoSpace, fits.message());
}

Status PageHeap::Admit(uint64_t bytes) const {
  const std::scoped_lock lock(mutex_);
  return AdmitLocked(bytes);
}

uint64_t PageHeap::UnclaimedBytes() const {
  const std::scoped_lock lock(mutex_);
  const uint64_t limit = LimitNow(limit_bytes_);
  return limit - std::min(limit, used_bytes_ + reserved_bytes_);
}

void PageHeap::set_limit_bytes(uint64_t bytes) {
  const std::scoped_lock lock(mutex_);
  limit_bytes_ = bytes;
}

void PageHeap::set_reserved_bytes(uint64_t bytes) {
  const std::scoped_lock lock(mutex_);
  CountMemory(static_cast<ptrdiff_t>(bytes - std::exchange(reserved_bytes_, bytes)));
}

uint64_t PageHeap::used_bytes() const {
  const std::scoped_lock lock(mutex_);
  return used_bytes_;
}

uint64_t PageHeap::scratch_bytes(uint64_t idle_bytes) const {
  const uint64_t wanted = std::max(used_bytes() / kUsedPerScratchByte, kLeastScratchBytes) + idle_bytes;
  return std::min(wanted, std::max<uint64_t>(RoomToReturn() / 2, kLeastScratchBytes));
}

uint64_t PageHeap::gap_bytes() const {
  const std::scoped_lock lock(mutex_);
  return gap_bytes_;
}

}  // namespace sheaf
