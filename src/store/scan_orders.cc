#include "store/scan_orders.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/hash.h"
#include "base/memory_ledger.h"
#include "store/sort_ids.h"

namespace sheaf {
namespace {

constexpr uint64_t kRanges = 1024;
constexpr uint64_t kStretchesPerTable = 32;
// Two readers may each be asking for pieces on both sides of a stretch's end.
constexpr size_t kMostStretches = 4;

size_t RangeOf(const std::vector<uint64_t>& starts, uint64_t value) {
  return std::ranges::upper_bound(starts, value) - starts.begin() - 1;
}

}  // namespace

// Counted for IDs that are about to be listed.
class ScanOrders::Room {
 public:
  Room() = default;
  Room(const Room&) = delete;
  Room& operator=(const Room&) = delete;
  ~Room() { Hold(0); }

  void Hold(uint64_t ids) {
    CountMemory(static_cast<ptrdiff_t>((ids - std::exchange(ids_, ids)) * sizeof(uint64_t)));
  }
  bool TryHold(uint64_t ids, const Source& source) {
    const uint64_t spare_bytes = ids + source.spare_bytes;
    if (!CheckMemoryRoom(ids * sizeof(uint64_t), spare_bytes).ok()) return false;
    Hold(ids);
    if (MemoryRoom() >= spare_bytes) return true;
    Hold(0);  // Another thread took the same room.
    return false;
  }

 private:
  uint64_t ids_ = 0;
};

ScanOrders::Stretch::Stretch(uint64_t position, std::vector<uint64_t> ids, Room& room)
    : position_(position), ids_(std::move(ids)) {
  CountResidentMemory(static_cast<ptrdiff_t>(ids_.size() * sizeof(uint64_t)));
  room.Hold(0);
  SortIds(ids_);
}

ScanOrders::Stretch::~Stretch() {
  CountResidentMemory(-static_cast<ptrdiff_t>(ids_.size() * sizeof(uint64_t)));
}

std::optional<ScanOrders::Piece> ScanOrders::Read(uint64_t name, const Source& source, uint64_t position,
                                                  uint64_t count) {
  const std::scoped_lock lock(mutex_);
  if (!orders_.contains(name)) {
    if (orders_.size() == kMostOrders) orders_.clear();
    // A list that grows is held twice as it moves.
    const uint64_t copies = source.expected_ids < source.most_ids ? 2 : 1;
    Room room;
    std::optional<Order> made =
        room.TryHold(copies * source.most_ids, source) ? ListWhole(source, room) : Survey(source);
    if (!made) return std::nullopt;
    orders_[name] = *std::move(made);
  }
  Order& order = orders_[name];
  order.used_at = Now();
  const uint64_t begin = std::min(position, order.total);
  const uint64_t end = begin + std::min(count, order.total - begin);
  if (begin == end) return Piece{.position = begin, .total = order.total};
  const auto kept =
      std::ranges::find_if(order.stretches, [&](const Stretch& each) { return each.Has(begin, end); });
  if (kept != order.stretches.end()) {
    order.stretches.splice(order.stretches.begin(), order.stretches, kept);
  } else if (!AddStretch(order, source, begin, end)) {
    return std::nullopt;
  }
  order.used_at = Now();  // Listing may have taken long.
  const std::span<const uint64_t> ids = order.stretches.front().Part(begin, end);
  return Piece{{ids.begin(), ids.end()}, begin, order.total};
}

void ScanOrders::Forget(uint64_t name) {
  const std::scoped_lock lock(mutex_);
  orders_.erase(name);
}

void ScanOrders::ForgetUnusedSince(Time time) {
  if (const std::unique_lock lock(mutex_, std::try_to_lock); lock)
    std::erase_if(orders_, [time](const auto& entry) { return entry.second.used_at <= time; });
}

std::optional<ScanOrders::Order> ScanOrders::ListWhole(const Source& source, Room& room) {
  std::vector<uint64_t> ids;
  ids.reserve(source.expected_ids);
  if (!source.list([&](uint64_t id) { ids.push_back(id); })) return std::nullopt;
  Order order{.total = ids.size()};
  order.stretches.emplace_back(0, std::move(ids), room);
  return order;
}

// A random sample divides the IDs into ranges of about one size, which are then counted.
std::optional<ScanOrders::Order> ScanOrders::Survey(const Source& source) {
  Order order{.starts = {0}};
  const uint64_t most_hash = UINT64_MAX / (source.most_ids / kRanges + 1);
  const auto sample = [&](uint64_t id) {
    if (id != 0 && Mix(id ^ ~source.seed) <= most_hash) order.starts.push_back(id);
  };
  if (!source.list(sample)) return std::nullopt;
  std::ranges::sort(order.starts);
  order.positions.resize(order.starts.size() + 1);
  if (!source.list([&](uint64_t id) { ++order.positions[RangeOf(order.starts, id) + 1]; }))
    return std::nullopt;
  std::partial_sum(order.positions.begin(), order.positions.end(), order.positions.begin());
  order.total = order.positions.back();
  return order;
}

bool ScanOrders::AddStretch(Order& order, const Source& source, uint64_t begin, uint64_t end) {
  if (order.stretches.size() == kMostStretches) order.stretches.pop_back();
  Room room;
  if (room.TryHold(order.total, source)) {
    order.stretches.clear();
    begin = 0;
    end = order.total;
  }
  end = std::clamp(begin + (source.most_ids / kStretchesPerTable), end, order.total);
  const size_t first = RangeOf(order.positions, begin);
  const size_t past = RangeOf(order.positions, end - 1) + 1;
  const uint64_t least_id = order.starts[first];
  const uint64_t most_id = past < order.starts.size() ? order.starts[past] - 1 : UINT64_MAX;
  const uint64_t count = order.positions[past] - order.positions[first];
  room.Hold(count);
  std::vector<uint64_t> ids;
  ids.reserve(count);
  const auto keep = [&](uint64_t id) {
    if (id >= least_id && id <= most_id) ids.push_back(id);
  };
  if (!source.list(keep) || ids.size() != count) return false;
  order.stretches.emplace_front(order.positions[first], std::move(ids), room);
  return true;
}

}  // namespace sheaf
