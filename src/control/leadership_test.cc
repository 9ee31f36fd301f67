#include "control/leadership.h"

#include <gtest/gtest.h>

#include <future>

#include "etcd/fake_kv_store.h"

namespace sheaf {
namespace {

// No write ends until a lease has been renewed.
class SlowKvStore : public FakeKvStore {
 public:
  KvCommit Commit(const KvTransaction& transaction) override {
    was_renewed_in_time = renewed_.get_future().wait_for(60s) == std::future_status::ready;
    return FakeKvStore::Commit(transaction);
  }

  Result<bool> RenewLease(LeaseId lease) override {
    std::call_once(once_, [this] { renewed_.set_value(); });
    return FakeKvStore::RenewLease(lease);
  }

  bool was_renewed_in_time = false;

 private:
  std::once_flag once_;
  std::promise<void> renewed_;
};

TEST(Leadership, RenewsItsLeaseWhileTheElectionLasts) {
  SlowKvStore etcd;
  std::promise<void> elected;
  const Leadership leadership(etcd, "controller", "",
                              {[&](const EtcdRecord&) { elected.set_value(); }, [] {}, [] {}});
  elected.get_future().wait();
  EXPECT_TRUE(etcd.was_renewed_in_time);
}

}  // namespace
}  // namespace sheaf
