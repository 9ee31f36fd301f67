#include "control/catalog_store.h"

#include "control/test_cluster.h"

namespace sheaf {
namespace {

// A cluster that has published nothing, with this many spares.
EtcdRecord WithSpares(uint32_t spares, char letter) {
  Catalog catalog{.shard_count = 1, .replica_count = 1, .replicas = {{""}}};
  for (uint32_t i = 0; i < spares; ++i) catalog.members[Cat(std::string(200, letter), i)].node.machine = "m";
  return {1, std::make_shared<const Catalog>(std::move(catalog))};
}

std::string TextOf(const EtcdRecord& record) { return std::string(AsText(Encode(*record.catalog))); }

size_t KeysAfterSaving(const EtcdRecord& record) {
  FakeKvStore etcd;
  EXPECT_TRUE(CatalogStore::Campaign(etcd, "leader")->Save(record).ok());
  return etcd.List("/sheaf/catalog")->entries.size();
}

TEST(CatalogStore, ALeaderThatStopsAtAnyStepOfALargeSaveLeavesOneWholeCatalog) {
  const EtcdRecord before = WithSpares(2000, 'a');
  const EtcdRecord after = WithSpares(7000, 'b');
  ASSERT_GT(TextOf(after).size(), kMaxTransactionBytes);
  const size_t keys = KeysAfterSaving(before);
  std::set<bool> outcomes;
  for (size_t step = 0;; ++step) {
    FakeKvStore etcd;
    CatalogStore first = *CatalogStore::Campaign(etcd, "first");
    ASSERT_TRUE(first.Save(before).ok());
    etcd.InjectCommitFault(FakeKvStore::CommitFault::kDelay, step);
    if (first.Save(after).ok()) break;
    first.Resign();

    CatalogStore second = *CatalogStore::Campaign(etcd, "second");
    etcd.DeliverDelayed();
    const std::string found = TextOf(second.found());
    ASSERT_TRUE(found == TextOf(before) || found == TextOf(after));
    outcomes.insert(found == TextOf(after));
    ASSERT_TRUE(second.Save(before).ok());
    EXPECT_TRUE(TextOf({1, *CatalogStore::Peek(etcd)}) == TextOf(before));
    EXPECT_EQ(etcd.List("/sheaf/catalog")->entries.size(), keys);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

// Revisions start again in an erased etcd, so the two leaders' can be the same.
TEST(CatalogStore, ALeaderOfAnErasedEtcdCannotWriteToItsSuccessor) {
  FakeKvStore etcd;
  etcd.Restore({});
  CatalogStore first = *CatalogStore::Campaign(etcd, "first");
  ASSERT_TRUE(first.Save(WithSpares(50, 'a')).ok());
  etcd.Restore({});
  CatalogStore second = *CatalogStore::Campaign(etcd, "second");
  ASSERT_TRUE(second.Save(WithSpares(50, 'b')).ok());
  EXPECT_EQ(first.Save(WithSpares(51, 'a')).code(), Code::kConflict);
  EXPECT_TRUE(CatalogStore::Peek(etcd).ok());
}

TEST(CatalogStore, AMissingRecordIsDamageAndNotAnEmptyEtcd) {
  FakeKvStore etcd;
  ASSERT_TRUE(CatalogStore::Campaign(etcd, "leader")->Save(WithSpares(50, 'a')).ok());
  etcd.Commit({.deletes = {etcd.List("/sheaf/catalog/")->entries.front().key}});
  EXPECT_THAT(CatalogStore::Peek(etcd), FailsWith(Code::kCorrupt, "is missing"));
}

TEST(CatalogStore, ALeaderThenGoesOnAsIfEtcdWereErased) {
  FakeKvStore etcd;
  CatalogStore first = *CatalogStore::Campaign(etcd, "first");
  ASSERT_TRUE(first.Save(WithSpares(50, 'a')).ok());
  first.Resign();
  etcd.Commit({.deletes = {etcd.List("/sheaf/catalog/")->entries.front().key}});
  Result<CatalogStore> second = CatalogStore::Campaign(etcd, "second");
  ASSERT_TRUE(second.ok());
  EXPECT_EQ(second->found().catalog, nullptr);
  ASSERT_TRUE(second->Save(WithSpares(50, 'a')).ok());
  EXPECT_TRUE(TextOf({1, *CatalogStore::Peek(etcd)}) == TextOf(WithSpares(50, 'a')));
}

TEST(CatalogStore, ACatalogThatFormat2StoredAsOneValueIsReadAndReplaced) {
  TestCluster cluster;
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("one")), IsVersion(1));
  Catalog old = cluster.Saved();
  old.format = 2;
  cluster.etcd.Restore({.revision = 1, .entries = {{"/sheaf/catalog", std::string(AsText(Encode(old))), 1}}});
  EXPECT_EQ(cluster.Saved().stamp, old.stamp);
  cluster.Elect();
  ASSERT_THAT(cluster.Publish(TestCluster::Replace("two")), IsVersion(2));
  EXPECT_EQ(*ReadCatalogFormat(AsBytes((*cluster.etcd.Get("/sheaf/catalog"))->value)), kCatalogFormat);
}

TEST(CatalogStore, AMirrorsLeaderKeyAndNotesHaveNoLeaseAndAreIgnored) {
  FakeKvStore etcd;
  ASSERT_TRUE(CatalogStore::Campaign(etcd, "gone")->Save(WithSpares(1, 'a')).ok());
  ASSERT_TRUE(ControllerRoll(etcd).Exchange({.name = "gone"}).ok());
  KvRange mirror = etcd.Backup();
  for (KvEntry& entry : mirror.entries) entry.lease = kNoLease;
  etcd.Restore(mirror);

  CatalogStore first = *CatalogStore::Stand(etcd, "");
  CatalogStore second = *CatalogStore::Stand(etcd, "");
  ASSERT_TRUE(first.Win("first", "").ok());
  EXPECT_EQ(second.Win("second", "").code(), Code::kConflict);
  EXPECT_EQ(TextOf(first.found()), TextOf(WithSpares(1, 'a')));
  EXPECT_EQ(ControllerRoll(etcd).Exchange({.name = "first"})->size(), 1U);
}

}  // namespace
}  // namespace sheaf
