// File descriptors, and small files read or written whole.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "sheaf/status.h"

namespace sheaf {

// Owns a file descriptor; negative means none.
class Fd {
 public:
  Fd() = default;
  explicit Fd(int fd) : fd_(fd) {}
  Fd(Fd&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  Fd& operator=(Fd other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Fd();

  int get() const { return fd_; }
  bool valid() const { return fd_ >= 0; }

 private:
  int fd_ = -1;
};

Result<std::string> ReadFile(const std::string& path);

// Writes all of `bytes`. `name` is for the error.
Status WriteAll(const Fd& file, std::span<const std::byte> bytes, std::string_view name);

// Replaces the file by renaming, so that readers see all of it or none. It is not synced.
Status WriteFile(const std::string& path, std::string_view contents, mode_t mode = 0644);

// Makes the folder and any parents that are missing.
Status MakeFolders(const std::string& path);

// Waits for an exclusive lock on a folder. It lasts until the descriptor is closed.
Result<Fd> LockFolder(const std::string& path);

bool PathExists(const std::string& path);

// How many descriptors the process may have now.
size_t OpenFileLimit();

// A new folder under $TMPDIR, removed with its contents on destruction.
class TempDir {
 public:
  TempDir();
  TempDir(const TempDir&) = delete;
  TempDir& operator=(const TempDir&) = delete;
  ~TempDir();

  const std::string& path() const { return path_; }

 private:
  std::string path_;
};

}  // namespace sheaf
