#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>

#include "base/file.h"
#include "base/random.h"
#include "store/env.h"
#include "store/test_util.h"

namespace {

thread_local std::filesystem::path synced_through;
thread_local int sync_error = 0;

}  // namespace

// Takes the place of the C library's in this program.
extern "C" int syncfs(int fd) noexcept {
  std::error_code ignored;
  synced_through = std::filesystem::read_symlink(sheaf::Cat("/proc/self/fd/", fd), ignored);
  errno = sync_error;
  return sync_error == 0 ? 0 : -1;
}

namespace sheaf::store_test {
namespace {

constexpr size_t kKiB = 1024;

TEST(DiskEnv, AFileThatBypassesTheCacheReadsBackWholeWhereverItEnds) {
  const TempDir folder;
  const std::unique_ptr<Env> env = *OpenDiskEnv(folder.path());
  Random random(1);
  std::string content(3000 * kKiB, '\0');
  for (char& byte : content) byte = static_cast<char>(random.Below(256));

  // Around the end of the head, of a block, and of several direct writes.
  for (const size_t flushed : {size_t{0}, size_t{1}, 128 * kKiB, (128 * kKiB) + 1, 132 * kKiB,
                               (132 * kKiB) + 1, (1152 * kKiB) - 1, 2900 * kKiB}) {
    const ByteSpan all = AsBytes(content).first(flushed + 5000);
    const std::unique_ptr<WritableFile> file = *env->Create("file");
    file->BypassCache();
    for (size_t at = 0, size = 0; at < flushed; at += size) {
      size = std::min<size_t>(flushed - at, random.Below(200 * kKiB));
      ASSERT_OK(file->Append(std::array{all.subspan(at, size)}));
    }
    ASSERT_OK(file->Flush());
    const std::unique_ptr<ReadableFile> reader = *env->Open("file");
    EXPECT_EQ(*reader->Size(), flushed);

    ASSERT_OK(file->Append(std::array{all.subspan(flushed)}));
    ASSERT_OK(file->Sync());
    std::string read(*reader->Size(), '\0');
    ASSERT_OK(reader->Read(0, read.size(), read.data()));
    EXPECT_TRUE(read == AsText(all)) << flushed;
  }
}

TEST(DiskEnv, AFolderThatSomebodyElseMadeIsSyncedWithItsParentsAndOpensEvenIfThatFails) {
  const TempDir folder;
  for (const int error : {EIO, 0}) {
    const std::filesystem::path path = std::filesystem::canonical(folder.path()) / Cat(error) / "data";
    std::filesystem::create_directories(path);
    sync_error = error;
    ASSERT_OK(OpenDiskEnv(path).status());
    EXPECT_EQ(synced_through, path);
  }
}

TEST(DiskEnv, AFolderThatHasBeenRemovedIsAFailingDisk) {
  const TempDir folder;
  const std::filesystem::path path = std::filesystem::path(folder.path()) / "data";
  const std::unique_ptr<Env> env = *OpenDiskEnv(path);
  std::filesystem::remove(path);
  EXPECT_EQ(env->Create("file").status().code(), Code::kIoError);
}

}  // namespace
}  // namespace sheaf::store_test
