// Running readers of 58e08e7 search these texts.
#include "model/refusals.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

TEST(GoldenRefusals, KeepTheirCodesAndTexts) {
  EXPECT_EQ(RemovedError(7).ToString(), "version_unavailable: version 7 has been removed");
  EXPECT_EQ(RetiredError(7, 9).ToString(), "version_unavailable: version 7 is retired; the newest is 9");
  EXPECT_EQ(UnservedModelError().ToString(),
            "version_unavailable: the model was dropped, or the router has yet to learn of it");
  EXPECT_EQ(OverLimitError("a", 5).ToString(),
            "overloaded: the caller a is over the limit that an administrator has set for it, of 5 IDs a "
            "second at each server, and as many in one call: see sheaf clients");
}

}  // namespace
}  // namespace sheaf
