// The files of format1.tar.xz, which the first release wrote, must open to these facts.
#include <gmock/gmock.h>

#include <filesystem>

#include "base/file.h"
#include "base/text.h"
#include "protocol/catalog.h"
#include "store/store.h"

namespace sheaf {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The one place that names how a catalog of format 1 is read.
Catalog ReadFormat1(std::string_view stored) {
  Result<Catalog> catalog = ReadCatalog(AsBytes(stored));
  SHEAF_CHECK(catalog.ok());
  return *std::move(catalog);
}

Catalog CatalogInEtcd() { return ReadFormat1(*ReadFile(SHEAF_FORMAT1 "/etcd-catalog")); }

// Opening may change a folder, so this is a copy.
struct NodeFolder {
  explicit NodeFolder(const std::string& node) {
    std::filesystem::copy(Cat(SHEAF_FORMAT1 "/cluster/data/", node), dir.path());
    env = *OpenDiskEnv(dir.path());
  }

  TempDir dir;
  std::unique_ptr<Env> env;
};

std::vector<std::string> DescribeVersions(const Catalog& catalog) {
  std::vector<std::string> lines;
  for (const VersionRecord& version : catalog.versions) {
    const Manifest& manifest = version.manifest;
    lines.push_back(Cat(manifest.number, " ", manifest.identity.ToString(), " '", manifest.label,
                        "' rows of ", version.content));
    for (size_t i = 0; i < manifest.tables.size(); ++i) {
      const TableEntry& table = manifest.tables[i];
      const Placement placement(manifest.plan, table);
      lines.push_back(Cat(table.name, " ", table.rows, "x", table.shape.dim, " ",
                          ElementTypeName(table.shape.type), ", ", placement.copies(), "x", placement.width(),
                          " shards from ", placement.FirstShard(0), ", sum ",
                          version.tables[i].digest.checksum, ", changed in ", version.tables[i].changed_in));
    }
  }
  return lines;
}

std::vector<std::string> DescribeKeys(const Catalog& catalog) {
  std::vector<std::string> lines;
  lines.reserve(catalog.used_keys.size());
  for (const UsedKey& key : catalog.used_keys)
    lines.push_back(Cat(key.key_hash, " ", key.number, " ", key.fingerprint));
  return lines;
}

void ExpectTheStoredHistory(const Catalog& catalog) {
  EXPECT_EQ(catalog.stamp.cluster.ToString(), "ab52c32cbee543990800efd8ebd36570");
  EXPECT_EQ(catalog.next_number, 7);
  EXPECT_EQ(catalog.replica_count, 3);
  EXPECT_EQ(catalog.members.size(), 18);
  EXPECT_THAT(catalog.replicas.at(5), ElementsAre("shard-5-0", "shard-5-1", "shard-5-2"));
  EXPECT_THAT(catalog.discarded.runs, ElementsAre(testing::Pair(2, 2), testing::Pair(4, 4)));
  EXPECT_THAT(DescribeVersions(catalog),
              ElementsAre("1 f87ebaf3739e3e8e0000000000000001 'überall' rows of 1",
                          "item 24x260 int8, 2x3 shards from 0, sum 16732335043978220119, changed in 1",
                          "old 10x1 uint8, 2x3 shards from 0, sum 6420311713701870233, changed in 1",
                          "tag 245x7 float16, 2x3 shards from 0, sum 9697336273156098520, changed in 1",
                          "user 992x2 float32, 1x6 shards from 0, sum 1726956537576165121, changed in 1",
                          "3 e64b5cedb55990610000000000000003 '' rows of 2",
                          "item 24x260 int8, 1x3 shards from 3, sum 16732335043978220119, changed in 1",
                          "tag 246x7 float16, 3x1 shards from 0, sum 11215369162868128172, changed in 2",
                          "user 1002x2 float32, 1x3 shards from 3, sum 16324199582996695970, changed in 2",
                          "5 f079197b94f4b66a0000000000000005 '' rows of 5",
                          "item 22x260 int8, 1x3 shards from 3, sum 14907051854489363061, changed in 4",
                          "tag 245x7 float16, 3x1 shards from 0, sum 11295292577316345960, changed in 4",
                          "user 1015x2 float32, 1x3 shards from 3, sum 13606698514636147570, changed in 5",
                          "6 a04a3dc35f1944250000000000000006 '' rows of 4",
                          "item 22x260 int8, 1x3 shards from 3, sum 14907051854489363061, changed in 4",
                          "tag 245x7 float16, 3x1 shards from 0, sum 11295292577316345960, changed in 4",
                          "user 1004x2 float32, 1x3 shards from 3, sum 16112287910289435505, changed in 6"));
  EXPECT_THAT(DescribeKeys(catalog),
              ElementsAre("3967406410050873939 1 4178386257", "3483606952641759290 2 2075658256",
                          "14507228134289988565 3 3415186995", "10897930536392448591 4 2931286815",
                          "12440141227260230057 5 3374027238", "7357602823808769478 6 3422432082"));
}

TEST(Format1, TheCatalogInEtcdHasItsVersionsAndKeys) { ExpectTheStoredHistory(CatalogInEtcd()); }

TEST(Format1, TheCatalogOnANodeHasThemToo) {
  ExpectTheStoredHistory(ReadFormat1(*ReadCheckedFile(*NodeFolder("shard-2-1").env, "catalog")));
}

// Nodes had not stored it.
TEST(Format1, TheCatalogInEtcdHasItsOpenDraft) {
  const Catalog catalog = CatalogInEtcd();
  EXPECT_EQ(catalog.next_serial, 8);
  ASSERT_EQ(catalog.drafts.size(), 1);
  const DraftRecord& draft = catalog.drafts[0];
  EXPECT_EQ(draft.key, "open");
  EXPECT_EQ(SerialOf(draft.id), 7);
  EXPECT_EQ(draft.state, DraftState::kWriting);
  EXPECT_EQ(draft.began_at, 6);
  EXPECT_EQ(draft.part_count, 2);
  EXPECT_EQ(draft.parts.at(0).upserts, 20);
  EXPECT_EQ(draft.FindTable("user")->change, ChangeKind::kPatch);
}

// The store computes its digests from the rows as it loads them, and the catalog's are from the old release.
TEST(Format1, EveryNodeLoadsTheRowsThatTheCatalogRecords) {
  const Catalog catalog = CatalogInEtcd();
  for (uint32_t shard = 0; shard < catalog.replicas.size(); ++shard) {
    for (const std::string& node : catalog.replicas[shard]) {
      SCOPED_TRACE(node);
      const NodeFolder folder(node);
      Damage damage;
      const auto store = ShardStore::Open(*folder.env, {}, &damage);
      ASSERT_EQ(store.status().ToString(), "ok");
      EXPECT_THAT(damage.findings, IsEmpty());
      for (const VersionRecord& version : catalog.versions) {
        const CopyHandle copy = (*store)->Find({version.manifest.identity, shard});
        ASSERT_NE(copy, nullptr);
        std::vector<Digest> digests;
        for (const CopyTable& table : copy->tables()) digests.push_back(table.digest);
        EXPECT_EQ(ShardChecksum(digests), version.shard_checksums.at(shard));
      }
    }
  }
}

}  // namespace
}  // namespace sheaf
