// What a node remembers of its work on one shard of one model, for as long as it lacks any version of it.
// Deltas retire versions faster than a large one is fetched, so none of this can be kept with a version.
#pragma once

#include <cstdint>
#include <optional>

#include "base/clock.h"
#include "protocol/node_messages.h"

namespace sheaf {

class ShardProgress {
 public:
  // Rows have arrived, or are being sealed.
  void Advance() {
    if (failed_transfers_ < kMostFailedTransfers) ++count_;
  }

  // The transfer that is under way has come this far.
  void Reach(uint64_t bytes) {
    if (bytes <= furthest_bytes_) return;
    furthest_bytes_ = bytes;
    failed_transfers_ = 0;
  }

  // A copy is whole.
  void Finish() {
    ++count_;
    failed_transfers_ = furthest_bytes_ = 0;
    disk_refusal_ = {};
    first_short_of_space_.reset();
    short_of_space_for_ = {};
  }

  // A transfer that had begun has ended with nothing.
  void Fail(const Status& failure, Time now) {
    ++failed_transfers_;
    if (IsDiskFailure(failure)) disk_refusal_ = failure;
    if (failure.code() != Code::kNoSpace) return;
    if (!first_short_of_space_) first_short_of_space_ = now;
    short_of_space_for_ = now - *first_short_of_space_;
  }

  void set_outrun(bool is_outrun) { is_outrun_ = is_outrun; }

  // These three are as in a CopyReport.
  bool is_outrun() const { return is_outrun_; }
  uint64_t count() const { return count_; }
  Duration short_of_space_for() const { return short_of_space_for_; }

  const Status& disk_refusal() const { return disk_refusal_; }

 private:
  // Publishes wait for a node that advances, so one that only ever starts again must not seem to.
  static constexpr uint64_t kMostFailedTransfers = 8;

  uint64_t count_ = 0;
  bool is_outrun_ = false;
  uint64_t furthest_bytes_ = 0;
  uint64_t failed_transfers_ = 0;  // since one came that far
  Status disk_refusal_;
  std::optional<Time> first_short_of_space_;
  Duration short_of_space_for_{};
};

}  // namespace sheaf
