// The tables of the standard workloads, and the requests that read them.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/hash.h"
#include "base/random.h"
#include "bench/popularity.h"
#include "bench/shape.h"
#include "bench/workload.h"

namespace sheaf::bench {

inline constexpr double kStandardDurationS = 60;
inline constexpr double kStandardRequests = 25'200;
inline constexpr uint32_t kFewestRequests = 1200;
inline constexpr double kDeltaShare = 0.05;

// A row's position is its place in the files; positions from rows() on name IDs that have no row. Neither a
// position nor an ID says anything about popularity.
struct StandardTable {
  std::string name;
  uint32_t dim = 0;
  TableLoad load;
  uint32_t hot_rows = 0;
  uint64_t id_salt = 0;    // For sparse IDs.
  uint64_t id_stride = 0;  // If not 0, IDs are multiples of this instead.
  uint64_t rank_step = 1;  // Coprime to the number of rows.
  std::array<std::vector<uint32_t>, 2> storm_ranks;

  uint32_t rows() const { return load.rows; }
  uint32_t PositionOfRank(uint64_t rank) const {
    return static_cast<uint32_t>((rank + 1) * rank_step % rows());
  }
  uint64_t IdAt(uint64_t position) const {
    return id_stride != 0 ? position * id_stride : Mix(position + id_salt);
  }
  uint64_t IdOfRank(uint64_t rank) const { return IdAt(PositionOfRank(rank)); }
};

// The traffic has one phase more than it has jumps, and the requests of a phase are alike. Thread-safe.
class StandardTraffic {
 public:
  static Result<StandardTraffic> Make(const Recipe& recipe);

  const Shape& shape() const { return shape_; }
  const std::vector<StandardTable>& tables() const { return tables_; }
  const std::vector<double>& jumps_s() const { return jumps_s_; }

  // The positions of the table's hottest rows in a phase, and of those that any storm reads.
  std::vector<uint32_t> HotPositions(size_t table, size_t phase) const;

  // Writes one request for each entry of `phases`. A request follows from the seed, its place and its phase.
  Status WriteRequests(uint64_t seed, std::span<const uint32_t> phases, const RequestFiles& files) const;

 private:
  StandardTraffic(Shape shape, uint64_t seed);
  Status ChooseStormRows();
  uint64_t Drifted(size_t table, uint32_t rank, size_t phase) const;
  uint32_t DrawSize(Random& random) const;
  void DrawLengths(Random random, std::span<uint32_t> lengths) const;
  uint64_t DrawId(size_t table, size_t phase, double boost, Random& random) const;
  void DrawIds(Random random, size_t phase, std::span<const uint32_t> lengths, std::span<uint64_t> ids) const;

  Shape shape_;
  std::vector<StandardTable> tables_;
  std::vector<PowerLaw> laws_;  // One for each table, or none.
  std::vector<double> jumps_s_;
};

}  // namespace sheaf::bench
