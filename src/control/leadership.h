// The threads that wait on etcd for a controller, so that its event loop never does.
#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "control/catalog_store.h"

namespace sheaf {

// Campaigns, and while elected renews the lease and saves catalogs. After any doubt it resigns and campaigns
// again.
class Leadership {
 public:
  // Called from this object's threads, one at a time: `elected`, any number of `saved`, then `deposed`.
  struct Events {
    std::function<void(const std::optional<Catalog>& found)> elected;
    std::function<void()> saved;
    std::function<void()> deposed;
  };

  // `kv` must outlive this.
  Leadership(KvStore& kv, std::string controller, Events events);
  ~Leadership();

  // Between `elected` and the return of `deposed`, one catalog at a time. It ends in `saved` or `deposed`.
  void Save(std::shared_ptr<const Catalog> catalog);

  // Why the last campaign failed; ok while leading. kConflict means that another controller leads.
  Status standing() const;

 private:
  void Run();
  void Lead(CatalogStore& store);
  void RenewUntilDeposed(const CatalogStore& store);
  void SaveUntilDeposed(CatalogStore& store);
  void SetStanding(const Status& standing);

  KvStore& kv_;
  const std::string controller_;
  const Events events_;

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  bool stopping_ = false;                   // guarded by mutex_
  Status standing_;                         // guarded by mutex_
  std::shared_ptr<const Catalog> unsaved_;  // guarded by mutex_

  std::thread thread_;
};

}  // namespace sheaf
