// One pass over a schedule, and the interface of whatever sends it.
#pragma once

#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

#include "base/clock.h"
#include "bench/schedule.h"
#include "bench/workload.h"
#include "sheaf/lookup.h"

namespace sheaf::bench {

// Reusable memory for answers, aligned to a cache line as a ranker's tensor would be.
class RowBuffer {
 public:
  // The contents are not kept.
  std::span<std::byte> Reserve(size_t size) {
    constexpr size_t kLine = 64;
    if (memory_.size() < size + kLine) memory_.resize(size + kLine);
    bytes_ = std::span(memory_).subspan(-reinterpret_cast<uintptr_t>(memory_.data()) % kLine, size);
    return bytes_;
  }
  std::span<const std::byte> bytes() const { return bytes_; }

 private:
  std::vector<std::byte> memory_;
  std::span<std::byte> bytes_;
};

struct Answered {
  uint64_t version = 0;
  bool complete = true;
  std::span<const std::byte> rows;
  std::span<const RowStatus> statuses;
  LookupStats stats;
};

// Records what becomes of each attempt. Any thread may call, but only one for each attempt.
class Playback {
 public:
  Playback(const Workload& workload, std::vector<Attempt> schedule, const LoadShape& shape);

  const Workload& workload() const { return workload_; }
  Duration deadline() const { return deadline_; }
  std::span<Attempt> attempts() { return attempts_; }

  // Requests a second at the busiest time.
  double peak_rate() const { return peak_rate_; }

  // The moment from which attempts' times count. Set before any is sent.
  void set_start(Time start) { start_ = start; }
  Time start() const { return start_; }
  Time DueTime(const Attempt& attempt) const { return start_ + attempt.due; }

  // Attempts that are due after this time need not be sent.
  void EndAt(Duration time) { end_ = time; }
  bool IsPastEnd(const Attempt& attempt) const { return attempt.due > end_.load(std::memory_order_relaxed); }

  // `done` is when the answer stood assembled in the caller's memory.
  void Record(Attempt& attempt, Time done, const Answered& answer);
  void RecordFailure(Attempt& attempt, Fate fate) const;

  // The newest version that every client has been given.
  uint64_t VersionAtAllClients() const;

 private:
  const Workload& workload_;
  const Duration deadline_;
  const double peak_rate_;
  std::vector<Attempt> attempts_;
  std::vector<std::atomic<uint64_t>> newest_;  // For each client.
  Time start_;
  std::atomic<Duration> end_ = Duration::max();
};

// Messages since the clients were made.
struct CallCounts {
  uint64_t calls = 0;
  uint64_t hedges = 0;
};

// The client objects of one back end, connected to its servers.
class Clients {
 public:
  virtual ~Clients() = default;

  virtual uint32_t size() const = 0;
  // Sends each attempt at its time, whatever became of earlier ones, and returns once all have a fate. After
  // a failure the object is of no more use.
  virtual Status Play(Playback& playback) = 0;
  virtual CallCounts counts() const = 0;
};

}  // namespace sheaf::bench
