#include "base/file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <filesystem>

#include "base/status.h"

namespace sheaf {

Fd::~Fd() {
  if (valid()) close(fd_);
}

Result<std::string> ReadFile(const std::string& path) {
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.valid()) return ErrnoError(path);
  std::string contents;
  std::array<char, 16384> chunk{};
  for (;;) {
    const ssize_t size = read(file.get(), chunk.data(), chunk.size());
    if (size < 0) return ErrnoError(path);
    if (size == 0) return contents;
    contents.append(chunk.data(), size);
  }
}

Status WriteAll(const Fd& file, std::span<const std::byte> bytes, std::string_view name) {
  while (!bytes.empty()) {
    const ssize_t size = write(file.get(), bytes.data(), bytes.size());
    if (size < 0) return ErrnoError(name);
    bytes = bytes.subspan(size);
  }
  return {};
}

Status WriteFile(const std::string& path, std::string_view contents, mode_t mode) {
  const std::string temporary = Cat(path, ".", gettid(), ".tmp");
  const Fd file(open(temporary.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, mode));
  if (!file.valid()) return ErrnoError(path);
  Status failure = WriteAll(file, std::as_bytes(std::span(contents)), path);
  if (failure.ok() && std::rename(temporary.c_str(), path.c_str()) == 0) return {};
  if (failure.ok()) failure = ErrnoError(path);
  unlink(temporary.c_str());
  return failure;
}

Status MakeFolders(const std::string& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  errno = error.value();
  return error ? ErrnoError(path) : Status();
}

Result<Fd> LockFolder(const std::string& path) {
  Fd folder(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder.valid() || flock(folder.get(), LOCK_EX) != 0) return ErrnoError(path);
  return folder;
}

bool PathExists(const std::string& path) { return access(path.c_str(), F_OK) == 0; }

size_t OpenFileLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

TempDir::TempDir() : path_(std::filesystem::temp_directory_path() / "sheaf-XXXXXX") {
  SHEAF_CHECK(mkdtemp(path_.data()) != nullptr);
}

TempDir::~TempDir() {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

}  // namespace sheaf
