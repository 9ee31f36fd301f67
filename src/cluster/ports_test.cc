#include "cluster/ports.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>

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

TEST(Ports, OneThatIsTakenOnlyForDatagramsIsNotFree) {
  const TempDir scratch;
  const fs::path folder = scratch.path();
  const Result<std::vector<uint16_t>> first = ReservePorts(folder, 1, folder / "first");
  ASSERT_TRUE(first.ok());
  const Fd taken(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address{AF_INET, htons(first->at(0)), {htonl(INADDR_LOOPBACK)}};
  ASSERT_EQ(bind(taken.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  EXPECT_FALSE(IsFree(first->at(0)));
}

}  // namespace
}  // namespace sheaf
