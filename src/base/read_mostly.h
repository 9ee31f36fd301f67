// A value that one thread replaces now and then, and that serving threads read without ever waiting for it.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "base/cpu.h"

namespace sheaf {

// A value is immutable once it is published. A reader counts itself in before it loads the value, and out
// when it has done with it. So once the count has been seen at zero after a change, no reader has an older
// one.
template <class Value>
class ReadMostly {
 public:
  ReadMostly() { Publish({}); }

  // For any thread. Returns what `read` makes of the value, which must be brief and keep no reference.
  auto Read(const auto& read) const {
    struct Visit {
      ~Visit() { readers.fetch_sub(1); }
      std::atomic<uint32_t>& readers;
    };
    readers_.fetch_add(1);
    const Visit visit{readers_};
    return read(*current_.load());
  }

  // For any thread. Asks memory for the value, so that a Read soon afterwards does not wait for it.
  [[gnu::always_inline]] void Expect() const {
    PrefetchBytes<Cache::kFirst>(current_.load(std::memory_order_relaxed), sizeof(Value));
  }

  // The rest is for the writer's thread.
  const Value& current() const { return *values_.back(); }

  void Publish(Value value) {
    values_.push_back(std::make_unique<const Value>(std::move(value)));
    current_.store(values_.back().get());
    Reclaim();
  }

  // Frees the older values, unless a reader may have one.
  void Reclaim() {
    if (values_.size() > 1 && readers_.load() == 0) values_.erase(values_.begin(), values_.end() - 1);
  }

 private:
  std::atomic<const Value*> current_ = nullptr;
  mutable std::atomic<uint32_t> readers_ = 0;
  std::vector<std::unique_ptr<const Value>> values_;
};

}  // namespace sheaf
