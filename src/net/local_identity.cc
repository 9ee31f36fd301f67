#include "net/local_identity.h"

#include "base/lease_clock.h"

namespace sheaf {
namespace {

constexpr Duration kRefusalsLast = 300s;

}  // namespace

LocalIdentity::LocalIdentity(Hello self)
    : self_(std::move(self)),
      binds_(self_.role == Role::kClient || self_.role == Role::kRouter),
      founded_(!self_.cluster.founding.empty()) {}

Hello LocalIdentity::hello() const {
  const std::lock_guard lock(mutex_);
  return self_;
}

Uid LocalIdentity::origin() const {
  const std::lock_guard lock(mutex_);
  return self_.cluster.origin();
}

template <class Edit>
void LocalIdentity::Change(Edit edit) {
  std::vector<std::weak_ptr<Observer>> observers;
  {
    const std::lock_guard lock(mutex_);
    const ClusterId before = self_.cluster;
    edit(self_.cluster);
    if (self_.cluster == before) return;
    highest_seen_ = highest_named_ = 0;
    named_skipped_ = 0;
    skipped_ = {};
    founded_ = !self_.cluster.founding.empty();
    changes_.fetch_add(1, std::memory_order_release);
    observers = observers_;
  }
  for (const auto& weak : observers) {
    if (const std::shared_ptr<Observer> observer = weak.lock()) observer->OnClusterChanged();
  }
}

void LocalIdentity::SetCatalogLevel(uint32_t level) {
  if (catalog_level_.exchange(level) != level) changes_.fetch_add(1, std::memory_order_release);
}

void LocalIdentity::SetCluster(const ClusterId& cluster) {
  Change([&](ClusterId& own) { own = cluster; });
}

void LocalIdentity::NoteOverload() {
  Health serving = Health::kServing;
  health_.compare_exchange_strong(serving, Health::kOverloaded, std::memory_order_relaxed);
}

Health LocalIdentity::health(Time now) const {
  constexpr Duration kDoubtLasts = 1s;
  if (const Time end = lease_end_; end != kNever && LeaseNow() >= end) return Health::kCutOff;
  const Health health = health_.load(std::memory_order_acquire);
  const bool is_believed = health == Health::kServing || health == Health::kOverloaded;
  return is_believed && now < doubted_at_.load() + kDoubtLasts ? Health::kInDoubt : health;
}

void LocalIdentity::NoteSeen(const Uid& founding, uint64_t version) {
  std::atomic<uint64_t>& highest = founding.empty() ? highest_named_ : highest_seen_;
  if (version == 0 || version == highest.load(std::memory_order_relaxed)) return;
  const std::lock_guard lock(mutex_);
  if (!founding.empty() && founding != self_.cluster.founding) return;
  for (const uint64_t number : {highest.load(), version}) {
    if (skipped_.Contains(number)) named_skipped_ = std::max(named_skipped_, number);
  }
  highest = std::max(highest.load(), version);
}

void LocalIdentity::SetSkipped(NumberSet skipped) {
  const std::lock_guard lock(mutex_);
  skipped_ = std::move(skipped);
}

uint64_t LocalIdentity::NamedSkipped() const {
  const std::lock_guard lock(mutex_);
  return named_skipped_;
}

std::pair<Uid, uint64_t> LocalIdentity::Seen() const {
  const std::lock_guard lock(mutex_);
  return {self_.cluster.founding, highest_seen()};
}

void LocalIdentity::SetFounding(Uid founding, std::vector<Uid> ancestors) {
  Change([&](ClusterId& own) { own = {own.name, founding, std::move(ancestors)}; });
}

void LocalIdentity::NoteAnswer(const ClusterId& answer) {
  Change([&](ClusterId& own) {
    if (!binds_ || own.Contradicts(answer)) return;
    if (own.name.empty()) own.name = answer.name;
    if (own.founding.empty()) own = {own.name, answer.founding, answer.ancestors};
  });
}

void LocalIdentity::BindToFirstAnswer(bool bind) {
  const std::lock_guard lock(mutex_);
  binds_ = bind;
}

void LocalIdentity::Observe(std::weak_ptr<Observer> observer) {
  const std::lock_guard lock(mutex_);
  if (observers_.size() >= sweep_at_) {
    std::erase_if(observers_, [](const auto& weak) { return weak.expired(); });
    sweep_at_ = (2 * observers_.size()) + 16;
  }
  observers_.push_back(std::move(observer));
}

bool LocalIdentity::NoteRefusal(const Refusal& refusal) {
  const std::lock_guard lock(mutex_);
  const bool known =
      std::erase_if(refusals_, [&](const auto& kept) { return kept.second.why == refusal.why; }) > 0;
  if (refusals_.size() == kMaxRefusalsKept) refusals_.pop_front();
  refusals_.emplace_back(Now(), refusal);
  return !known;
}

std::vector<Refusal> LocalIdentity::RecentRefusals() const {
  const std::lock_guard lock(mutex_);
  std::vector<Refusal> recent;
  for (const auto& [when, refusal] : refusals_) {
    if (Now() - when < kRefusalsLast) recent.push_back(refusal);
  }
  return recent;
}

}  // namespace sheaf
