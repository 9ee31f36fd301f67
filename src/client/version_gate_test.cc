#include "client/version_gate.h"

#include <gtest/gtest.h>

#include <array>

#include "base/random.h"

namespace sheaf {
namespace {

using enum VersionGate::Verdict;

TEST(VersionGate, ANewAnswerWaitsForOlderLookupsToDrain) {
  VersionGate gate(1);
  VersionGate::Place old_one;
  VersionGate::Place new_one;
  gate.Enter(old_one, 0);
  gate.Enter(new_one, 0);
  bool woken = false;
  EXPECT_EQ(gate.Arrive(new_one, 2, false, [&] { woken = true; }), kHold);
  EXPECT_EQ(gate.Arrive(old_one, 1, false, nullptr), kHandOver);
  EXPECT_FALSE(woken);
  gate.Leave(old_one);
  EXPECT_TRUE(woken);
  EXPECT_EQ(gate.Arrive(new_one, 2, false, nullptr), kHandOver);
  EXPECT_EQ(gate.floor(), 2);
}

TEST(VersionGate, AnAnswerThatInsistsMakesOlderOnesStale) {
  VersionGate gate(1);
  VersionGate::Place old_one;
  VersionGate::Place new_one;
  gate.Enter(old_one, 0);
  gate.Enter(new_one, 0);
  EXPECT_EQ(gate.Arrive(new_one, 2, true, nullptr), kHandOver);
  EXPECT_EQ(gate.Arrive(old_one, 1, true, nullptr), kStale);
}

TEST(VersionGate, ADescriptionRaisesTheFloorOnceOlderHandOversHaveEnded) {
  using enum VersionGate::Awaits;
  VersionGate gate(1);
  VersionGate::Place handed;
  VersionGate::Place late;
  gate.Enter(handed, 0);
  gate.Enter(late, 0);
  EXPECT_EQ(gate.Describe(2, kLookups), kHold);
  EXPECT_EQ(gate.Arrive(handed, 1, false, nullptr), kHandOver);
  EXPECT_EQ(gate.Describe(2, kHandOvers), kHold);
  EXPECT_EQ(gate.floor(), 1);
  gate.Leave(handed);
  EXPECT_EQ(gate.Describe(2, kHandOvers), kHandOver);
  EXPECT_EQ(gate.floor(), 2);
  EXPECT_EQ(gate.Arrive(late, 1, false, nullptr), kStale);
  EXPECT_EQ(gate.Describe(1, kNothing), kStale);
}

// Lookups take random steps. A held one moves only if it was woken, or insists.
TEST(VersionGate, NoInterleavingGoesBackOrGetsStuck) {
  enum class State : uint8_t { kIdle, kAsking, kHeld, kWoken, kHandingOver };
  struct Lookup {
    State state = State::kIdle;
    VersionGate::Place place;
    uint64_t version = 0;
  };
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Random random(seed);
    VersionGate gate(0);
    std::array<Lookup, 6> lookups;
    uint64_t newest = 0;
    for (int step = 0; step < 1000; ++step) {
      const bool draining = step >= 500;
      Lookup& lookup = lookups[random.Below(lookups.size())];
      const bool insist = lookup.state == State::kHeld;
      if (lookup.state == State::kIdle) {
        if (draining) continue;
        gate.Enter(lookup.place, 0);
        lookup.version = lookup.place.mark() + (random.Below(4) == 0 ? random.Below(3) : 0);
        lookup.state = State::kAsking;
      } else if (lookup.state == State::kHandingOver) {
        gate.Leave(lookup.place);
        lookup.state = State::kIdle;
      } else if (!insist || (!draining && random.Below(4) == 0)) {
        lookup.state = State::kHeld;
        const auto verdict =
            gate.Arrive(lookup.place, lookup.version, insist, [&] { lookup.state = State::kWoken; });
        if (verdict == kStale) {
          gate.Leave(lookup.place);
          lookup.state = State::kIdle;
        } else if (verdict == kHandOver) {
          lookup.state = State::kHandingOver;
          ASSERT_GE(lookup.version, std::exchange(newest, lookup.version)) << seed;
          for (const Lookup& other : lookups)
            ASSERT_TRUE(other.state != State::kHandingOver || other.version == newest) << seed;
        }
      }
    }
    for (const Lookup& lookup : lookups) ASSERT_EQ(lookup.state, State::kIdle) << seed;
    EXPECT_EQ(gate.floor(), newest);
  }
}

}  // namespace
}  // namespace sheaf
