#include "input/parallel_files.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <system_error>
#include <thread>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/out_of_memory.h"
#include "base/start_thread.h"
#include "input/storage.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;
using Work = std::function<Status(size_t, const GoOn&)>;

constexpr Duration kPollPeriod = 100ms;

class Crew {
 public:
  Crew(std::span<const fs::path> files, const Work& work) : work_(work) {
    for (size_t i = 0; i < files.size(); ++i) {
      std::error_code unknown;
      left_.emplace_back(fs::file_size(files[i], unknown), i);
    }
    std::ranges::sort(left_, [](const auto& a, const auto& b) {
      return std::tie(a.first, b.second) < std::tie(b.first, a.second);
    });
  }
  Crew(const Crew&) = delete;
  Crew& operator=(const Crew&) = delete;
  ~Crew() {
    Fail(Interrupted());
    for (std::thread& helper : helpers_) helper.join();
  }

  // A host that is short of threads gets the same result, later.
  void AddHelpers(size_t count) {
    helpers_.reserve(count);
    try {
      while (helpers_.size() < count)
        helpers_.push_back(StartThread([this] { TakeFiles([this] { return Outcome(); }); }));
    } catch (const std::system_error&) {
      return;
    }
  }

  Status Finish(const std::function<bool()>& interrupted) {
    Time next_poll;
    const GoOn go_on = [&] {
      if (interrupted && Now() >= next_poll) {
        next_poll = Now() + kPollPeriod;
        if (interrupted()) Fail(Interrupted());
      }
      return Outcome();
    };
    TakeFiles(go_on);
    while (go_on().ok()) {
      std::unique_lock lock(mutex_);
      if (idle_.wait_for(lock, kPollPeriod, [&] { return busy_ == 0; })) break;
    }
    return Outcome();
  }

 private:
  static Status Interrupted() { return {Code::kCancelled, "interrupted"}; }

  Status Outcome() {
    const std::scoped_lock lock(mutex_);
    return outcome_;
  }

  void Fail(Status failure) {
    const std::scoped_lock lock(mutex_);
    if (outcome_.ok()) outcome_ = std::move(failure);
  }

  void TakeFiles(const GoOn& go_on) {
    std::unique_lock lock(mutex_);
    while (outcome_.ok() && !left_.empty()) {
      const size_t position = left_.back().second;
      left_.pop_back();
      ++busy_;
      lock.unlock();
      if (Status done = UnlessOutOfMemory([&] { return work_(position, go_on); }); !done.ok())
        Fail(std::move(done));
      lock.lock();
      --busy_;
    }
    idle_.notify_one();
  }

  const Work& work_;
  std::vector<std::thread> helpers_;
  std::mutex mutex_;  // Guards the rest.
  std::condition_variable idle_;
  std::vector<std::pair<uintmax_t, size_t>> left_;  // Sizes and positions. The last is next.
  size_t busy_ = 0;
  Status outcome_;
};

}  // namespace

Status ForEachFile(std::span<const fs::path> files, const std::function<bool()>& interrupted,
                   const Work& work) {
  if (files.empty()) return {};
  Crew crew(files, work);
  // One object in S3 already comes over several connections, each with a large buffer.
  if (!IsInS3(files[0])) crew.AddHelpers(std::min<size_t>(files.size(), AllowedCpuCount()) - 1);
  return crew.Finish(interrupted);
}

}  // namespace sheaf
