#include "base/memory_ledger.h"

#include <unistd.h>

#include <mutex>

#include "base/allocator_slack.h"
#include "base/clock.h"
#include "base/out_of_memory.h"
#include "base/status.h"

namespace sheaf {
namespace {

// For the program's code, the kernel's tables, and what grows between two readings.
constexpr MemoryPart kMargin{.most_bytes = size_t{1} << 30, .one_in = 16};
constexpr MemoryPart kAssured{.most_bytes = size_t{128} << 20, .one_in = 128};
// Memory that is freed may stay with the allocator, so a reading is good for only so many more bytes.
constexpr MemoryPart kAskedPerReading{.most_bytes = size_t{256} << 20, .one_in = 64};
constexpr Duration kLeastTrimInterval = 100ms;

std::atomic<bool> is_server = false;
std::atomic<size_t> counted = 0;
std::atomic<size_t> resident = 0;  // of those
std::atomic<size_t> uncounted = 0;
std::atomic<size_t> asked_since_reading = 0;
std::atomic<Time> trimmed_at{};
std::mutex reader_mutex;

// Some of what is counted has yet to be allocated, so a reading gives only bounds for the rest.
void Note(const CgroupLimits& limits, size_t counted_before) {
  const size_t used = limits.used_bytes;
  const size_t least = used - std::min(used, std::max(counted_before, counted.load()));
  const size_t most = used - std::min(used, resident.load());
  uncounted = std::max(least, std::min(uncounted.load(), most));
  SetServerLimits(limits);
}

void Measure() {
  const std::unique_lock lock(reader_mutex, std::try_to_lock);
  if (!lock) return;
  asked_since_reading = 0;
  RunsWithinMemory([] {
    static const auto kMachineBytes = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
    static auto* const kReader = new CgroupReader();  // threads may end after main() has
    const size_t counted_before = counted;
    std::optional<CgroupLimits> limits = kReader->Read();
    if (!limits) return;
    limits->memory_bytes = std::min(limits->memory_bytes, kMachineBytes);
    Note(*limits, counted_before);
  });
}

bool IsTimeToTrim() {
  const Time now = Now();
  Time last = trimmed_at;
  return now - last >= kLeastTrimInterval && trimmed_at.compare_exchange_strong(last, now);
}

size_t RoomBelow(size_t bytes) { return bytes - std::min(bytes, counted + uncounted); }

size_t UsableToReturn() { return UsableMemory() + kMargin.bytes() / 2; }

Status CheckRoomBelow(size_t (*usable)(), size_t bytes, size_t spare_bytes) {
  const size_t needed = bytes + spare_bytes;
  // With no limit of a group, there is nothing to measure.
  if (is_server && ServerLimits().used_bytes > 0) {
    if ((asked_since_reading += bytes) > kAskedPerReading.bytes()) Measure();
    if (needed > RoomBelow(usable()) && needed + counted <= usable() && IsTimeToTrim()) {
      GiveBackFreeMemory();
      Measure();
    }
  }
  const size_t room = RoomBelow(usable());
  if (needed <= room) return {};
  return Error(Code::kOverloaded, "short of memory: this needs ", (needed >> 20) + 1,
               " MiB, and the server has ", room >> 20, " MiB left of its limit of ",
               ServerLimits().memory_bytes >> 20, " MiB");
}

}  // namespace

void ReviewServerLimits() {
  static std::atomic<uint64_t> bounded_for_bytes = 0;
  is_server = true;
  Measure();
  if (const CgroupLimits limits = ServerLimits();
      limits.used_bytes > 0 && bounded_for_bytes.exchange(limits.memory_bytes) != limits.memory_bytes)
    BoundAllocatorSlack(limits.memory_bytes);
}

void NoteServerLimits(const CgroupLimits& limits) { Note(limits, 0); }

size_t UsableMemory() { return ServerLimits().memory_bytes - kMargin.bytes(); }

size_t MemoryRoom() { return RoomBelow(UsableMemory()); }

size_t RoomToReturn() { return RoomBelow(UsableToReturn()); }

void CountMemory(ptrdiff_t change) { counted += static_cast<size_t>(change); }

void CountResidentMemory(ptrdiff_t change) {
  resident += static_cast<size_t>(change);
  CountMemory(change);
}

Status CheckMemoryRoom(size_t bytes, size_t spare_bytes) {
  return CheckRoomBelow(UsableMemory, bytes, spare_bytes);
}

Status CheckRoomToReturn(size_t bytes, size_t spare_bytes) {
  return CheckRoomBelow(UsableToReturn, bytes, spare_bytes);
}

bool MemoryAccount::IsAssured(size_t bytes, bool is_large) const {
  return this->bytes() + bytes <= kAssured.bytes() / (is_large ? 2 : 1);
}

Status MemoryAccount::Check(size_t bytes, bool is_large) const {
  return IsAssured(bytes, is_large) ? Status()
                                    : CheckMemoryRoom(bytes, (this->bytes() + bytes) / (is_large ? 4 : 8));
}

Status MemoryAccount::Take(size_t bytes, bool is_large) {
  // Another thread may take the same room meanwhile.
  for (;;) {
    SHEAF_TRY(Check(bytes, is_large));
    size_t before = counted;
    if ((IsAssured(bytes, is_large) || bytes <= MemoryRoom()) &&
        counted.compare_exchange_strong(before, before + bytes))
      break;
  }
  bytes_ += bytes;
  return {};
}

void MemoryAccount::Count(ptrdiff_t change) {
  bytes_ += static_cast<size_t>(change);
  CountMemory(change);
}

}  // namespace sheaf
