#include "routing/crew.h"

#include <algorithm>

#include "base/log.h"
#include "base/thread.h"

namespace sheaf {
namespace {

constexpr Duration kTimeToJudge = 150us;
constexpr Duration kWorkPerHelper = 250us;

class Job {
 public:
  Job(size_t count, std::function<void(size_t)> work, std::function<void()> then)
      : count_(count), work_(std::move(work)), then_(std::move(then)), unfinished_(count) {}

  // False if there was none left.
  bool DoPiece() {
    const size_t piece = next_++;
    if (piece >= count_) return false;
    work_(piece);
    if (--unfinished_ == 0) Finish();
    return true;
  }

  void DoTheRest() {
    while (DoPiece()) {
    }
  }

  void Finish() {
    work_ = nullptr;
    if (then_) std::exchange(then_, nullptr)();
  }

 private:
  const size_t count_;
  std::function<void(size_t)> work_;
  std::function<void()> then_;
  std::atomic<size_t> next_ = 0;
  std::atomic<size_t> unfinished_;
};

}  // namespace

Crew::Crew(const std::string& name, size_t threads, std::span<const int> cpus) {
  for (size_t thread = 0; thread < threads; ++thread) {
    loops_.push_back(std::make_unique<EventLoop>(Cat(name, "-", thread)));
    if (cpus.empty()) continue;
    loops_.back()->Call([&] {
      if (const Status pinned = PinThread(cpus.subspan(thread % cpus.size(), 1)); !pinned.ok())
        LogWarning(pinned);
    });
  }
}

void Crew::Share(size_t count, size_t most_helpers, std::function<void(size_t)> work,
                 std::function<void()> then) {
  const auto job = std::make_shared<Job>(count, std::move(work), std::move(then));
  if (count == 0) return job->Finish();
  const Time start = Now();
  size_t helpers = 0;
  for (size_t done = 1; helpers == 0 && job->DoPiece() && done + 1 < count; ++done) {
    const Duration spent = Now() - start;
    if (spent < kTimeToJudge) continue;
    const auto rest = spent * static_cast<double>(count - done) / static_cast<double>(done);
    helpers =
        std::min({static_cast<size_t>(rest / kWorkPerHelper), count - done - 1, most_helpers, size() - 1});
  }
  for (size_t thread = next_helper_.fetch_add(helpers); helpers > 0; ++thread) {
    EventLoop& helper = loop(thread % size());
    if (&helper == EventLoop::Current()) continue;
    helper.Post([job] { job->DoTheRest(); });
    --helpers;
  }
  job->DoTheRest();
}

void Crew::Stop() {
  for (const auto& loop : loops_) loop->Stop();
}

}  // namespace sheaf
