// Adds up the rows of each bag.
#pragma once

#include <cstddef>
#include <span>

#include "batch/lanes.h"
#include "sheaf/lookup.h"

namespace sheaf {

// How many floats the vectors take, or why the bags do not fit features of these lengths and shapes. It does
// not look at the pooling's output.
Result<size_t> PooledFloats(const Pooling& pooling, std::span<const uint32_t> lengths,
                            std::span<const TableShape> shapes);

// Once that has succeeded: how many bytes the unpooled features' rows take.
size_t UnpooledBytes(const Pooling& pooling, std::span<const uint32_t> lengths,
                     std::span<const TableShape> shapes);

// All that Answer::PoolTo() checks.
Status CheckRoom(const Request& request, std::span<const TableShape> shapes, const Pooling& pooling,
                 std::span<RowStatus> statuses);

// Takes a request's rows in order, any number at a time. The pooling must have passed CheckRoom().
// While it lives, its thread has the default floating-point mode, whatever the host has set.
class Pooler {
 public:
  Pooler(const Pooling& pooling, std::span<const TableShape> shapes, lanes::Isa isa = lanes::BestIsa());

  // A row is read only if it is kFound. All bags have been written once the last row has been added.
  void Add(std::span<const std::byte* const> rows, const RowStatus* statuses);
  // In its place, for rows of an unpooled feature. Those that were not found must be zeros.
  void Keep(std::span<const std::byte* const> rows, size_t row_bytes);

 private:
  struct OpenBag {
    uint32_t added = 0;
    uint32_t found = 0;
    bool unavailable = false;
  };

  void OpenFeature();
  size_t AddToFeature(std::span<const std::byte* const> rows, const RowStatus* statuses);

  const lanes::DefaultMode default_mode_;
  const lanes::Isa isa_;
  const Pooling& pooling_;
  const std::span<const TableShape> shapes_;
  const float* weights_;  // from the next row's on, or null
  float* sum_;            // the open bag's
  std::byte* kept_ = pooling_.rows.data();
  size_t bag_ = 0;
  OpenBag open_;
  size_t next_feature_ = 0;
  size_t features_end_ = 0;  // the first bag of the next feature
  TableShape shape_;
  PoolMode mode_ = PoolMode::kSum;
};

}  // namespace sheaf
