// Fetches the rows that a cache has made room for.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "base/metrics.h"
#include "batch/lookup.h"
#include "batch/routes.h"
#include "cache/cached_rows.h"
#include "net/backoff.h"
#include "net/event_loop.h"

namespace sheaf {

// Rows come by ordinary lookups of one exact version, a few at a time and no faster than a given rate. Those
// that fail are tried again, behind the others, for as long as they are wanted. Call it on its loop.
//
// A job may have another version's rows at hand. If most of a few of them prove unchanged, by their
// checksums, it checks the others too, and fetches only those that differ.
class CacheFiller {
 public:
  struct Options {
    size_t lookups_at_once;
    uint64_t bytes_per_s;
  };
  struct Job {
    std::weak_ptr<CachedRows> rows;
    std::string table;
    uint64_t content = 0;       // the job is dropped if the version's table has another
    std::vector<uint64_t> ids;  // the last first
    std::weak_ptr<const CachedRows> outdated;
  };

  // `on_tried_all` runs whenever has_untried() turns false.
  CacheFiller(EventLoop& loop, Options options, std::function<void(PendingLookup)> submit,
              std::function<void()> on_tried_all);

  void SetVersion(VersionPtr version, uint64_t cache_bytes);
  // After SetVersion(). Urgent jobs pass all others.
  void Add(std::vector<Job> jobs, bool urgent);

  // Whether any row has yet to be fetched or to fail for the first time.
  bool has_untried() const { return !untried_.empty() || first_tries_in_flight_ > 0; }
  // Any thread.
  uint64_t fetched_bytes() const { return fetched_bytes_.value(); }

 private:
  struct Task : Job {
    bool compares = false;
    std::vector<uint64_t> rest;  // of a job whose first few IDs are being compared
  };
  struct Chunk;

  void Advance();
  std::shared_ptr<Chunk> TakeChunk(std::deque<Task>& tasks) const;
  void Fetch(const std::shared_ptr<Chunk>& chunk);
  void OnFetched(Chunk& chunk);
  void Requeue(Task task, size_t tried);

  EventLoop& loop_;
  const Options options_;
  const std::function<void(PendingLookup)> submit_;
  const std::function<void()> on_tried_all_;
  Counter fetched_bytes_;

  VersionPtr version_;
  uint64_t bytes_per_s_ = 1;
  std::deque<Task> untried_;
  std::deque<Task> failed_;    // in this round
  std::deque<Task> retrying_;  // from the last round
  size_t in_flight_ = 0;
  size_t first_tries_in_flight_ = 0;
  bool had_untried_ = false;
  Time next_fetch_;
  EventLoop::Timer timer_;
  Random random_{RandomSeed()};
  Backoff backoff_{1s};
};

}  // namespace sheaf
