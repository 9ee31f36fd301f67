#include "model/view.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

View ViewOf(const std::vector<uint64_t>& retained, std::vector<uint64_t> served,
            std::vector<uint64_t> others) {
  View view{.others = std::move(others), .published = served.back(), .released = served.back()};
  for (const uint64_t number : retained) view.versions.push_back({.manifest = {.number = number}});
  view.served = std::move(served);
  return view;
}

TEST(View, AReaderIsReadyForOtherModelsVersionsOnlyUpToTheNextOfItsOwn) {
  View view = ViewOf({1, 3, 5}, {1, 3, 5}, {2, 4});
  EXPECT_EQ(view.ReadyThrough(1), 2);
  view.HoldAfter(1);  // which hides 3
  EXPECT_EQ(view.ReadyThrough(1), 2);
  EXPECT_EQ(view.ReadyThrough(3), 4);
  EXPECT_EQ(view.ReadyThrough(5), 5);
  EXPECT_EQ(ViewOf({1, 5}, {1, 3, 5}, {2, 4}).ReadyThrough(1), 2) << "3 has retired";
}

TEST(View, AHoldGoesForwardOnceTheVersionBeforeItHasRetired) {
  View view = ViewOf({1, 4, 5}, {1, 2, 4, 5}, {3});  // 1 is pinned
  view.HoldAfter(3);
  EXPECT_EQ(view.newest_number(), 4);
  EXPECT_NE(view.Find(5), nullptr);

  view = ViewOf({1, 2, 4}, {1, 2, 4}, {3});
  view.HoldAfter(3);
  EXPECT_EQ(view.newest_number(), 2);
}

TEST(View, WhatItNoLongerRemembersIsNotGuessed) {
  std::vector<uint64_t> served;
  for (uint64_t number = 100; served.size() < View::kMostServed; ++number) served.push_back(number);
  View view = ViewOf({1, served.back()}, served, {50});
  EXPECT_EQ(view.ReadyThrough(1), 1);
  view.HoldAfter(50);
  EXPECT_EQ(view.newest_number(), served.back());
  EXPECT_FALSE(view.coming);
}

}  // namespace
}  // namespace sheaf
