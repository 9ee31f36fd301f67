#include "store/list_file.h"

#include <gmock/gmock.h>

#include "store/test_util.h"

namespace sheaf::store_test {
namespace {

using enum TableAction;
using testing::IsEmpty;

auto Fields(const CopyRecord& record) {
  return std::tuple(record.key, record.number, record.tables, record.chains,
                    std::string(AsText(record.note)));
}

// Tables come, go, move and change, in a copy of some other record.
RecordHandle Vary(CopyRecord record, uint64_t number, Random& random) {
  record.key = Key(number);
  record.number = number;
  std::string note(AsText(record.note));
  note.resize(random.Below(4) == 0 ? random.Below(200) : note.size(), 'n');
  if (!note.empty()) note[random.Below(note.size())] = static_cast<char>(number);
  record.note = Bytes::Copy(AsBytes(note));
  for (uint64_t step = random.Below(5); step > 0; --step) {
    const size_t at = random.Below(record.tables.size() + 1);
    const auto position = static_cast<ptrdiff_t>(at);
    if (at == record.tables.size() || random.Below(4) == 0) {
      record.tables.insert(record.tables.begin() + position, {Cat("t", random.Next()), 8});
      record.chains.emplace(record.chains.begin() + position);
    } else if (random.Below(4) == 0) {
      record.tables.erase(record.tables.begin() + position);
      record.chains.erase(record.chains.begin() + position);
    } else if (random.Below(4) == 0) {
      std::swap(record.tables[at], record.tables.front());
      std::swap(record.chains[at], record.chains.front());
    } else {
      Chain& chain = record.chains[at];
      if (random.Below(3) == 0) chain = chain.First(random.Below(chain.size() + 1));
      chain.push_back({{.number = number}, random.Below(2) == 0 ? "0" : record.tables[at].name, step});
      record.tables[at].digest.rows += random.Below(2);
    }
  }
  return Freeze(std::move(record));
}

TEST(ListEdits, TurnAnyListIntoAnyOther) {
  Random random(1);
  Records written;
  Records read;
  for (uint64_t step = 0; step < 1000; ++step) {
    Records next = written;
    for (uint64_t change = random.Below(3); change > 0; --change) {
      const auto some = next.find(Key(random.Below(8)));
      const uint64_t number = random.Below(8);
      next[Key(number)] = Vary(some == next.end() ? CopyRecord() : *some->second, number, random);
    }
    if (random.Below(4) == 0) next.erase(Key(random.Below(8)));
    ChainPool chains;
    ASSERT_OK(ApplyEdits(*Decode<ListEdits>(Encode(EditsBetween(written, next))), read, chains));
    written = next;
    ASSERT_EQ(read.size(), written.size());
    for (const auto& [key, record] : written) ASSERT_EQ(Fields(*read.at(key)), Fields(*record)) << step;
  }
}

TEST(ListEdits, NameEachLayerOnceWhenACompactionChangesEveryRecord) {
  constexpr uint64_t kVersions = 40;
  const auto versions_on = [](uint64_t first_segment) {
    Records records;
    Chain chain = {Layer{{.number = first_segment}}};
    for (uint64_t number = 1; number <= kVersions; ++number) {
      chain.push_back({{.number = number}});
      records[Key(number)] = Freeze({Key(number), number, {{"t", 8}}, {chain}});
    }
    return records;
  };
  size_t layers = 0;
  for (const ListEdit& edit : EditsBetween(versions_on(100), versions_on(200)))
    layers += edit.tables.at(0).added.size();
  EXPECT_EQ(layers, kVersions + 1);
}

// Enough tables for a list with a base.
class LongListTest : public testing::Test {
 protected:
  static constexpr size_t kTables = 300;

  void SetUp() override { ASSERT_OK(node_.Publish(1, 0, Change(kTables, kReplace))); }

  Changes Change(size_t tables, TableAction action = kPatch) {
    Changes changes;
    for (size_t i = 0; i < tables; ++i) changes[Cat("table-", i)] = Fill(action, ++seed_, 1, 8);
    return changes;
  }
  Status Patch(size_t tables) {
    SHEAF_TRY(node_.Publish(newest_ + 1, newest_, Change(tables)));
    ++newest_;
    return {};
  }
  CheckedContent File() { return *ReadCheckedFileUpTo(node_.env, kCopyListFileName, ListHead::kFormat); }
  SegmentRef Base() { return Decode<ListHead>(AsBytes(File().content))->base.value_or(SegmentRef()); }

  Node node_;
  uint64_t newest_ = 1;
  uint64_t seed_ = 0;
};

TEST_F(LongListTest, ATinyDeltaWritesLittleEvenAfterARestart) {
  const SegmentRef base = Base();
  for (int delta = 0; delta < 4; ++delta) {
    ASSERT_OK(Patch(1));
    node_.Drop(newest_ - 1);
    EXPECT_THAT(node_.Restart().findings, IsEmpty());
  }
  EXPECT_EQ(Base(), base);
  EXPECT_LT(File().content.size(), base.file_bytes / 10);
  EXPECT_TRUE(node_.ServesAll());
}

TEST_F(LongListTest, EachLayerIsStoredAndLoadedOnce) {
  constexpr size_t kVersions = 20;
  while (newest_ < kVersions) ASSERT_OK(Patch(kTables));
  EXPECT_LT(File().content.size() + Base().file_bytes, kVersions * kTables * 100);
  const CopyList list = *ReadCopyList(node_.env);
  EXPECT_EQ(&list.copies[kVersions - 2]->chains[7][5], &list.copies[kVersions - 1]->chains[7][5]);
  EXPECT_EQ(node_.Segments().size(), kVersions + 1);
}

TEST_F(LongListTest, ACrashAtAnyStepLosesNoCopy) {
  std::set<uint64_t> bases;
  for (uint64_t steps = 0; steps < 60; ++steps) {
    node_.env.FailAfter(steps % 20);
    const uint64_t tried = newest_ + 1;
    const bool is_sealed = Patch(kTables).ok();
    ASSERT_THAT(node_.Crash(steps).findings, testing::Each(testing::Not(testing::HasSubstr("list"))))
        << steps;
    ASSERT_TRUE(node_.ServesAll()) << steps;
    node_.Drop(is_sealed ? tried - 1 : tried);
    bases.insert(Base().number);
  }
  EXPECT_GT(bases.size(), 3);
}

TEST_F(LongListTest, AFailureAtAnyStepLosesNoCopyInALaterCrash) {
  for (uint64_t steps = 0; steps < 60; ++steps) {
    node_.env.FailOnceAfter(steps % 20);
    const uint64_t tried = newest_ + 1;
    const bool is_sealed = Patch(kTables).ok();
    ASSERT_THAT(node_.Crash(steps).findings, testing::Each(testing::Not(testing::HasSubstr("list"))))
        << steps;
    ASSERT_TRUE(node_.ServesAll()) << steps;
    node_.Drop(is_sealed ? tried - 1 : tried);
  }
}

TEST_F(LongListTest, ADamagedBaseIsReplacedByASealOrAScrub) {
  node_.env.Corrupt(SegmentFileName(Base().number), 100);
  ASSERT_OK(Patch(1));
  EXPECT_THAT(node_.Restart().findings, IsEmpty());
  node_.env.Corrupt(SegmentFileName(Base().number), 100);
  EXPECT_THAT(node_.ScrubPass().findings, testing::SizeIs(1));
  ASSERT_OK(node_.Settle());
  EXPECT_THAT(node_.Restart().findings, IsEmpty());
  EXPECT_TRUE(node_.ServesAll());
}

TEST_F(LongListTest, ABaseThatCannotBeReadAtAStartKeepsEverythingUntilItCan) {
  const std::string base = SegmentFileName(Base().number);
  node_.env.FailReadsOf(base, true);
  node_.Restart();
  ASSERT_OK(node_.Settle());
  EXPECT_TRUE(node_.store->ListUnserved().unread);
  node_.env.FailReadsOf(base, false);
  node_.store->Reload({});
  node_.store->Reload(std::array{Key(1)});
  EXPECT_TRUE(node_.ServesAll());
}

TEST_F(LongListTest, RollbacksGoOnWithoutRoomForANewBase) {
  const SegmentRef base = Base();
  node_.env.SetCapacity(node_.env.TotalBytes() + base.file_bytes * 3 / 4);
  for (uint64_t number = 2; number < 40; ++number) {
    ASSERT_OK(node_.Publish(number, number - 1, {}));
    node_.Drop(number - 1);
  }
  EXPECT_EQ(Base(), base);
  EXPECT_THAT(node_.Restart().findings, IsEmpty());
  EXPECT_TRUE(node_.ServesAll());
}

TEST_F(LongListTest, TheLastReleasesFormatStaysUntilAllAreUpgradedAndThenOpensWhole) {
  bool is_upgraded = false;
  node_.options.is_upgraded = [&] { return is_upgraded; };
  node_.store.reset();
  node_.env.Wipe();
  node_.Restart();
  ASSERT_OK(node_.Publish(1, 0, Change(kTables, kReplace)));
  ASSERT_OK(Patch(10));
  EXPECT_EQ(File().format, SpeltList::kFormat);
  EXPECT_THAT(node_.Restart().findings, IsEmpty());

  is_upgraded = true;
  ASSERT_OK(Patch(10));
  is_upgraded = false;  // As when the catalog is lost.
  EXPECT_THAT(node_.Restart().findings, IsEmpty());
  ASSERT_OK(Patch(10));
  EXPECT_EQ(File().format, ListHead::kFormat);
  EXPECT_TRUE(node_.ServesAll());
}

// Upkeep gets one step between deltas, as it does on a node that always has a draft open.
TEST_F(LongListTest, MergesKeepUpWithDeltasToManyTables) {
  constexpr size_t kManyTables = 1500;
  ASSERT_OK(node_.Publish(++newest_, 1, Change(kManyTables, kReplace)));
  node_.Drop(1);
  for (int delta = 0; delta < 40; ++delta) {
    ASSERT_OK(Patch(kManyTables));
    node_.Drop(newest_ - 1);
    ASSERT_OK(node_.store->Maintain());
    ASSERT_LT(node_.Segments().size(), 25) << delta;
  }
  EXPECT_GT(node_.store->usage().upkeep_bytes, kManyTables * 500);
  EXPECT_TRUE(node_.ServesAll());
}

}  // namespace
}  // namespace sheaf::store_test
