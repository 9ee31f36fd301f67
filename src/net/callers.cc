#include "net/callers.h"

#include <algorithm>

#include "base/metrics.h"

namespace sheaf {
namespace {

constexpr Duration kBurst = 1s;
constexpr size_t kMaxReleaseBytes = 32;
constexpr size_t kMaxReleasesListed = 8;

Counter& ReportedLookups(size_t outcome) {
  static const auto kCounters = [] {
    std::array<Counter*, kLookupEndNames.size()> counters{};
    for (size_t i = 0; i < counters.size(); ++i) {
      counters[i] = &GetCounter(Cat("sheaf_reported_lookups_total{outcome=\"", kLookupEndNames[i], "\"}"),
                                "Whole lookups that clients have reported to this server, and gRPC's.");
    }
    return counters;
  }();
  return *kCounters[outcome];
}

Counter& RefusedConnections() {
  return GetCounter("sheaf_refused_connections_total",
                    "Callers turned away for their certificate, cluster or release, or for what they sent.");
}

void NoteError(CallerAccount& account, const Status& error) {
  account.last_error = {error.code(), error.message().substr(0, kMaxCallerErrorBytes)};
  account.last_error_at = Now();
}

}  // namespace

CallerMeter::~CallerMeter() {
  if (callers_) callers_->Leave(*this);
}

bool CallerMeter::Spend(uint64_t ids, Time now) const {
  const uint64_t rate = account_->ids_per_s.load();
  if (rate == 0) return false;
  if (ids == 0) return true;  // or a lookup that one server has admitted could get no second opinion
  const Duration cost(ids * Duration(1s).count() / rate);
  if (cost > kBurst) return false;  // its debt would shut out every process of the name
  Time paid_until = account_->paid_until.load();
  while (paid_until <= now + kBurst) {
    if (account_->paid_until.compare_exchange_weak(paid_until, std::max(paid_until, now) + cost)) return true;
  }
  return false;
}

bool CallerMeter::IsBarred() const { return limited_ && account_->ids_per_s == 0; }

Status CallerMeter::OverLimit() const { return OverLimitError(account_->name, account_->ids_per_s); }

void CallerMeter::NoteRefusal(const Status& why) {
  if (!callers_) return;
  refusals_.fetch_add(1, std::memory_order_relaxed);
  if (const std::unique_lock lock(callers_->mutex_, std::try_to_lock); lock) NoteError(*account_, why);
}

Callers::Callers() {
  ReportedLookups(0).Add(0);
  RefusedConnections().Add(0);
}

CallerAccount& Callers::Open(const Who& who) {
  const std::string name = (who.name.empty() ? who.host : who.name).substr(0, kMaxCallerNameBytes);
  const auto [entry, added] = accounts_.try_emplace(name);
  CallerAccount& account = entry->second;
  if (added) {
    account.name = name;
    account.serial = ++serials_;
  } else if (account.meters.empty()) {
    absent_.erase(account.place);
  }
  account.host = who.host;
  account.release = who.release.substr(0, kMaxReleaseBytes);
  return account;
}

void Callers::Shelve(CallerAccount& account) {
  if (!account.meters.empty()) return;
  account.place = absent_.insert(absent_.end(), &account);
  if (absent_.size() <= kMaxAbsent) return;
  accounts_.erase(accounts_.find(absent_.front()->name));
  absent_.pop_front();
}

void Callers::Join(CallerMeter& meter, const Who& who) {
  const std::lock_guard lock(mutex_);
  CallerAccount& account = Open(who);
  account.meters.insert(&meter);
  meter.callers_ = shared_from_this();
  meter.account_ = &account;
  meter.release_ = account.release;
  meter.may_be_limited_ = !who.is_server;
  ApplyLimit(account, meter);
}

void Callers::Leave(CallerMeter& meter) {
  const std::lock_guard lock(mutex_);
  CallerAccount& account = *meter.account_;
  account.settled += CountsOf(meter);
  account.meters.erase(&meter);
  Shelve(account);
}

void Callers::NoteRefusedConnection(const Who& who, const Status& why) {
  RefusedConnections().Add();
  const std::lock_guard lock(mutex_);
  CallerAccount& account = Open(who);
  ++account.settled.refusals;
  NoteError(account, why);
  Shelve(account);
}

void Callers::NoteReport(const CallerMeter& meter, const LookupReport& report) {
  const std::lock_guard lock(mutex_);
  CallerAccount& account = *meter.account_;
  for (size_t i = 0; i < std::min(report.outcomes.size(), kLookupEndNames.size()); ++i) {
    const uint64_t count = report.outcomes[i];
    const auto outcome = static_cast<LookupEnd>(i);
    ReportedLookups(i).Add(count);
    account.settled.lookups += count;
    if (outcome != LookupEnd::kOk && outcome != LookupEnd::kCancelled)
      account.settled.failed_lookups += count;
  }
  if (!report.last_error.ok()) NoteError(account, report.last_error);
}

void Callers::ApplyLimit(CallerAccount& account, CallerMeter& meter) const {
  const auto limit = limits_.find(account.name);
  if (limit != limits_.end() && account.ids_per_s.exchange(limit->second) != limit->second)
    account.paid_until = Time();
  meter.limited_ = limit != limits_.end() && meter.may_be_limited_;
}

void Callers::SetLimits(const std::map<std::string, uint64_t>& limits) {
  const std::lock_guard lock(mutex_);
  if (limits == limits_) return;
  limits_ = limits;
  for (auto& [name, account] : accounts_) {
    for (CallerMeter* meter : account.meters) ApplyLimit(account, *meter);
  }
}

CallerCounts Callers::CountsOf(const CallerMeter& meter) {
  return {.calls = meter.calls_, .ids = meter.ids_, .refusals = meter.refusals_};
}

CallerCounts Callers::TotalOf(const CallerAccount& account) {
  CallerCounts total = account.settled;
  for (const CallerMeter* meter : account.meters) total += CountsOf(*meter);
  return total;
}

Callers::Mark Callers::MarkNow() const {
  const std::lock_guard lock(mutex_);
  Mark mark{.at = Now()};
  for (const auto& [name, account] : accounts_) mark.counts[account.serial] = TotalOf(account);
  return mark;
}

CallerList Callers::ListSince(const Mark& mark) const {
  std::unique_lock lock(mutex_);
  const Time now = Now();
  CallerList list{.window = now - mark.at};
  for (const auto& [name, account] : accounts_) {
    const CallerCounts total = TotalOf(account);
    if (total == CallerCounts()) continue;
    const auto before = mark.counts.find(account.serial);
    CallerStatus& caller = list.callers.emplace_back(
        CallerStatus{.name = name,
                     .host = account.host,
                     .releases = {account.release},
                     .connections = account.meters.size(),
                     .recent = before == mark.counts.end() ? total : total - before->second,
                     .last_error = account.last_error,
                     .last_error_age = now - account.last_error_at});
    for (const CallerMeter* meter : account.meters) {
      if (caller.releases.size() < kMaxReleasesListed) caller.releases.insert(meter->release_);
    }
    caller.releases.erase("");
  }
  lock.unlock();
  std::ranges::sort(list.callers, std::greater(), [](const CallerStatus& caller) {
    const CallerCounts& counts = caller.recent;
    return std::tuple(counts.refusals + counts.failed_lookups, counts.ids, counts.lookups);
  });
  list.left_out = list.callers.size() - std::min(list.callers.size(), kMaxListed);
  list.callers.resize(list.callers.size() - list.left_out);
  return list;
}

}  // namespace sheaf
