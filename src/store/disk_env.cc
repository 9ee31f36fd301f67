// The Env over a real folder.
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <filesystem>

#include "base/file.h"
#include "base/status.h"
#include "store/env.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

class DiskWriter final : public WritableFile {
 public:
  DiskWriter(Fd fd, std::string path) : fd_(std::move(fd)), path_(std::move(path)) {}

  Status Append(std::span<const ByteSpan> pieces) override {
    std::vector<iovec> vectors;
    for (const ByteSpan piece : pieces) {
      if (!piece.empty()) vectors.push_back({const_cast<std::byte*>(piece.data()), piece.size()});
    }
    for (std::span left(vectors); !left.empty();) {
      const ssize_t written =
          writev(fd_.get(), left.data(), static_cast<int>(std::min<size_t>(left.size(), IOV_MAX)));
      if (written < 0 && errno == EINTR) continue;
      if (written < 0) return ErrnoError("cannot write " + path_);
      size_ += written;
      Consume(left, written);
    }
    return {};
  }

  void StartWriteback() override {
    // The kernel writes whole folios, and one that is appended to afterwards would be written twice.
    constexpr off_t kLargestFolioBytes = off_t{1} << 20;
    const off_t end = size_ / kLargestFolioBytes * kLargestFolioBytes;
    if (end == started_) return;
    // Only a hint. Without a wait flag it consumes no error, so Sync still reports any.
    sync_file_range(fd_.get(), started_, end - started_, SYNC_FILE_RANGE_WRITE);
    started_ = end;
  }

  Status Sync() override { return fdatasync(fd_.get()) == 0 ? Status() : ErrnoError("cannot sync " + path_); }

 private:
  static void Consume(std::span<iovec>& left, size_t bytes) {
    for (; !left.empty() && bytes >= left.front().iov_len; left = left.subspan(1))
      bytes -= left.front().iov_len;
    if (bytes == 0) return;
    left.front() = {static_cast<char*>(left.front().iov_base) + bytes, left.front().iov_len - bytes};
  }

  Fd fd_;
  std::string path_;
  off_t size_ = 0;
  off_t started_ = 0;
};

class DiskReader final : public ReadableFile {
 public:
  DiskReader(Fd fd, std::string path) : fd_(std::move(fd)), path_(std::move(path)) {}

  Status Read(uint64_t offset, size_t size, void* out) override {
    for (size_t done = 0; done < size;) {
      const ssize_t got =
          pread(fd_.get(), static_cast<char*>(out) + done, size - done, static_cast<off_t>(offset + done));
      if (got < 0 && errno == EINTR) continue;
      if (got < 0 && errno == EIO) return Error(Code::kCorrupt, "the disk cannot read ", path_);
      if (got < 0) return ErrnoError("cannot read " + path_);
      if (got == 0) return Error(Code::kCorrupt, path_, " is truncated");
      done += got;
    }
    return {};
  }

  Result<uint64_t> Size() override {
    struct stat info{};
    if (fstat(fd_.get(), &info) != 0) return ErrnoError("cannot examine " + path_);
    return static_cast<uint64_t>(info.st_size);
  }

  void Preload() override {
    // One call reads no more than the device's read-ahead window, which is at least this by default.
    constexpr off_t kStepBytes = off_t{128} << 10;
    const Result<uint64_t> size = Size();
    for (off_t at = 0; size.ok() && at < static_cast<off_t>(*size); at += kStepBytes) {
      posix_fadvise(fd_.get(), at, kStepBytes, POSIX_FADV_WILLNEED);
    }
  }

  void DropCache() override { posix_fadvise(fd_.get(), 0, 0, POSIX_FADV_DONTNEED); }

 private:
  Fd fd_;
  std::string path_;
};

class DiskEnv final : public Env {
 public:
  DiskEnv(Fd folder, fs::path path) : folder_(std::move(folder)), path_(std::move(path)) {}

  Result<std::unique_ptr<WritableFile>> Create(const std::string& name) override {
    const std::string path = path_ / name;
    Fd fd(openat(folder_.get(), name.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, S_IRUSR | S_IWUSR));
    if (!fd.valid()) return ErrnoError("cannot create " + path);
    return {std::make_unique<DiskWriter>(std::move(fd), path)};
  }

  Result<std::unique_ptr<ReadableFile>> Open(const std::string& name) override {
    const std::string path = path_ / name;
    Fd fd(openat(folder_.get(), name.c_str(), O_RDONLY | O_CLOEXEC));
    if (!fd.valid()) return ErrnoError("cannot open " + path);
    return {std::make_unique<DiskReader>(std::move(fd), path)};
  }

  Result<std::vector<std::string>> List() override {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(path_, error), end; !error && entry != end; entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) return Error(Code::kIoError, "cannot list ", path_.string(), ": ", error.message());
    std::ranges::sort(names);
    return names;
  }

  Status Rename(const std::string& from, const std::string& to) override {
    if (renameat(folder_.get(), from.c_str(), folder_.get(), to.c_str()) == 0) return {};
    return ErrnoError("cannot rename " + (path_ / from).string());
  }

  Status Remove(const std::string& name) override {
    if (unlinkat(folder_.get(), name.c_str(), 0) == 0 || errno == ENOENT) return {};
    return ErrnoError("cannot remove " + (path_ / name).string());
  }

  Status SyncFolder() override {
    return fsync(folder_.get()) == 0 ? Status() : ErrnoError("cannot sync " + path_.string());
  }

 private:
  Fd folder_;  // Holds the lock.
  fs::path path_;
};

Result<Fd> OpenFolder(const fs::path& path) {
  Fd fd(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!fd.valid()) return ErrnoError("cannot open the folder " + path.string());
  return fd;
}

Status MakeFolderDurably(const fs::path& path) {
  if (access(path.c_str(), F_OK) == 0) return {};
  const fs::path parent = path.has_parent_path() ? path.parent_path() : ".";
  if (parent != path) {
    SHEAF_TRY(MakeFolderDurably(parent));
  }
  if (mkdir(path.c_str(), S_IRWXU | S_IRGRP | S_IXGRP) != 0 && errno != EEXIST) {
    return ErrnoError("cannot create the folder " + path.string());
  }
  SHEAF_ASSIGN(const Fd fd, OpenFolder(parent));
  return fsync(fd.get()) == 0 ? Status() : ErrnoError("cannot sync " + parent.string());
}

}  // namespace

Result<std::unique_ptr<Env>> OpenDiskEnv(const std::string& path) {
  SHEAF_TRY(MakeFolderDurably(path));
  SHEAF_ASSIGN(Fd folder, OpenFolder(path));
  if (flock(folder.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno == EWOULDBLOCK) return Error(Code::kConflict, "another process is using the folder ", path);
    return ErrnoError("cannot lock the folder " + path);
  }
  return {std::make_unique<DiskEnv>(std::move(folder), path)};
}

}  // namespace sheaf
