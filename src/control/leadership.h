// The threads that wait on etcd for a controller, so that its event loop never does.
#pragma once

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "base/lease_clock.h"
#include "control/catalog_store.h"

namespace sheaf {

// Campaigns, and while elected renews the lease and saves catalogs. After any doubt it resigns and campaigns
// again.
class Leadership {
 public:
  // Called from this object's threads, one at a time: `elected`, any number of `saved`, then `deposed`.
  struct Events {
    std::function<void(const EtcdRecord& found)> elected;
    std::function<void()> saved;
    std::function<void()> deposed;
  };

  // `kv` must outlive this.
  Leadership(KvStore& kv, std::string controller, std::string cluster_name, Events events,
             std::function<Duration()> time_suspended = TimeSuspended);
  ~Leadership();

  // Between `elected` and the return of `deposed`, one write at a time. It ends in `saved` or `deposed`.
  void Save(EtcdRecord record);

  // Resigns, if it leads, and lets the others campaign first.
  void MakeWay(const std::string& why);

  // Why the last campaign failed; ok while leading. kConflict means that another controller leads.
  Status standing() const;
  // The lease in etcd does not end before this.
  Time lease_end() const { return std::min<Time>(renewed_until_, confirmed_until_) - time_suspended_(); }

 private:
  void Run();
  void Lead(CatalogStore& store);
  void Renew(const std::stop_token& stop, const CatalogStore& store);
  void Confirm(const std::stop_token& stop, const CatalogStore& store);
  void WatchForRestore(const std::stop_token& stop, const CatalogStore& store);
  bool AwaitNextRound(const std::stop_token& stop);
  void SaveUntilDeposed(CatalogStore& store);
  void SetStanding(const Status& standing);

  KvStore& kv_;
  const std::string controller_;
  const std::string cluster_name_;
  const Events events_;
  const std::function<Duration()> time_suspended_;
  std::atomic<Time> renewed_until_{};          // both are by LeaseNow()
  std::atomic<Time> confirmed_until_{};        // by a quorum of etcd
  std::atomic<int64_t> catalog_revision_ = 0;  // the store's

  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  bool stopping_ = false;              // guarded by mutex_
  bool making_way_ = false;            // guarded by mutex_
  Status standing_;                    // guarded by mutex_
  std::optional<EtcdRecord> unsaved_;  // guarded by mutex_

  std::thread thread_;
};

}  // namespace sheaf
