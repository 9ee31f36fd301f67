#include "input/read_ahead.h"

#include <array>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <system_error>

#include "base/out_of_memory.h"
#include "base/start_thread.h"

namespace sheaf {
namespace {

struct Chunk {
  std::string place;
  std::vector<uint64_t> ids;
  std::vector<std::byte> rows;
};

// One thread fills chunks, and another empties them.
class Relay {
 public:
  Relay() = default;
  Relay(const Relay&) = delete;
  Relay& operator=(const Relay&) = delete;
  ~Relay() {
    Change([&] { is_wanted_ = false; });
    if (reader_.joinable()) reader_.join();
  }

  Status Start(const RowProducer& produce) try {
    reader_ = StartThread([this, &produce] {
      NameThread("sheaf-read");
      Status outcome = UnlessOutOfMemory([&] { return produce(std::bind_front(&Relay::Fill, this)); });
      Change([&] { outcome_ = std::move(outcome); });
    });
    return {};
  } catch (const std::system_error& error) {
    return Error(Code::kNoSpace, "cannot start a thread: ", error.what());
  }

  Status Empty(const RowVisitor& visit) {
    for (;;) {
      std::unique_lock lock(mutex_);
      changed_.wait(lock, [&] { return emptied_ < filled_ || outcome_; });
      if (emptied_ == filled_) return outcome_.value_or(Status());
      const Chunk& chunk = chunks_[emptied_ % kChunks];
      lock.unlock();
      SHEAF_TRY(visit(chunk.place, chunk.ids, chunk.rows));
      lock.lock();
      // The reader is usually ahead, so it is woken for several chunks at once.
      if (filled_ - ++emptied_ == kChunks / 2) changed_.notify_one();
    }
  }

 private:
  static constexpr size_t kChunks = 8;

  // A large chunk is divided, so that the relay stays small.
  Status Fill(std::string_view place, std::span<const uint64_t> ids, std::span<const std::byte> rows) {
    const size_t row_bytes = rows.size() / std::max<size_t>(ids.size(), 1);
    const size_t most = std::max<size_t>(1, kChunkBytes / (row_bytes + sizeof(uint64_t)));
    for (size_t first = 0; first < ids.size(); first += most) {
      const size_t count = std::min(most, ids.size() - first);
      SHEAF_TRY(
          FillOne(place, ids.subspan(first, count), rows.subspan(first * row_bytes, count * row_bytes)));
    }
    return {};
  }

  Status FillOne(std::string_view place, std::span<const uint64_t> ids, std::span<const std::byte> rows) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return filled_ - emptied_ < kChunks || !is_wanted_; });
    if (!is_wanted_) return Error(Code::kCancelled, "the rows are no longer wanted");
    Chunk& chunk = chunks_[filled_ % kChunks];
    lock.unlock();
    chunk.place = place;
    chunk.ids.assign(ids.begin(), ids.end());
    chunk.rows.assign(rows.begin(), rows.end());
    Change([&] { ++filled_; });
    return {};
  }

  template <class Work>
  void Change(const Work& work) {
    const std::lock_guard lock(mutex_);
    work();
    changed_.notify_one();
  }

  std::array<Chunk, kChunks>
      chunks_;        // each is the reader's until it is filled, and again once it is emptied
  std::mutex mutex_;  // guards the rest
  std::condition_variable changed_;
  size_t filled_ = 0;
  size_t emptied_ = 0;
  bool is_wanted_ = true;
  std::optional<Status> outcome_;  // the producer's
  std::thread reader_;
};

}  // namespace

Status VisitRowsReadAhead(const RowProducer& produce, const RowVisitor& visit) {
  Relay relay;
  SHEAF_TRY(relay.Start(produce));
  return relay.Empty(visit);
}

}  // namespace sheaf
