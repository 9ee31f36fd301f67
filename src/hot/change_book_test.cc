#include "hot/change_book.h"

#include <gtest/gtest.h>

#include <future>
#include <set>

namespace sheaf {
namespace {

// Three shards of two nodes, whose addresses are "0" to "5". A node's one print says what it was asked.
class ChangeBookTest : public testing::Test {
 protected:
  static constexpr uint32_t kShards = 3;
  using Prints = std::set<uint32_t>;

  ~ChangeBookTest() override { loop_.Stop(); }

  static VersionView Version(uint64_t number, uint64_t content) {
    return {.manifest = {.number = number,
                         .identity = {1, number},
                         .plan = {.shards = kShards},
                         .tables = {{"t", {8, ElementType::kUint8}}}},
            .holders = {{0, 1}, {2, 3}, {4, 5}},
            .contents = {content}};
  }

  void Show(const std::vector<VersionView>& views) {
    std::vector<VersionPtr> versions;
    auto peers = std::make_shared<std::vector<Peer>>();
    for (uint32_t node = 0; node < 2 * kShards; ++node) peers->push_back({{.address = std::to_string(node)}});
    versions.reserve(views.size());
    for (const VersionView& view : views)
      versions.push_back(std::make_shared<VersionRoutes>(view, std::vector<PeerId>{0, 1, 2, 3, 4, 5}));
    loop_.Call([&] { book_.Follow(versions, peers); });
  }

  Result<ChangesPtr> GetOnce(uint64_t from, uint64_t to, uint64_t most = ChangedKeys::kMost) {
    std::promise<Result<ChangesPtr>> answer;
    loop_.Call([&] {
      book_.Get({.from = {1, from}, .to = {1, to}, .most = most},
                [&](Result<ChangesPtr> changes) { answer.set_value(std::move(changes)); });
    });
    Result<ChangesPtr> changes = answer.get_future().get();
    loop_.Call([] {});
    return changes;
  }

  Result<Prints> Get(uint64_t from, uint64_t to, uint64_t most = ChangedKeys::kMost) {
    while (true) {
      SHEAF_ASSIGN(const ChangesPtr changes, GetOnce(from, to, most));
      if (changes) return Prints(changes->prints.begin(), changes->prints.end());
    }
  }

  void Answer(const std::string& node, const DiffCopies& asked,
              std::function<void(Result<ChangedKeys>)> done) {
    asked_shards_.insert(asked.shard);
    if (silent_.contains(node)) return;
    Result<ChangedKeys> reply =
        ChangedKeys{{static_cast<uint32_t>((100 * asked.from.low) + (10 * asked.to.low) + asked.shard)}};
    reply->prints.resize(prints_each_, reply->prints[0]);
    if (prints_each_ > asked.most) reply = Status(Code::kTooLarge, "too many");
    if (failures_.contains(node)) reply = Status(failures_[node], "no");
    loop_.Post([reply, done = std::move(done)] { done(reply); });
  }

  EventLoop loop_{"book"};
  std::set<std::string> silent_;
  std::map<std::string, Code> failures_;
  size_t prints_each_ = 1;
  std::set<uint32_t> asked_shards_;
  ChangeBook book_{loop_, std::bind_front(&ChangeBookTest::Answer, this)};
};

TEST_F(ChangeBookTest, SkippedVersionsGetEveryStepOfEveryShard) {
  Show({Version(1, 1), Version(2, 2)});
  Show({Version(2, 2), Version(4, 1)});
  EXPECT_EQ(*Get(1, 4), (Prints{120, 121, 122, 240, 241, 242}));
  asked_shards_.clear();
  EXPECT_EQ(*Get(2, 4), (Prints{240, 241, 242}));
  EXPECT_TRUE(asked_shards_.empty());
  EXPECT_EQ(Get(1, 4, /*most=*/5).status().code(), Code::kTooLarge);
}

// A key may have changed in that version, and back in the next.
TEST_F(ChangeBookTest, AVersionThatTheRouterMissedIsNotGuessedAt) {
  Show({Version(1, 1), Version(3, 3)});
  EXPECT_EQ(Get(2, 3).status().code(), Code::kNotFound);
  EXPECT_EQ(Get(3, 1).status().code(), Code::kNotFound);
  EXPECT_EQ(*GetOnce(3, 4), nullptr);
}

TEST_F(ChangeBookTest, ASilentOrFailingNodeIsReplaced) {
  silent_ = {"0", "3"};
  failures_["4"] = Code::kNotFound;
  Show({Version(1, 1), Version(2, 2)});
  EXPECT_EQ(*Get(1, 2), (Prints{120, 121, 122}));
}

TEST_F(ChangeBookTest, NoAnswerLacksAShard) {
  failures_ = {{"2", Code::kUnavailable}, {"3", Code::kInvalidArgument}};
  Show({Version(1, 1), Version(2, 2), Version(3, 3)});
  EXPECT_EQ(Get(1, 2).status().code(), Code::kNotFound);
  failures_.clear();
  silent_ = {"2", "3"};
  EXPECT_EQ(*GetOnce(2, 3), nullptr);
  EXPECT_FALSE(Get(1, 3).ok());
}

TEST_F(ChangeBookTest, ALargeDeltaTroublesOneShard) {
  for (uint32_t node = 0; node < 2 * kShards; ++node) failures_[std::to_string(node)] = Code::kTooLarge;
  Show({Version(1, 1), Version(2, 2)});
  EXPECT_EQ(Get(1, 2).status().code(), Code::kTooLarge);
  EXPECT_EQ(asked_shards_.size(), 1);
}

TEST_F(ChangeBookTest, ADeltaThatIsLargeOnlyInSumTroublesOneShardOfEachKind) {
  std::vector views = {Version(1, 1), Version(2, 2), Version(3, 3)};
  for (VersionView& view : views) {
    view.manifest.plan = {.shards = kShards, .lanes = 1, .wide_shards = 2};
    view.manifest.tables.push_back({.name = "u", .shape = {8, ElementType::kUint8}, .laned = true});
    view.contents.push_back(view.contents[0]);
  }
  Show(views);
  prints_each_ = ChangedKeys::kMost * 2 / 5;
  EXPECT_EQ(Get(1, 2).status().code(), Code::kTooLarge);
  EXPECT_EQ(asked_shards_.size(), 2);
  prints_each_ = ChangedKeys::kMost / kShards;
  EXPECT_EQ(*Get(2, 3), (Prints{230, 231, 232}));
}

TEST_F(ChangeBookTest, ARebalanceChangesNothingAndCopiesOfDifferentPlansAreNeverCompared) {
  VersionView moved = Version(2, 1);
  moved.manifest.plan.shards = 2;
  VersionView renamed = Version(4, 3);
  renamed.manifest.tables[0].name = "u";
  Show({Version(1, 1), moved, Version(3, 3), renamed});
  EXPECT_EQ(*Get(1, 2), Prints());
  EXPECT_EQ(Get(2, 3).status().code(), Code::kNotFound);
  EXPECT_EQ(Get(3, 4).status().code(), Code::kNotFound);
  EXPECT_TRUE(asked_shards_.empty());
}

}  // namespace
}  // namespace sheaf
