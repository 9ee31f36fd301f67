#include "shard/catalog_files.h"

#include <gtest/gtest.h>

#include "shard/test_catalog.h"
#include "store/memory_env.h"

namespace sheaf {
namespace {

// The snapshot has version 1 and a draft with a finished part. The log leads to version 2.
class CatalogFilesTest : public ::testing::Test {
 protected:
  CatalogFilesTest() {
    Publish();
    control_.Open(ChangeKind::kPatch, CountingRows(1, 1));
    control_.catalog.drafts[0].parts[0].upserts = 1;
    snapshot_ = control_.catalog;
    Publish();
  }

  void Publish() {
    control_.Open(ChangeKind::kReplace, CountingRows(10, 100));
    control_.Seal();
    control_.Publish();
    ++control_.catalog.stamp.revision.sequence;
  }

  void WriteBoth(int more_bytes, const CatalogStamp& stamp) {
    const Bytes snapshot = InOtherRelease(Encode(snapshot_), more_bytes);
    ASSERT_TRUE(WriteCheckedFile(env_, kCatalogSnapshotFile, AsText(snapshot)).ok());
    const BytePatch patch = WholePatch(InOtherRelease(Encode(CommonPart(snapshot_)), more_bytes),
                                       InOtherRelease(Encode(CommonPart(control_.catalog)), more_bytes));
    const CatalogLog log{{patch}, KnownChecksums(control_.catalog), stamp};
    ASSERT_TRUE(WriteCatalogLog(env_, Encode(log).span()).ok());
  }

  Result<Catalog> ReadWithSnapshot(const Catalog& other) {
    SHEAF_TRY(WriteCheckedFile(env_, kCatalogSnapshotFile, AsText(Encode(other))));
    return ReadStoredCatalog(env_);
  }

  MemoryEnv env_;
  TestCatalog control_{{NodeInfo{.name = "a", .address = "a:1"}}};
  Catalog snapshot_;
};

TEST_F(CatalogFilesTest, AppliesTheLogOfAReleaseWithFewerOrMoreFields) {
  int whole_fields = -8;
  while (!ReadCatalog(InOtherRelease(Encode(snapshot_), whole_fields).span()).ok()) --whole_fields;
  for (const int more_bytes : {whole_fields, 0, 8}) {
    WriteBoth(more_bytes, {});
    const Result<Catalog> found = ReadStoredCatalog(env_);
    ASSERT_TRUE(found.ok()) << more_bytes;
    EXPECT_TRUE(AsText(Encode(*found)) == AsText(Encode(control_.catalog))) << more_bytes;
  }
}

TEST_F(CatalogFilesTest, IgnoresTheLogThatACrashLeftBesideALaterSnapshot) {
  for (const CatalogStamp& stamp : {CatalogStamp(), control_.catalog.stamp}) {
    WriteBoth(0, stamp);
    Catalog later = control_.catalog;
    for (int step = 0; step < 2; ++step, ++later.stamp.revision.sequence) {
      const Result<Catalog> found = ReadWithSnapshot(later);
      ASSERT_TRUE(found.ok());
      EXPECT_EQ(found->stamp, later.stamp);
    }
  }
}

TEST_F(CatalogFilesTest, ALogThatIsAheadOfTheSnapshotAndDoesNotFitItIsDamage) {
  WriteBoth(0, control_.catalog.stamp);
  snapshot_.drafts.clear();
  EXPECT_EQ(ReadWithSnapshot(snapshot_).status().code(), Code::kCorrupt);
}

}  // namespace
}  // namespace sheaf
