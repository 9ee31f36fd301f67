// The order in which a table's rows are sent to other nodes.
#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/clock.h"

namespace sheaf {

// Each node's index has its own secret order, so a scan goes by ID, and any peer can take it over. Sorting
// for every chunk would be too slow: the sorted IDs are kept here while a scan uses them, and count towards
// the server's memory from before they are listed. If that is short, only a few stretches of them are kept,
// which take about a byte for each row, and the table is listed again for each stretch. Thread-safe.
class ScanOrders {
 public:
  // The same IDs at every call, each once and in any order.
  struct Source {
    uint64_t most_ids = 0;
    uint64_t expected_ids = 0;  // Room for so many is taken at once.
    uint64_t seed = 0;          // Unknown to whoever chooses IDs.
    uint64_t spare_bytes = 0;   // Of the server's room, which others may yet claim.
    // Returns false if it meets damage.
    std::function<bool(const std::function<void(uint64_t)>& visit)> list;
  };
  struct Piece {
    std::vector<uint64_t> ids;
    uint64_t position = 0;  // Of the first, or the end.
    uint64_t total = 0;
  };

  // Up to `count` IDs of the order of that name. Nothing if the source meets damage.
  std::optional<Piece> Read(uint64_t name, const Source& source, uint64_t position, uint64_t count);
  void Forget(uint64_t name);
  // For scans that were given up. It does nothing during a Read.
  void ForgetUnusedSince(Time time);

 private:
  static constexpr size_t kMostOrders = 4;  // Scans that are given up leave theirs behind.

  class Room;

  // Sorted IDs that follow each other in an order.
  class Stretch {
   public:
    // It takes the place of `room` in the server's account.
    Stretch(uint64_t position, std::vector<uint64_t> ids, Room& room);
    Stretch(const Stretch&) = delete;
    Stretch& operator=(const Stretch&) = delete;
    ~Stretch();

    bool Has(uint64_t begin, uint64_t end) const {
      return position_ <= begin && end <= position_ + ids_.size();
    }
    std::span<const uint64_t> Part(uint64_t begin, uint64_t end) const {
      return std::span(ids_).subspan(begin - position_, end - begin);
    }

   private:
    uint64_t position_;
    std::vector<uint64_t> ids_;
  };
  struct Order {
    uint64_t total = 0;
    Time used_at;
    std::list<Stretch> stretches;  // The last that was used comes first.
    // Unless one stretch has all: ranges of IDs, by the least that each may have, and its first position.
    std::vector<uint64_t> starts;
    std::vector<uint64_t> positions;
  };

  static std::optional<Order> ListWhole(const Source& source, Room& room);
  static std::optional<Order> Survey(const Source& source);
  static bool AddStretch(Order& order, const Source& source, uint64_t begin, uint64_t end);

  std::mutex mutex_;
  std::map<uint64_t, Order> orders_;
};

}  // namespace sheaf
