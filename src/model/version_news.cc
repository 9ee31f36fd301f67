#include "model/version_news.h"

#include <algorithm>

namespace sheaf {
namespace {

// Fewer calls than this in the counting time make no herd, and are not worth slowing a publish for.
constexpr uint32_t kFewCalls = 10;
constexpr Duration kCountingTime = 500ms;
constexpr Duration kBusyMemory = 1500ms;

}  // namespace

bool VersionNews::Supersedes(const ShardCall& call, uint64_t own_newest, uint64_t own_required) const {
  const bool from_client = (call.header.flags & ShardCallHeader::kIfCurrent) != 0;
  if (from_client && calls_.load(std::memory_order_relaxed) < kFewCalls)
    calls_.fetch_add(1, std::memory_order_relaxed);
  if (call.IsSuperseded(own_newest) && !saw_older_call_.load(std::memory_order_relaxed))
    saw_older_call_.store(true, std::memory_order_relaxed);
  return call.IsSuperseded(own_required);
}

void VersionNews::Update(uint64_t newest, Time now, uint64_t overdue) {
  if (calls_ >= kFewCalls) busy_until_ = now + kBusyMemory;
  if (now - counting_since_ >= kCountingTime) {
    counting_since_ = now;
    calls_ = 0;
  }
  newest = std::max(newest, overdue);
  const uint64_t before = newest_;
  if (newest > before) graces_[newest] = now + kLongestGrace;
  graces_.erase(graces_.upper_bound(newest), graces_.end());

  bool has_grace = HasClients(now) && before != 0;
  if (newest > before || now >= watch_until_) {
    has_grace &= saw_older_call_.exchange(false) || newest > before;
    watch_until_ = now + kWatch;
  }
  uint64_t required = has_grace ? std::clamp(required_.load(), overdue, newest) : newest;
  while (!graces_.empty() && (now >= graces_.begin()->second || graces_.begin()->first <= required))
    required = std::max(required, graces_.extract(graces_.begin()).key());
  // In this order, a reply that requires a version also tells of it.
  if (newest > before) newest_ = newest;
  required_ = required;
  newest_ = newest;
}

}  // namespace sheaf
