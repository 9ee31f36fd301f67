// The Env over a real folder.
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <cstring>
#include <filesystem>
#include <mutex>
#include <utility>

#include "base/file.h"
#include "base/huge_memory.h"
#include "base/log.h"
#include "base/random.h"
#include "base/status.h"
#include "store/env.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

constexpr size_t kLeastDirectReadBytes = size_t{32} << 10;
constexpr size_t kDirectWriteBytes = size_t{1} << 20;
// A file no longer than this is not worth a huge page.
constexpr size_t kHeadBytes = size_t{128} << 10;

Status DiskError(std::string_view what) {
  const bool shortage = errno == EMFILE || errno == ENFILE || errno == ENOMEM;
  const Status status = ErrnoError(what);
  return shortage ? Status(Code::kOverloaded, status.message()) : status;
}

// A file that bypasses the page cache still sends its head and its last partial block through it. Both are
// short, since freeing cached pages holds a lock that every socket on the machine needs. The rest is gathered
// in a huge page and written directly: from scattered pages, one write can fill a virtual disk's whole queue.
class DiskWriter final : public WritableFile {
 public:
  DiskWriter(Fd fd, std::string path) : fd_(std::move(fd)), path_(std::move(path)) {}

  // The first direct write's length is random because the nodes of a publish get their rows in step: they
  // would all wait for their disks at once, and then all leave them idle.
  void BypassCache() override {
    head_left_ = kHeadBytes;
    next_write_bytes_ = RoundUp(1 + (RandomSeed() % kDirectWriteBytes), kDiskBlockBytes);
  }

  Status Append(std::span<const ByteSpan> pieces) override {
    if (head_left_ == 0 && gathered_.size() == 0) return WriteCached(pieces);
    for (ByteSpan piece : pieces) {
      while (!piece.empty()) {
        SHEAF_ASSIGN(const size_t taken, gathered_.size() > 0 ? Gather(piece) : WriteHead(piece));
        piece = piece.subspan(taken);
      }
    }
    return {};
  }

  Status Flush() override {
    head_left_ = 0;
    const HugeMemory page = std::exchange(gathered_, {});
    const ByteSpan rest(page.data(), std::exchange(gathered_bytes_, 0));
    const size_t whole_blocks = rest.size() / kDiskBlockBytes * kDiskBlockBytes;
    SHEAF_TRY(Write(std::array{rest.first(whole_blocks)}));
    SetDirect(false);
    return Write(std::array{rest.subspan(whole_blocks)});
  }

  Status Sync() override {
    SHEAF_TRY(Flush());
    return fdatasync(fd_.get()) == 0 ? Status() : DiskError("cannot sync " + path_);
  }

 private:
  // These two return how much of the piece they took. Where direct writes cannot be had, the head has no end.
  Result<size_t> WriteHead(ByteSpan piece) {
    const size_t taken = head_left_ > 0 ? std::min(piece.size(), head_left_) : piece.size();
    SHEAF_TRY(WriteCached(std::array{piece.first(taken)}));
    if (head_left_ > 0 && (head_left_ -= taken) == 0) {
      Result<HugeMemory> page = HugeMemory::Allocate(kHugePageBytes);
      if (page.ok() && SetDirect(true)) gathered_ = *std::move(page);
    }
    return taken;
  }

  Result<size_t> Gather(ByteSpan piece) {
    const size_t taken = std::min(piece.size(), next_write_bytes_ - gathered_bytes_);
    std::memcpy(gathered_.data() + gathered_bytes_, piece.data(), taken);
    gathered_bytes_ += taken;
    if (gathered_bytes_ < next_write_bytes_) return taken;
    next_write_bytes_ = kDirectWriteBytes;
    SHEAF_TRY(Write(std::array{ByteSpan(gathered_.data(), std::exchange(gathered_bytes_, 0))}));
    return taken;
  }

  Status WriteCached(std::span<const ByteSpan> pieces) {
    SHEAF_TRY(Write(pieces));
    StartWriteback();
    return {};
  }

  // Whether the mode changed. Some file systems have no direct writes.
  bool SetDirect(bool direct) {
    if (direct == direct_ || fcntl(fd_.get(), F_SETFL, direct ? O_DIRECT : 0) != 0) return false;
    direct_ = direct;
    return true;
  }

  Status Write(std::span<const ByteSpan> pieces) {
    std::vector<iovec> vectors;
    for (const ByteSpan piece : pieces) {
      if (!piece.empty()) vectors.push_back({const_cast<std::byte*>(piece.data()), piece.size()});
    }
    for (std::span left(vectors); !left.empty();) {
      const ssize_t written =
          writev(fd_.get(), left.data(), static_cast<int>(std::min<size_t>(left.size(), IOV_MAX)));
      if (written < 0 && errno == EINTR) continue;
      // The disk wants another alignment, or a short write has spoilt ours.
      if (written < 0 && errno == EINVAL && SetDirect(false)) continue;
      if (written < 0) return DiskError("cannot write " + path_);
      size_ += written;
      Consume(left, written);
    }
    return {};
  }

  void StartWriteback() {
    // The kernel writes whole folios, and one that is appended to afterwards would be written twice.
    constexpr off_t kLargestFolioBytes = off_t{1} << 20;
    const off_t end = size_ / kLargestFolioBytes * kLargestFolioBytes;
    if (end == started_) return;
    // Only a hint. Without a wait flag it consumes no error, so Sync still reports any.
    sync_file_range(fd_.get(), started_, end - started_, SYNC_FILE_RANGE_WRITE);
    started_ = end;
  }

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
  bool direct_ = false;
  size_t head_left_ = 0;
  HugeMemory
      gathered_;  // Empty outside the middle. It starts with `gathered_bytes_` that are yet to be written.
  size_t gathered_bytes_ = 0;
  size_t next_write_bytes_ = 0;
};

class DiskReader final : public ReadableFile {
 public:
  DiskReader(Fd fd, std::string path) : fd_(std::move(fd)), path_(std::move(path)) {}

  Status Read(uint64_t offset, size_t size, void* out) override {
    for (size_t done = 0; done < size;) {
      const ssize_t got =
          pread(fd_.get(), static_cast<char*>(out) + done, size - done, static_cast<off_t>(offset + done));
      if (got < 0 && errno == EINTR) continue;
      if (got < 0) return DiskError("the disk cannot read " + path_);
      if (got == 0) return Error(Code::kCorrupt, path_, " is truncated");
      done += got;
    }
    return {};
  }

  // Whatever keeps a direct read from giving it all, the ordinary one has the last word.
  Result<const std::byte*> ReadOnce(uint64_t offset, size_t size, std::byte* room) override {
    if (size >= kLeastDirectReadBytes) {
      std::call_once(direct_opened_,
                     [&] { direct_ = Fd(open(path_.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC)); });
      const size_t lead = offset % kDiskBlockBytes;
      const ssize_t got = pread(direct_.get(), room, RoundUp(lead + size, kDiskBlockBytes),
                                static_cast<off_t>(offset - lead));
      if (std::cmp_greater_equal(got, lead + size)) return static_cast<const std::byte*>(room + lead);
    }
    return ReadableFile::ReadOnce(offset, size, room);
  }

  Result<uint64_t> Size() override {
    struct stat info{};
    if (fstat(fd_.get(), &info) != 0) return DiskError("cannot examine " + path_);
    return static_cast<uint64_t>(info.st_size);
  }

  void Preload(uint64_t offset, uint64_t size) override {
    // One call reads no more than the device's read-ahead window, which is at least this by default.
    constexpr uint64_t kStepBytes = uint64_t{128} << 10;
    for (uint64_t done = 0; done < size; done += kStepBytes) {
      posix_fadvise(fd_.get(), static_cast<off_t>(offset + done),
                    static_cast<off_t>(std::min(kStepBytes, size - done)), POSIX_FADV_WILLNEED);
    }
  }

  void DropCache() override { posix_fadvise(fd_.get(), 0, 0, POSIX_FADV_DONTNEED); }

 private:
  Fd fd_;
  std::string path_;
  std::once_flag direct_opened_;
  Fd direct_;
};

class DiskEnv final : public Env {
 public:
  DiskEnv(Fd folder, fs::path path) : folder_(std::move(folder)), path_(std::move(path)) {}

  Result<std::unique_ptr<WritableFile>> Create(const std::string& name) override {
    const std::string path = path_ / name;
    Fd fd(openat(folder_.get(), name.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, S_IRUSR | S_IWUSR));
    if (!fd.valid() && errno == ENOENT)
      return Error(Code::kIoError, "the folder ", path_.string(), " has been removed");
    if (!fd.valid()) return DiskError("cannot create " + path);
    return {std::make_unique<DiskWriter>(std::move(fd), path)};
  }

  Status Overwrite(const std::string& name, ByteSpan content) override {
    const std::string path = path_ / name;
    const Fd fd(openat(folder_.get(), name.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
    if (!fd.valid()) return DiskError("cannot open " + path);
    SHEAF_TRY(WriteAll(fd, content, path));
    return fdatasync(fd.get()) != 0 ? DiskError("cannot sync " + path) : Status();
  }

  Result<std::unique_ptr<ReadableFile>> Open(const std::string& name) override {
    const std::string path = path_ / name;
    Fd fd(openat(folder_.get(), name.c_str(), O_RDONLY | O_CLOEXEC));
    if (!fd.valid()) return DiskError("cannot open " + path);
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
    return DiskError("cannot rename " + (path_ / from).string());
  }

  Status Remove(const std::string& name) override {
    if (unlinkat(folder_.get(), name.c_str(), 0) == 0 || errno == ENOENT) return {};
    return DiskError("cannot remove " + (path_ / name).string());
  }

  Status SyncFolder() override {
    return fsync(folder_.get()) == 0 ? Status() : DiskError("cannot sync " + path_.string());
  }

 private:
  Fd folder_;  // Holds the lock.
  fs::path path_;
};

Result<Fd> OpenFolder(const fs::path& path) {
  Fd fd(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!fd.valid()) return DiskError("cannot open the folder " + path.string());
  return fd;
}

Status MakeFolder(const fs::path& path) {
  if (access(path.c_str(), F_OK) == 0) return {};
  const fs::path parent = path.has_parent_path() ? path.parent_path() : ".";
  if (parent != path) {
    SHEAF_TRY(MakeFolder(parent));
  }
  if (mkdir(path.c_str(), S_IRWXU | S_IRGRP | S_IXGRP) != 0 && errno != EEXIST) {
    return DiskError("cannot create the folder " + path.string());
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<Env>> OpenDiskEnv(const std::string& path) {
  SHEAF_TRY(MakeFolder(path));
  SHEAF_ASSIGN(Fd folder, OpenFolder(path));
  if (flock(folder.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno == EWOULDBLOCK) return Error(Code::kConflict, "another process is using the folder ", path);
    return DiskError("cannot lock the folder " + path);
  }
  // The last replica must start even on a disk that cannot sync.
  if (syncfs(folder.get()) != 0) LogWarning(DiskError("cannot sync the file system of " + path));
  return {std::make_unique<DiskEnv>(std::move(folder), path)};
}

}  // namespace sheaf
