#include "client/version_gate.h"

#include <algorithm>

#include "base/status.h"

namespace sheaf {

void VersionGate::Enter(Place& place, uint64_t min_version) {
  const std::lock_guard lock(mutex_);
  place.mark_ = std::max(min_version, newest_seen_);
  place.handing_over_ = false;
  ++places_[place.mark_].all;
}

VersionGate::Verdict VersionGate::Arrive(Place& place, uint64_t version, bool insist,
                                         std::function<void()> wake) {
  const std::lock_guard lock(mutex_);
  SHEAF_CHECK(version >= place.mark_ && !place.handing_over_);
  Unhold(place);
  if (version < oldest_allowed_) return Verdict::kStale;
  if (version != place.mark_) {
    Release(place);
    place.mark_ = version;
    ++places_[version].all;
  }
  newest_seen_ = std::max(newest_seen_, version);
  if (insist) oldest_allowed_ = version;
  if (MustWait(version)) {
    WakeThoseFree();
    place.wake_ = std::move(wake);
    held_.emplace(version, &place);
    return Verdict::kHold;
  }
  oldest_allowed_ = version;
  floor_.store(version, std::memory_order_release);
  place.handing_over_ = true;
  ++places_[version].handing_over;
  WakeThoseFree();
  return Verdict::kHandOver;
}

void VersionGate::Leave(Place& place) {
  const std::lock_guard lock(mutex_);
  Release(place);
  WakeThoseFree();
}

VersionGate::Verdict VersionGate::Describe(uint64_t version, Awaits awaits) {
  const std::lock_guard lock(mutex_);
  if (version < oldest_allowed_) return Verdict::kStale;
  newest_seen_ = std::max(newest_seen_, version);
  if (awaits != Awaits::kLookups) oldest_allowed_ = version;
  const bool passes = awaits == Awaits::kNothing || !MustWait(version);
  if (passes) floor_ = oldest_allowed_ = version;
  WakeThoseFree();
  return passes ? Verdict::kHandOver : Verdict::kHold;
}

uint64_t VersionGate::newest_seen() {
  const std::lock_guard lock(mutex_);
  return newest_seen_;
}

void VersionGate::Unhold(Place& place) {
  if (std::exchange(place.wake_, nullptr)) held_.erase({place.mark_, &place});
}

void VersionGate::Release(Place& place) {
  Unhold(place);
  const auto found = places_.find(place.mark_);
  if (place.handing_over_) --found->second.handing_over;
  if (--found->second.all == 0) places_.erase(found);
}

bool VersionGate::MustWait(uint64_t version) const {
  const bool older_may_still_begin = version > oldest_allowed_;
  return std::any_of(places_.begin(), places_.lower_bound(version), [&](const auto& older) {
    return older_may_still_begin || older.second.handing_over > 0;
  });
}

// Those that have become stale are woken too.
void VersionGate::WakeThoseFree() {
  while (!held_.empty() && (held_.begin()->first < oldest_allowed_ || !MustWait(held_.begin()->first))) {
    Place& place = *held_.begin()->second;
    place.wake_();
    Unhold(place);
  }
}

}  // namespace sheaf
