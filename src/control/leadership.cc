#include "control/leadership.h"

#include <utility>

#include "base/log.h"
#include "base/thread.h"

namespace sheaf {
namespace {

constexpr Duration kCampaignInterval = 200ms;
constexpr Duration kOthersHeadStart = 2s;
constexpr Duration kRenewInterval = 400ms;

}  // namespace

Leadership::Leadership(KvStore& kv, std::string controller, std::string cluster_name, Events events,
                       std::function<Duration()> time_suspended)
    : kv_(kv),
      controller_(std::move(controller)),
      cluster_name_(std::move(cluster_name)),
      events_(std::move(events)),
      time_suspended_(std::move(time_suspended)),
      standing_(Code::kUnavailable, "etcd has not answered yet"),
      thread_([this] { Run(); }) {}

Leadership::~Leadership() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_all();
  thread_.join();
}

void Leadership::Save(EtcdRecord record) {
  const std::lock_guard lock(mutex_);
  unsaved_ = std::move(record);
  changed_.notify_all();
}

void Leadership::MakeWay(const std::string& why) {
  {
    const std::lock_guard lock(mutex_);
    if (!standing_.ok()) return;
    making_way_ = true;
  }
  SetStanding(Error(Code::kNotLeader, "it makes way for another controller, since ", why));
}

Status Leadership::standing() const {
  const std::lock_guard lock(mutex_);
  return standing_;
}

void Leadership::SetStanding(const Status& standing) {
  const std::lock_guard lock(mutex_);
  if (!standing.ok() && standing.code() != standing_.code()) LogInfo("not leading: ", standing.message());
  standing_ = standing;
  changed_.notify_all();
}

void Leadership::Run() {
  NameThread("election");
  while (true) {
    const Time began = LeaseNow();
    Result<CatalogStore> store = CatalogStore::Stand(kv_, cluster_name_);
    if (store.ok()) renewed_until_ = confirmed_until_ = began + kLeaderLease;
    store.ok() ? Lead(*store) : SetStanding(store.status());
    std::unique_lock lock(mutex_);
    unsaved_.reset();
    const Duration pause = std::exchange(making_way_, false) ? kOthersHeadStart : kCampaignInterval;
    if (changed_.wait_for(lock, pause, [&] { return stopping_; })) return;
  }
}

void Leadership::Lead(CatalogStore& store) {
  // On a slow etcd, the election or a save can take longer than the lease, so renewals wait for neither.
  std::jthread renewer([&](const std::stop_token& stop) { Renew(stop, store); });
  const Status won = store.Win(controller_, cluster_name_);
  if (won.ok()) {
    SetStanding(won);
    catalog_revision_ = store.catalog_revision();
    std::jthread confirmer([&](const std::stop_token& stop) { Confirm(stop, store); });
    std::jthread watcher([&](const std::stop_token& stop) { WatchForRestore(stop, store); });
    events_.elected(store.found());
    SaveUntilDeposed(store);
    events_.deposed();
    renewer.request_stop();
    confirmer.request_stop();
    watcher.request_stop();
    store.Resign();
  } else {
    renewer = {};
    SetStanding(won);
  }
}

bool Leadership::AwaitNextRound(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, stop, kRenewInterval, [] { return false; });
  return !stop.stop_requested();
}

void Leadership::Renew(const std::stop_token& stop, const CatalogStore& store) {
  NameThread("lease");
  Time renewed = LeaseNow();
  while (AwaitNextRound(stop)) {
    const Time sent = LeaseNow();
    const Status status = store.Renew();
    if (status.ok()) {
      // Otherwise a replaced leader of etcd may have answered, and a later read would not show that.
      if (sent < confirmed_until_.load()) renewed_until_ = sent + kLeaderLease;
      renewed = LeaseNow();
    } else if (!stop.stop_requested() &&
               (status.code() == Code::kNotLeader || LeaseNow() - renewed > kLeaderLease)) {
      SetStanding(status);
    }
  }
}

// A new leader of etcd gives each lease its full time again, and none is elected while a quorum follows the
// old.
void Leadership::Confirm(const std::stop_token& stop, const CatalogStore& store) {
  NameThread("etcd-quorum");
  Duration suspended = time_suspended_();
  do {
    const Time sent = LeaseNow();
    const Status status = store.Confirm();
    // If etcd slept too, the lease is intact, and yet the cluster may have gone on with another etcd.
    const Duration before = std::exchange(suspended, time_suspended_());
    if (suspended - before > kLeaderLease)
      return SetStanding({Code::kNotLeader, "its machine was suspended"});
    if (status.ok()) {
      confirmed_until_ = sent + kLeaderLease;
    } else if (!stop.stop_requested() && (status.code() == Code::kNotLeader ||
                                          LeaseNow() > confirmed_until_.load() + kDeposedLeaderLingers)) {
      return SetStanding(status);
    }
  } while (AwaitNextRound(stop));
}

// A write would show it too late: by then, restored nodes have been sent the catalog that the leader
// remembers.
void Leadership::WatchForRestore(const std::stop_token& stop, const CatalogStore& store) {
  NameThread("etcd-watch");
  while (AwaitNextRound(stop)) {
    if (store.HasGoneBack(catalog_revision_)) return SetStanding({Code::kNotLeader, "etcd was restored"});
  }
}

void Leadership::SaveUntilDeposed(CatalogStore& store) {
  while (true) {
    EtcdRecord record;
    {
      std::unique_lock lock(mutex_);
      changed_.wait(lock, [&] { return stopping_ || !standing_.ok() || unsaved_; });
      if (stopping_ || !standing_.ok()) return;
      record = *std::exchange(unsaved_, std::nullopt);
    }
    if (const Status saved = store.Save(record); !saved.ok()) return SetStanding(saved);
    catalog_revision_ = store.catalog_revision();
    events_.saved();
    store.Compact();
  }
}

}  // namespace sheaf
