#include "mirror/source_watch.h"

#include "base/thread.h"
#include "config/cluster_config.h"

namespace sheaf {
namespace {

constexpr Duration kRetryPause = 300ms;
constexpr Duration kInterruptPoll = 200ms;
// Longer than an election.
constexpr Duration kPatience = 15s;
// While the copy is stuck, later versions' times are dropped. The lag is then too high for one step.
constexpr size_t kMostTimes = 1000;

}  // namespace

Result<std::unique_ptr<SourceWatch>> SourceWatch::Start(const ClusterConfig& source, bool follows) {
  std::unique_ptr<SourceWatch> watch(new SourceWatch);
  const auto stops = [watch = watch.get()] {
    const std::lock_guard lock(watch->mutex_);
    return watch->stops_;
  };
  SHEAF_ASSIGN(watch->control_,
               ControlClient::Connect(source, {.patience = kPatience, .interrupted = stops}));
  const BlockSignals blocked;
  watch->thread_ = std::thread(&SourceWatch::Follow, watch.get(), follows);
  return watch;
}

void SourceWatch::Follow(bool follows) {
  std::unique_lock lock(mutex_);
  while (!stops_) {
    WatchModel request{.job = job_, .keeps = keeps_, .keys = kKeys};
    if (!std::exchange(hurries_, false) && follows && latest_)
      request.known = latest_->version->manifest.identity;
    // An idle mirror is about to take it, and may be done before the next call.
    if (latest_ && keeps_.size() < 2) request.keeps.insert(latest_->version->manifest.number);
    const std::set<uint64_t> kept = keeps_;
    const Time asked_at = Now();
    lock.unlock();
    Result<WatchedModel> answer = control_->Watch(request);
    lock.lock();
    asked_at_ = asked_at;
    failure_ = answer.status();
    if (answer.ok() && answer->version) {
      latest_ = std::make_shared<const WatchedModel>(*std::move(answer));
    } else if (answer.ok() && !answer->is_known) {
      failure_ = Error(Code::kNotFound, "the model has no version");
    }
    if (failure_.ok()) {
      current_until_[latest_->version->manifest.number] = Now();
      if (current_until_.size() > kMostTimes) current_until_.erase(std::prev(current_until_.end(), 2));
    }
    changed_.notify_all();
    if (!failure_.ok()) {
      changed_.wait_for(lock, kRetryPause, [this] { return stops_; });
    } else if (!follows) {
      changed_.wait_for(lock, kControlHold, [&] { return stops_ || hurries_ || keeps_ != kept; });
    }
  }
}

Result<std::shared_ptr<const WatchedModel>> SourceWatch::Take(uint64_t base, Time asked_after,
                                                              const std::function<bool()>& interrupted) {
  std::unique_lock lock(mutex_);
  while (asked_at_ <= asked_after) {
    hurries_ = latest_ != nullptr;
    changed_.notify_all();
    if (interrupted && interrupted()) return Error(Code::kCancelled, "interrupted");
    changed_.wait_for(lock, kInterruptPoll);
  }
  keeps_ = {base, latest_ ? latest_->version->manifest.number : 0};
  keeps_.erase(0);
  changed_.notify_all();
  SHEAF_TRY(failure_.Within("the source"));
  return latest_;
}

void SourceWatch::Keep(uint64_t number) {
  const std::lock_guard lock(mutex_);
  keeps_.insert(number);
  changed_.notify_all();
}

void SourceWatch::AwaitOtherThan(const Uid& identity) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, kControlHold, [&] { return latest_->version->manifest.identity != identity; });
}

void SourceWatch::Stop() {
  {
    const std::lock_guard lock(mutex_);
    stops_ = true;
  }
  changed_.notify_all();
  if (thread_.joinable()) thread_.join();
}

void SourceWatch::Release() {
  Stop();
  if (failure_.ok()) std::ignore = control_->Watch({.job = job_});
}

void SourceWatch::NoteCopied(uint64_t number) {
  const std::lock_guard lock(mutex_);
  copied_ = number;
  if (const auto later = current_until_.upper_bound(number); later != current_until_.begin())
    current_until_.erase(current_until_.begin(), std::prev(later));
}

Duration SourceWatch::lag() const {
  const std::lock_guard lock(mutex_);
  const auto later = current_until_.upper_bound(copied_);
  return Now() - (later == current_until_.begin() ? later : std::prev(later))->second;
}

uint64_t SourceWatch::newest() const {
  const std::lock_guard lock(mutex_);
  return latest_ ? latest_->version->manifest.number : 0;
}

}  // namespace sheaf
