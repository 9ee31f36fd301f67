#include "batch/batch.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "base/random.h"

namespace sheaf {
namespace {

using ::testing::ElementsAre;
using enum RowStatus;

// One table, "t", whose one-byte rows are their IDs.
class BatchTest : public testing::Test {
 protected:
  static VersionPtr MakeVersion() {
    const VersionView version{
        .manifest = {.number = 1, .identity = {1, 1}, .tables = {{"t", {1, ElementType::kUint8}}}},
        .holders = {{0}}};
    return std::make_shared<const VersionRoutes>(version, std::vector<PeerId>{0});
  }

  void AddAndRoute(const std::vector<uint64_t>& ids) {
    const auto length = static_cast<uint32_t>(ids.size());
    ASSERT_TRUE(
        batch_->Add(PendingLookup({.tables = tables_, .lengths = {&length, 1}, .ids = ids}, Time(), nullptr))
            .ok());
    BatchPath path;
    path.routed[Group::kWide] = true;
    batch_->Plan(path);
  }

  // As a router does that lacks the shard of the ID `lacking`.
  void Reply(size_t number, std::optional<uint64_t> lacking = std::nullopt) {
    const Bytes payload = batch_->Encode(number, 1s, 0s);
    const ShardCall call = *ShardCall::Parse(payload);
    ShardReplyHeader header = ShardReplyHeader::For(call.header, 1);
    header.flags = lacking ? ShardReplyHeader::kPartial : 0;
    std::string reply(AsText(std::as_bytes(std::span(&header, 1))));
    for (const uint64_t id : call.ids) reply += static_cast<char>(id == lacking ? 0 : id);
    for (const uint64_t id : call.ids) reply += static_cast<char>(id == lacking ? kUnavailable : kFound);
    ASSERT_TRUE(batch_->Accept(number, Bytes::Copy(AsBytes(reply))).ok());
  }

  static std::vector<RowStatus> StatusesOf(const Answer& answer) {
    std::vector<std::byte> rows(answer.row_bytes());
    std::vector<RowStatus> statuses(rows.size());
    EXPECT_TRUE(answer.CopyTo(rows, statuses).ok());
    return statuses;
  }

  const std::vector<std::string> tables_ = {"t"};
  std::shared_ptr<Batch> batch_ =
      std::make_shared<Batch>(MakeVersion(), nullptr, ShardCallHeader::kAllowPartial);
};

TEST_F(BatchTest, AWholeReplyReplacesAPartialOne) {
  AddAndRoute({1, 2});
  Reply(0, 2);
  Reply(0);
  const AnswerPtr answer = batch_->AnswerOf(0);
  EXPECT_TRUE(answer->complete());
  EXPECT_THAT(StatusesOf(*answer), ElementsAre(kFound, kFound));
}

TEST_F(BatchTest, AnAnswerThatIsHeldDoesNotChangeWhenAnotherReplyComes) {
  AddAndRoute({1, 2});
  Reply(0, 3);
  const AnswerPtr answer = batch_->AnswerOf(0);
  Reply(0, 2);
  EXPECT_TRUE(answer->complete());
  EXPECT_THAT(StatusesOf(*answer), ElementsAre(kFound, kFound));
}

TEST_F(BatchTest, ALargeLookupIsSplitIntoCallsThatServersAcceptAndOnlyUnansweredOnesAreUnavailable) {
  std::vector<uint64_t> ids(kMaxCallIds + 10);
  std::iota(ids.begin(), ids.end(), 0);
  AddAndRoute(ids);
  ASSERT_EQ(batch_->call_count(), 2);
  Reply(0);
  const AnswerPtr answer = batch_->AnswerOf(0);
  EXPECT_FALSE(answer->complete());
  EXPECT_EQ(std::ranges::count(StatusesOf(*answer), kUnavailable), 10);
}

TEST_F(BatchTest, ACachedRowThatIsDamagedWhileItsLookupWaitsFailsOnlyThatLookup) {
  const VersionPtr version = MakeVersion();
  const std::vector<uint64_t> ids = {1, 2};
  for (const bool is_small : {false, true}) {
    const auto rows = *CachedRows::Reserve(version->manifest().tables[0], std::span(ids).first(1));
    rows->Put(1, {kFound, AsBytes("\1")});
    std::vector<HotCache::Parts> parts(1);
    (is_small ? parts[0].small : parts[0].large) = rows;
    batch_ = std::make_shared<Batch>(version, std::make_shared<HotCache>(version->identity(), parts, 1), 0);
    for (const uint32_t length : {2, 1}) {
      const Request request{.tables = tables_, .lengths = {&length, 1}, .ids = std::span(ids).last(length)};
      ASSERT_TRUE(batch_->Add(PendingLookup(request, Time(), nullptr)).ok());
    }
    batch_->Plan({});
    rows->index().rows[rows->index().hash.Slot(KeyOf(1, TableSalt("t")))] ^= std::byte{4};
    Reply(0);
    EXPECT_EQ(batch_->AnswerOf(0)->status().code(), Code::kUnavailable);
    EXPECT_THAT(StatusesOf(*batch_->AnswerOf(1)), ElementsAre(kFound));
  }
}

// The checksum of a zeroed row is not zero, so only its status tells that an ID has no row.
TEST_F(BatchTest, AReplyOfChecksumsKeepsEachStatus) {
  batch_ = std::make_shared<Batch>(MakeVersion(), nullptr,
                                   ShardCallHeader::kAllowPartial | ShardCallHeader::kChecksums);
  const std::vector<uint64_t> ids = {1, 2, 3};
  const uint32_t length = 3;
  ASSERT_TRUE(
      batch_->Add(PendingLookup({.tables = tables_, .lengths = {&length, 1}, .ids = ids}, Time(), nullptr))
          .ok());
  batch_->Plan({});
  const Bytes payload = batch_->Encode(0, 1s, 0s);
  const ShardCall call = *ShardCall::Parse(payload);
  ShardReplyHeader header = ShardReplyHeader::For(call.header, 1);
  header.flags = ShardReplyHeader::kPartial;
  const std::vector<RowStatus> sent = {kFound, kMissing, kUnavailable};
  const std::string zeroed = Cat(AsText(std::as_bytes(std::span(&header, 1))), std::string(3, '\0'),
                                 AsText(std::as_bytes(std::span(sent))));
  ASSERT_TRUE(batch_->Accept(0, ChecksumsReply(call, AsBytes(zeroed), [](uint32_t) { return 1; })).ok());

  std::array<std::byte, 3 * sizeof(uint64_t)> checksums{};
  std::vector<RowStatus> statuses(3);
  ASSERT_TRUE(batch_->AnswerOf(0)->CopyTo(checksums, statuses).ok());
  EXPECT_EQ(statuses, sent);
}

// Members, tables of several widths, repeats, missing IDs, a cache and unanswered calls, all drawn at random.
class RandomBatch {
 public:
  explicit RandomBatch(uint64_t seed) : random_(seed) {
    VersionView view{.manifest = {.number = 1,
                                  .identity = {1, seed},
                                  .plan = {.shards = 7, .lanes = 2, .wide_shards = 3}}};
    std::vector<HotCache::Parts> parts;
    for (const uint32_t width : {1, 24, 64, 700}) {
      const TableEntry table{
          .name = Cat("t", 1000 + width), .shape = {width, ElementType::kUint8}, .laned = width % 8 == 0};
      view.manifest.tables.push_back(table);
      parts.push_back({.large = Cached(table, {1, 2, 3, 10}), .small = Cached(table, {4, 20})});
    }
    view.holders.assign(7, {0});
    version_ = std::make_shared<const VersionRoutes>(view, std::vector<PeerId>{0});
    const auto cache = std::make_shared<HotCache>(version_->identity(), parts, random_.Fraction());
    batch_ = std::make_shared<Batch>(version_, random_.Below(4) == 0 ? nullptr : cache,
                                     ShardCallHeader::kAllowPartial);
  }

  void Check() {
    std::vector<Asked> members(1 + random_.Below(3));
    for (Asked& asked : members) Add(asked);
    const BatchPath path = Plan();
    const size_t unanswered = random_.Below((2 * batch_->call_count()) + 1);
    for (size_t call = 0; call < batch_->call_count(); ++call) Reply(call, path.lane, call != unanswered);
    for (size_t member = 0; member < members.size(); ++member)
      Compare(members[member], *batch_->AnswerOf(member));
  }

  // Each feature is all cached or not at all, so a group may need no call.
  void CheckEmptyAnswer() {
    Asked asked;
    for (const TableEntry& table : version_->manifest().tables) {
      asked.tables.push_back(table.name);
      asked.lengths.push_back(1);
      asked.ids.push_back(1);
    }
    asked.ids[random_.Below(asked.ids.size())] = 99;
    Join(asked);
    Plan();
    const AnswerPtr answer = batch_->EmptyAnswerOf(0);
    std::vector<std::byte> rows(answer->row_bytes(), std::byte{0xEE});
    std::vector<RowStatus> statuses(asked.ids.size());
    const Result<LookupStats> stats = answer->CopyTo(rows, statuses);
    ASSERT_TRUE(stats.ok());
    EXPECT_EQ(stats->cached_ids, 0);
    EXPECT_THAT(statuses, testing::Each(kUnavailable));
    EXPECT_THAT(rows, testing::Each(std::byte{0}));
  }

 private:
  struct Asked {
    std::vector<std::string> tables;
    std::vector<uint32_t> lengths;
    std::vector<uint64_t> ids;
  };

  static RowStatus StatusOf(uint64_t id) { return id % 10 == 0 ? kMissing : kFound; }
  // Some rows that exist are zeros too.
  static std::string RowOf(const TableEntry& table, uint64_t id) {
    std::string row(table.shape.row_bytes(),
                    id % 5 == 0 ? '\0' : static_cast<char>(Mix(id + table.shape.dim)));
    return row;
  }
  static std::shared_ptr<const CachedRows> Cached(const TableEntry& table, const std::vector<uint64_t>& ids) {
    const auto rows = *CachedRows::Reserve(table, ids);
    for (const uint64_t id : ids) rows->Put(id, {StatusOf(id), AsBytes(RowOf(table, id))});
    return rows;
  }

  void Add(Asked& asked) {
    for (uint64_t features = random_.Below(6); features > 0; --features) {
      asked.tables.push_back(version_->manifest().tables[random_.Below(4)].name);
      asked.lengths.push_back(random_.Below(random_.Below(8) == 0 ? 20'000 : 200));
      for (uint32_t i = 0; i < asked.lengths.back(); ++i)
        asked.ids.push_back(random_.Below(i % 2 == 0 ? 30 : 100'000));
    }
    Join(asked);
  }

  BatchPath Plan() {
    BatchPath path{.lane = static_cast<uint32_t>(random_.Below(2))};
    for (const Group group : kGroups) path.routed[group] = random_.Below(2) == 0;
    batch_->Plan(path);
    return path;
  }

  void Join(const Asked& asked) {
    ASSERT_TRUE(batch_
                    ->Add(PendingLookup({.tables = asked.tables, .lengths = asked.lengths, .ids = asked.ids},
                                        Time(), nullptr))
                    .ok());
  }

  void Reply(size_t number, uint32_t lane, bool arrives) {
    const Bytes payload = batch_->Encode(number, 1s, 0s);
    const ShardCall call = *ShardCall::Parse(payload);
    const ShardReplyHeader header = ShardReplyHeader::For(call.header, 1);
    std::string rows, statuses;
    for (const auto& [table, count] : call.sections) {
      const Placement& placement = version_->placement(table);
      for (const uint64_t id : call.ids.subspan(statuses.size(), count)) {
        const uint32_t shard = placement.ShardOf(id, lane % placement.copies());
        ASSERT_TRUE(call.header.shard == kAnyShard || call.header.shard == shard);
        rows += RowOf(version_->manifest().tables[table], id);
        statuses += static_cast<char>(StatusOf(id));
        if (!arrives) unanswered_.emplace(table, id);
      }
    }
    ASSERT_LE(rows.size(), CallWriter::kCallRowBytes);
    const std::string reply = Cat(AsText(std::as_bytes(std::span(&header, 1))), rows, statuses);
    ASSERT_TRUE(!arrives || batch_->Accept(number, Bytes::Copy(AsBytes(reply))).ok());
  }

  void Compare(const Asked& asked, const Answer& answer) {
    std::vector<std::byte> rows(answer.row_bytes(), std::byte{0xEE});
    std::vector<RowStatus> statuses(asked.ids.size());
    ASSERT_TRUE(answer.CopyTo(rows, statuses).ok());
    EXPECT_EQ(answer.complete(), std::ranges::count(statuses, kUnavailable) == 0);
    std::string expected;
    for (size_t feature = 0, i = 0; feature < asked.tables.size(); ++feature) {
      const uint32_t table = *version_->FindTable(asked.tables[feature]);
      for (const size_t end = i + asked.lengths[feature]; i < end; ++i) {
        const bool lost = statuses[i] == kUnavailable;
        ASSERT_TRUE(lost ? unanswered_.contains({table, asked.ids[i]})
                         : statuses[i] == StatusOf(asked.ids[i]));
        expected += RowOf(version_->manifest().tables[table], lost ? 0 : asked.ids[i]);
      }
    }
    EXPECT_TRUE(AsText(rows) == expected);
  }

  Random random_;
  VersionPtr version_;
  std::shared_ptr<Batch> batch_;
  std::set<std::pair<uint32_t, uint64_t>> unanswered_;
};

TEST(RandomBatchTest, EachMemberGetsItsOwnRowsInItsOwnOrder) {
  for (uint64_t seed = 1; seed <= 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomBatch(seed).Check();
  }
}

TEST(RandomBatchTest, AnEmptyAnswerCanBeReadOnEveryPath) {
  for (uint64_t seed = 1; seed <= 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomBatch(seed).CheckEmptyAnswer();
  }
}

}  // namespace
}  // namespace sheaf
