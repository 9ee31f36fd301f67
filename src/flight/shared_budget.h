// The bytes that all of a router's engines may have in flight together. It owns no thread or clock.
#pragma once

#include <algorithm>
#include <atomic>
#include <deque>
#include <mutex>

#include "base/memory_ledger.h"

namespace sheaf {

// Any thread may use it. Each user is known by an address.
class SharedBudget {
 public:
  static constexpr MemoryPart kBytes{.one_in = 8};
  // For lookups that only wait for silent servers. They are no load, but hold the other shards' replies.
  static constexpr MemoryPart kAside{.most_bytes = size_t{128} << 20, .one_in = 16};

  // Counts against kAside for as long as it lives, which should be a moment unless it has_room().
  class Aside {
   public:
    Aside(SharedBudget& budget, size_t bytes) : budget_(budget), bytes_(bytes) {
      has_room_ = (budget_.bytes_aside_ += bytes_) <= kAside.bytes();
    }
    Aside(const Aside&) = delete;
    Aside& operator=(const Aside&) = delete;
    ~Aside() { budget_.bytes_aside_ -= bytes_; }

    bool has_room() const { return has_room_; }

   private:
    SharedBudget& budget_;
    const size_t bytes_;
    bool has_room_;
  };

  // Whether a user that holds `own_bytes` may take more. If not, it has a place in line, and must ask again
  // soon or Leave(). A lone user is left to limit itself.
  bool TakeTurn(const void* user, size_t own_bytes) {
    const size_t all = bytes_;
    const bool has_room = all <= own_bytes || all < kBytes.bytes();
    if (has_room && !has_line_) return true;
    const std::lock_guard lock(mutex_);
    if (std::ranges::count(line_, user) == 0) line_.push_back(user);
    const bool goes = has_room && line_.front() == user;
    if (goes) line_.pop_front();
    has_line_ = !line_.empty();
    return goes;
  }
  void Leave(const void* user) {
    if (!has_line_) return;
    const std::lock_guard lock(mutex_);
    std::erase(line_, user);
    has_line_ = !line_.empty();
  }

  void Take(size_t bytes) { bytes_ += bytes; }
  void Release(size_t bytes) { bytes_ -= bytes; }
  bool has_line() const { return has_line_; }

 private:
  std::atomic<size_t> bytes_ = 0;
  std::atomic<size_t> bytes_aside_ = 0;
  std::atomic<bool> has_line_ = false;  // written under mutex_
  std::mutex mutex_;
  std::deque<const void*> line_;  // guarded by mutex_
};

}  // namespace sheaf
