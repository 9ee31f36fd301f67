#include "cluster/ports.h"

#include <gtest/gtest.h>

#include "base/file.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

TEST(Ports, TheyAreRecordedOnlyInAFolderOfTheUsersOwn) {
  const TempDir scratch;
  const fs::path folder = scratch.path();
  fs::create_directory(folder / "files");
  fs::create_directory_symlink(folder / "files", folder / "planted");
  ASSERT_TRUE(ReservePorts(folder, 3, folder / "planted").ok());
  EXPECT_TRUE(fs::is_empty(folder / "files"));

  ASSERT_TRUE(ReservePorts(folder, 3, folder / "own").ok());
  EXPECT_FALSE(fs::is_empty(folder / "own"));
}

}  // namespace
}  // namespace sheaf
