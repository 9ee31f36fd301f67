#include "bench/options.h"

#include <gmock/gmock.h>

namespace sheaf::bench {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

CoreList TenCores() { return {0, 1, 2, 3, 4, 5, 6, 7, 8, 9}; }

TEST(Layout, ADelayGetsCoresThatNothingElseUses) {
  const Layout layout = *MakeLayout({.load_anywhere = true, .delay_ms = 1}, TenCores());
  EXPECT_THAT(layout.cores.clients, ElementsAre(0, 1));
  EXPECT_THAT(layout.cores.routers, ElementsAre(2, 3, 4));
  EXPECT_THAT(layout.cores.servers, ElementsAre(5, 6, 7));
  EXPECT_THAT(layout.loading_cores, ElementsAre(0, 1, 2, 3, 4, 5, 6, 7));
  EXPECT_THAT(layout.network_cores, ElementsAre(8, 9));
}

TEST(Layout, NoCoreIsSetAsideWithoutADelayOrWithoutASplit) {
  EXPECT_THAT(MakeLayout({}, TenCores())->network_cores, IsEmpty());
  EXPECT_THAT(MakeLayout({.client_cores = 0, .delay_ms = 1}, TenCores())->network_cores, IsEmpty());
  EXPECT_THAT(MakeLayout({.delay_ms = 1}, {0, 1, 2, 3})->network_cores, IsEmpty());
}

TEST(Layout, LoadingAnywhereNeedsPinnedThreads) {
  EXPECT_EQ(MakeLayout({.no_pin = true, .load_anywhere = true}, TenCores()).status().code(),
            Code::kInvalidArgument);
}

}  // namespace
}  // namespace sheaf::bench
