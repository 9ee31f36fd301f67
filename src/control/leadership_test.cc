#include "control/leadership.h"

#include <gtest/gtest.h>

#include <array>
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

// The first renewal is the last that succeeds. It ends once a later read has confirmed it.
class FadingKvStore : public FakeKvStore {
 public:
  Result<std::optional<KvEntry>> Get(const std::string& key) override {
    if (key == "/sheaf/leader") ++reads;
    return FakeKvStore::Get(key);
  }

  Result<bool> RenewLease(LeaseId /*lease*/) override {
    if (renewed_at) return false;
    renewed_at = LeaseNow();
    for (const int before = reads; reads < before + 3;) std::this_thread::sleep_for(10ms);
    return true;
  }

  std::optional<Time> renewed_at;
  std::atomic<int> reads = 0;
};

TEST(Leadership, ItsLeaseCountsFromBeforeTheLastGoodRenewal) {
  FadingKvStore etcd;
  std::promise<Time> lease_end;
  std::promise<const Leadership*> made;
  std::once_flag once;
  const auto deposed = [&] {
    std::call_once(once, [&] { lease_end.set_value(made.get_future().get()->lease_end()); });
  };
  const Time began = LeaseNow();
  const Leadership leadership(etcd, "controller", "", {[](const EtcdRecord&) {}, [] {}, deposed});
  made.set_value(&leadership);
  const Time counted_from = lease_end.get_future().get() - kLeaderLease;
  EXPECT_GT(counted_from, began + 300ms);
  EXPECT_LE(counted_from, etcd.renewed_at);
}

// As in a snapshot of etcd's disks, the lease outlasts a restore. As in an etcd leader whose disk hangs, it
// outlasts the quorum.
class LeaseKeepingKvStore : public FakeKvStore {
 public:
  Result<bool> RenewLease(LeaseId /*lease*/) override { return true; }
};

TEST(Leadership, RenewalsWithoutAQuorumKeepNobodyLeading) {
  LeaseKeepingKvStore etcd;
  std::promise<Time> lost;
  std::promise<void> deposed;
  const auto lose_quorum = [&](const EtcdRecord&) {
    etcd.SetAvailable(false);
    lost.set_value(Now());
  };
  const Leadership leadership(etcd, "controller", "", {lose_quorum, [] {}, [&] { deposed.set_value(); }});
  const Time lost_at = lost.get_future().get();
  EXPECT_EQ(deposed.get_future().wait_for(60s), std::future_status::ready);
  EXPECT_LE(leadership.lease_end(), lost_at + kLeaderLease);
}

TEST(Leadership, ASuspensionEndsTheTermThoughEtcdKeptTheLease) {
  LeaseKeepingKvStore etcd;
  std::promise<void> deposed;
  std::once_flag once;
  std::atomic<int> readings = 0;
  const Leadership leadership(
      etcd, "controller", "",
      {[](const EtcdRecord&) {}, [] {}, [&] { std::call_once(once, [&] { deposed.set_value(); }); }},
      [&] { return readings++ == 0 ? 0h : 1h; });
  EXPECT_EQ(deposed.get_future().wait_for(60s), std::future_status::ready);
}

// One term, in which the test says how etcd answers each renewal, and each read of the leader's key.
class ConfirmationTest : public testing::Test, private FakeKvStore {
 protected:
  // Where the lease stood when the leader was deposed.
  Time RunTerm() {
    std::promise<Time> lease_end;
    std::promise<const Leadership*> made;
    std::once_flag once;
    const auto elected = [&](const EtcdRecord&) {
      std::call_once(once, [&] {
        const std::lock_guard lock(term_mutex_);
        elected_at_ = Now();
        leads_ = true;
      });
    };
    const auto deposed = [&] {
      const std::lock_guard lock(term_mutex_);
      if (std::exchange(leads_, false)) lease_end.set_value(made.get_future().get()->lease_end());
    };
    std::future<Time> ended = lease_end.get_future();
    const Leadership leadership(*this, "controller", "", {elected, [] {}, deposed});
    made.set_value(&leadership);
    return ended.wait_for(60s) == std::future_status::ready ? ended.get() : kNever;
  }

  // Until so many more calls have begun, or the term is over.
  void AwaitMore(const std::atomic<int>& calls, int more) {
    for (const int enough = calls + more; calls < enough && Leads();) std::this_thread::sleep_for(10ms);
  }

  std::function<Result<bool>()> has_key_;
  std::function<bool()> renews_ = [] { return true; };
  std::atomic<int> reads_ = 0;
  std::atomic<int> renewals_ = 0;
  Time elected_at_;

 private:
  bool Leads() {
    const std::lock_guard lock(term_mutex_);
    return leads_;
  }

  Result<std::optional<KvEntry>> Get(const std::string& key) override {
    if (key == "/sheaf/leader" && Leads()) {
      ++reads_;
      SHEAF_ASSIGN(const bool has_key, has_key_());
      if (!has_key) return std::optional<KvEntry>();
    }
    return FakeKvStore::Get(key);
  }

  Result<bool> RenewLease(LeaseId /*lease*/) override {
    ++renewals_;
    return !Leads() || renews_();
  }

  std::mutex term_mutex_;
  bool leads_ = false;  // guarded by term_mutex_
};

TEST_F(ConfirmationTest, AQuorumWithoutTheLeadersKeyEndsTheTermThoughRenewalsSucceed) {
  has_key_ = [] { return false; };
  const Time lease_end = RunTerm();
  EXPECT_LE(lease_end, elected_at_ + kLeaderLease);
  EXPECT_LE(reads_, 1);
}

TEST_F(ConfirmationTest, ASlowReadConfirmsOnlyTheMomentAtWhichItWasSent) {
  Time read_at;
  has_key_ = [&] {
    if (reads_ > 1) return false;
    read_at = Now();
    AwaitMore(renewals_, 3);
    return true;
  };
  const Time lease_end = RunTerm();
  EXPECT_LE(lease_end, read_at + kLeaderLease);
}

TEST_F(ConfirmationTest, ARenewalThatWasSentWithoutAQuorumIsNotRedeemedByALaterRead) {
  // The first to arrive late may have been sent in time, but the second was not.
  std::atomic<int> late_renewals = 0;
  renews_ = [&] {
    if (Now() <= elected_at_ + kLeaderLease || ++late_renewals <= 2) return true;
    AwaitMore(reads_, 2);
    return false;
  };
  has_key_ = [&]() -> Result<bool> {
    if (late_renewals <= 2) return Error(Code::kUnavailable, "no quorum");
    return true;
  };
  const Time lease_end = RunTerm();
  EXPECT_LE(lease_end, elected_at_ + (2 * kLeaderLease));
}

// The leader's key outlasts a restore too, so only the catalog shows it.
class LeaderKeepingKvStore : public LeaseKeepingKvStore {
 public:
  Result<std::optional<KvEntry>> Get(const std::string& key) override {
    const LeaseId lease = lease_;
    if (key != "/sheaf/leader" || lease == kNoLease) return FakeKvStore::Get(key);
    return std::optional(KvEntry{key, "controller", 1, lease});
  }

  Result<LeaseId> GrantLease(std::chrono::seconds ttl) override {
    return lease_ = *FakeKvStore::GrantLease(ttl);
  }

  Status RevokeLease(LeaseId lease) override {
    lease_ = kNoLease;
    return FakeKvStore::RevokeLease(lease);
  }

 private:
  std::atomic<LeaseId> lease_ = kNoLease;
};

TEST(Leadership, AnIdleLeaderStepsDownOnceEtcdHasGoneBack) {
  LeaderKeepingKvStore etcd;
  const EtcdRecord record{
      1, std::make_shared<const Catalog>(Catalog{.shard_count = 1, .replica_count = 1, .replicas = {{""}}})};
  CatalogStore earlier = *CatalogStore::Campaign(etcd, "earlier");
  ASSERT_TRUE(earlier.Save(record).ok());
  earlier.Resign();
  const KvRange backup = etcd.Backup();

  std::array<std::promise<void>, 2> elected;
  size_t elections = 0;
  const auto count = [&](const EtcdRecord&) { elected.at(elections++).set_value(); };
  Leadership leadership(etcd, "controller", "", {count, [&] { etcd.Restore(backup); }, [] {}});
  elected[0].get_future().wait();
  leadership.Save(record);
  EXPECT_EQ(elected[1].get_future().wait_for(60s), std::future_status::ready);
}

}  // namespace
}  // namespace sheaf
