#include "cli/commands/blame.h"

#include <gtest/gtest.h>

#include "base/text.h"

namespace sheaf {
namespace {

using enum WaitPhase;

Waits::value_type Waited(std::string peer, WaitPhase phase, int seconds) {
  return {{std::move(peer), static_cast<uint8_t>(phase)}, seconds * 1s};
}

// Four shards, with a node in each of the zones a, b and c.
std::string CauseOf(const ModelLatency& latency) {
  View view{.routers = {{"r0", "host:0"}, {"r1", "host:1"}}, .versions = {{}}};
  for (uint32_t shard = 0; shard < 4; ++shard) {
    for (const std::string zone : {"a", "b", "c"}) view.nodes.push_back({Cat(zone, shard), "", zone});
    view.versions[0].holders.push_back({3 * shard, (3 * shard) + 1, (3 * shard) + 2});
  }
  const std::optional<Blame::Cause> cause = FindBlame(latency, view).cause;
  return cause ? Cat(cause->kind, " ", cause->name) : "none";
}

TEST(Blame, TheNarrowestCauseIsNamed) {
  EXPECT_EQ(CauseOf({}), "none");
  EXPECT_EQ(CauseOf({.waits = {Waited("b1", kSilent, 9), Waited("b2", kQueued, 1), Waited("", kReading, 2)}}),
            "node b1");
  EXPECT_EQ(
      CauseOf({.waits = {Waited("b1", kSilent, 6), Waited("a1", kQueued, 3), Waited("c1", kQueued, 2)}}),
      "shard 1");
  EXPECT_EQ(
      CauseOf({.waits = {Waited("b1", kSilent, 6), Waited("b2", kNetwork, 3), Waited("b3", kSilent, 2)}}),
      "zone b");
  EXPECT_EQ(
      CauseOf({.waits = {Waited("r0", kQueued, 4), Waited("r1", kQueued, 4), Waited("a0", kQueued, 1)}}),
      "routers routers");
  EXPECT_EQ(CauseOf({.waits = {Waited("", kStarting, 3), Waited("", kReading, 3), Waited("a0", kQueued, 4)}}),
            "rankers rankers");
  EXPECT_EQ(
      CauseOf({.waits = {Waited("a0", kNetwork, 1), Waited("b1", kNetwork, 1), Waited("c2", kNetwork, 1)}}),
      "spread ");
}

TEST(Blame, AGroupIsNotNamedForOneServerWithJustUnderHalfOfTheTime) {
  const auto beside_others = [](const std::string& first, const std::string& second) {
    return CauseOf(
        {.waits = {Waited(first, kQueued, 46), Waited(second, kQueued, 6), Waited("", kStarting, 48)}});
  };
  EXPECT_EQ(beside_others("b1", "a1"), "node b1");
  EXPECT_EQ(beside_others("b1", "b2"), "node b1");
  EXPECT_EQ(beside_others("r0", "r1"), "router r0");
  EXPECT_EQ(
      CauseOf({.waits = {Waited("b1", kQueued, 26), Waited("b2", kQueued, 26), Waited("", kStarting, 48)}}),
      "zone b");
}

TEST(Blame, OneRankerOfManyThatWaitsForAWholeZoneIsNamedItself) {
  ModelLatency latency{
      .counts = {{1000}},
      .waits = {Waited("b1", kNetwork, 4), Waited("b2", kNetwork, 3), Waited("b3", kNetwork, 3)},
      .hosts = {{"ranker", {9s, 20}}}};
  EXPECT_EQ(CauseOf(latency), "host ranker");
  latency.hosts["ranker"].lookups = 300;
  EXPECT_EQ(CauseOf(latency), "zone b");
}

TEST(Blame, ARoutersOwnAccountSaysWhomItWaitedFor) {
  for (const WaitPhase phase : {kBehindRouter, kSilent}) {
    const Waits rankers = {Waited("router host:0", phase, 10)};
    EXPECT_EQ(CauseOf({.waits = rankers, .routers = {{"r0", {Waited("c3", kSilent, 9)}}}}), "node c3");
    EXPECT_EQ(CauseOf({.waits = rankers, .routers = {{"r0", {Waited("", kReading, 9)}}}}), "router r0");
    EXPECT_EQ(CauseOf({.waits = rankers}), "router r0");
  }
}

TEST(Blame, SilenceThatARoutersAccountDoesNotCoverIsItsOwn) {
  EXPECT_EQ(CauseOf({.waits = {Waited("r0", kSilent, 10)}, .routers = {{"r0", {Waited("c3", kSilent, 1)}}}}),
            "router r0");
}

}  // namespace
}  // namespace sheaf
