#include "store/slot.h"

#include <gtest/gtest.h>

#include <array>

namespace sheaf {
namespace {

// Only UBSan objects to a copy of no bytes from a null pointer.
TEST(Slot, ARowOfNoBytesMayHaveNoAddress) {
  std::array<std::byte, SlotBytes(0)> slot{};
  FillSlot(slot.data(), 7, {});
  EXPECT_EQ(IdIn(slot.data()), 7);
  EXPECT_TRUE(IsSoundSlot(slot.data(), 0));
}

}  // namespace
}  // namespace sheaf
