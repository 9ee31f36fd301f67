// What a dry run foresees of the answers of real nodes.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/test_memory_limit.h"
#include "sim/world.h"

namespace sheaf::sim {
namespace {

constexpr Duration kAmpleTime = 10s;

// The draft has 4,000 empty tables, so its catalog needs about 100 MB.
class DryRunTest : public testing::Test {
 protected:
  DryRunTest() {
    for (int table = 0; table < 4000; ++table) {
      request_.tables.push_back({.name = Cat("table", table),
                                 .change = ChangeKind::kReplace,
                                 .shape = TableShape{4, ElementType::kUint8},
                                 .upserts = 0});
    }
    world_.checker.Expect({.request = request_});
    world_.simulator.RunFor(3 * kAmpleTime);
  }

  void TearDown() override { EXPECT_EQ(world_.simulator.failure(), ""); }

  DraftStatus Ask(uint16_t type, const Bytes& request) {
    world_.simulator.RunFor(kAmpleTime);
    std::optional<Result<Bytes>> reply;
    world_.CallLeader(world_.outside, type, request, [&](const Result<Bytes>& bytes) { reply = bytes; });
    world_.simulator.RunUntil(kAmpleTime, [&] { return reply.has_value(); });
    if (reply && reply->ok()) return *Decode<DraftStatus>(**reply);
    ADD_FAILURE() << (reply ? reply->status().ToString() : "no answer");
    return {};
  }

  Status TryDry() {
    BeginDraft dry = request_;
    dry.dry_run = true;
    const DraftStatus planned = Ask(kBeginDraft, Encode(dry));
    EXPECT_EQ(planned.phase, DraftPhase::kPlanned);
    return planned.error;
  }

  Status TryInEarnest() {
    Ask(kBeginDraft, Encode(request_));
    return Ask(kGetDraft, Encode(DraftRef{.key = request_.key})).error;
  }

  World world_{1, /*print=*/false, Shape()};
  BeginDraft request_{.key = "many"};
};

TEST_F(DryRunTest, ItPassesWhereTheNodesHaveRoomForTheCatalog) {
  const TestMemoryLimit limit(1024, /*used_mebibytes=*/700);
  EXPECT_EQ(TryDry().message(), "");
  EXPECT_EQ(TryInEarnest().message(), "");
}

// Open: journal/bugs/rollbacks-beside-large-catalog-kill-nodes.md.
TEST_F(DryRunTest, KnownGapItFailsWhereTheyHaveNone) {
  const TestMemoryLimit limit(1024, /*used_mebibytes=*/940);
  const bool has_passed = TryDry().ok();
  ASSERT_THAT(TryInEarnest().message(), testing::HasSubstr("the catalog needs room"));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_passed), "has_passed");
}

}  // namespace
}  // namespace sheaf::sim
