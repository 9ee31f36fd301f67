#include "shard/restored_folder.h"

#include <gmock/gmock.h>

#include "protocol/restored_catalog.h"
#include "shard/catalog_files.h"
#include "shard/folder_mark.h"
#include "shard/test_catalog.h"
#include "shard/witness.h"
#include "store/list_file.h"
#include "store/memory_env.h"

namespace sheaf {
namespace {

using ::testing::ElementsAre;

constexpr Uid kChild{7, 7};
constexpr Uid kGrandchild{8, 8};

// The snapshot has version 1, and the log and the witness record have version 2.
class RestoredFolder : public ::testing::Test {
 protected:
  RestoredFolder() {
    Publish();
    SHEAF_CHECK(WriteCatalogSnapshot(env_, control_.catalog).ok());
    const Bytes base = Encode(CommonPart(control_.catalog));
    Publish();
    const Catalog& newest = control_.catalog;
    const CatalogLog log{
        {WholePatch(base, Encode(CommonPart(newest)))}, KnownChecksums(newest), newest.stamp};
    SHEAF_CHECK(WriteCatalogLog(env_, Encode(log).span()).ok());
    Witness::Record record{.state = {.disk = kDisk}, .catalog = Encode(newest)};
    record.state.stored = newest.stamp;
    SHEAF_CHECK(WriteCheckedFile(env_, Witness::kFileName, AsText(Encode(record))).ok());
    SHEAF_CHECK(MarkFolder(env_, parent()).ok());
  }

  void Publish() {
    control_.Open(ChangeKind::kReplace, CountingRows(10, 100));
    control_.Seal();
    control_.Publish();
    ++control_.catalog.stamp.revision.sequence;
  }

  Uid parent() const { return control_.catalog.stamp.cluster; }

  void ExpectStamped(Env& env) const {
    const Witness::Record record = *Witness::ReadRecord(env);
    EXPECT_EQ(record.state.disk, kDisk);
    for (const Catalog& catalog : {*ReadStoredCatalog(env), *ReadCatalog(record.catalog.span())}) {
      EXPECT_EQ(catalog.stamp, record.state.stored);
      EXPECT_EQ(catalog.stamp.cluster, kChild);
      EXPECT_EQ(catalog.stamp.published, 2U);
      EXPECT_THAT(catalog.ancestors, ElementsAre(parent()));
      EXPECT_TRUE(catalog.just_restored && catalog.level >= kLowestLevel);
    }
    EXPECT_EQ(*ReadFolderMark(env), kChild);
  }

  static constexpr Uid kDisk{5, 5};
  MemoryEnv env_;
  TestCatalog control_{{NodeInfo{.name = "a", .address = "a:1"}}};
};

TEST_F(RestoredFolder, ASpareCatalogStaysOnlyIfItAloneNamesAVersionOnTheDisk) {
  const auto stays_beside = [&](const Uid& version) {
    MemoryEnv env;
    env.CopyFrom(env_);
    const SpeltList list{{{.key = {version, 0}}}};
    SHEAF_CHECK(WriteCheckedFile(env, kCopyListFileName, AsText(Encode(list))).ok());
    SHEAF_CHECK(WriteSpareCatalog(env, control_.catalog).ok() && StampFolder(env, kChild).ok());
    const Result<Catalog> spare = ReadSpareCatalog(env);
    EXPECT_TRUE(!spare.ok() || spare->stamp.cluster == kChild);
    return spare.ok();
  };
  const Uid second = control_.catalog.Current()->manifest.identity;
  EXPECT_FALSE(stays_beside(second));
  Publish();
  EXPECT_FALSE(stays_beside(second));
  const Uid third = control_.catalog.Current()->manifest.identity;
  EXPECT_TRUE(stays_beside(third));
  Publish();
  EXPECT_TRUE(stays_beside(third));
}

TEST_F(RestoredFolder, AStampCanBeRepeatedAfterAPowerCutAtAnyStep) {
  bool finished = false;
  for (uint64_t steps = 0; !finished; ++steps) {
    for (uint64_t seed = 0; seed < 8; ++seed) {
      SCOPED_TRACE(Cat(steps, " steps, seed ", seed));
      MemoryEnv env;
      env.CopyFrom(env_);
      env.FailAfter(steps);
      finished = StampFolder(env, kChild).ok();
      env.Crash(seed);
      ASSERT_EQ(ReadStoredCatalog(env)->stamp.published, 2U);
      if (finished || ReadStoredCatalog(env)->stamp.cluster == kChild) ExpectStamped(env);
      ASSERT_TRUE(StampFolder(env, kChild).ok());
      ExpectStamped(env);
    }
  }
}

TEST_F(RestoredFolder, AnIdThatTheFolderHasRunUnderIsRefused) {
  EXPECT_EQ(StampFolder(env_, parent()).status().code(), Code::kConflict);
  ASSERT_TRUE(StampFolder(env_, kChild).ok());
  Catalog saved = *ReadStoredCatalog(env_);
  saved.just_restored = false;
  ASSERT_TRUE(WriteCatalogSnapshot(env_, saved).ok());
  for (const Uid& used : {parent(), kChild})
    EXPECT_EQ(StampFolder(env_, used).status().code(), Code::kConflict);
  ASSERT_TRUE(StampFolder(env_, kGrandchild).ok());
  EXPECT_THAT(ReadStoredCatalog(env_)->ancestors, ElementsAre(parent(), kChild));
}

TEST_F(RestoredFolder, DamagedRecordsDoNotKeepItsRowsOutOfTheRestore) {
  for (const char* file : {kCatalogSnapshotFile, Witness::kFileName}) env_.Corrupt(file, 40);
  EXPECT_FALSE(StampFolder(env_, kChild)->has_value());
  EXPECT_EQ(*ReadFolderMark(env_), kChild);
}

TEST_F(RestoredFolder, NothingIsChangedIfARecordCannotBeRead) {
  env_.FailReadsOf(Witness::kFileName, true);
  EXPECT_EQ(StampFolder(env_, kChild).status().code(), Code::kIoError);
  EXPECT_EQ(ReadStoredCatalog(env_)->stamp.cluster, parent());
  EXPECT_EQ(*ReadFolderMark(env_), parent());
}

TEST_F(RestoredFolder, AnEmptyFolderIsRefused) {
  env_.Wipe();
  EXPECT_EQ(StampFolder(env_, kChild).status().code(), Code::kNotFound);
  EXPECT_TRUE(env_.List()->empty());
}

TEST_F(RestoredFolder, ItNeedsAStampOnlyIfItHasDataAndHasNotRunAsThatCluster) {
  env_.Wipe();
  EXPECT_FALSE(*NeedsStamp(env_, kChild));
  ASSERT_TRUE(WriteCatalogSnapshot(env_, control_.catalog).ok());
  EXPECT_TRUE(*NeedsStamp(env_, kChild));
  Catalog catalog = StampFolder(env_, kChild)->value_or(Catalog());
  catalog.just_restored = false;
  ASSERT_TRUE(WriteCatalogSnapshot(env_, catalog).ok());
  EXPECT_FALSE(*NeedsStamp(env_, kChild));
  env_.FailReadsOf(kCatalogSnapshotFile, true);
  EXPECT_FALSE(*NeedsStamp(env_, kChild)) << "a failing disk must not keep its node from starting";
  EXPECT_TRUE(*NeedsStamp(env_, {99, 99}));
}

TEST_F(RestoredFolder, ManyRestoresKeepTheOriginAndTheParent) {
  Catalog catalog = control_.catalog;
  for (uint64_t restore = 1; restore <= 300; ++restore) {
    catalog.just_restored = false;  // A leader has saved it.
    ASSERT_TRUE(Refound(catalog, {99, restore}).ok());
  }
  EXPECT_EQ(catalog.cluster().origin(), parent());
  EXPECT_TRUE(catalog.cluster().DescendsFrom({99, 299}));
  EXPECT_LT(Encode(catalog.cluster()).size(), 1024U);
}

}  // namespace
}  // namespace sheaf
