#include "cluster/config_files.h"

#include <gtest/gtest.h>

namespace sheaf {
namespace {

TEST(ConfigFiles, NewAddressesLeaveTheRestOfAnEditedFile) {
  const std::string generated = "name = \"n\"\nseeds = [\"new:1\"]\n";
  for (const std::string rest : {" # mine\nthreads = 2\n", "\r\nthreads = 2\r\n", ""}) {
    EXPECT_EQ(WithNewAddresses("# seeds = []\n seeds=[\"[::1]:1\", # ]\n 'b:2']" + rest, generated),
              "# seeds = []\n seeds=[\"new:1\"]" + rest);
  }
  EXPECT_EQ(WithNewAddresses("\nseeds = [\"unclosed\"\n", generated), "\nseeds = [\"unclosed\"\n");
}

}  // namespace
}  // namespace sheaf
