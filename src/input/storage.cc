#include "input/storage.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "base/file.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kLfsPointer = "version https://git-lfs.github.com/spec/";
constexpr uint64_t kMaxLfsPointerBytes = 1024;

Status CannotRead(const fs::path& path) {
  if (!IsInS3(path)) return ErrnoError(Cat("cannot read ", path));
  return Error(Code::kInvalidArgument, path, " is in S3, which only the sheaf command reads");
}

int64_t NanosOf(const statx_timestamp& time) {
  constexpr int64_t kNanosPerSecond = 1'000'000'000;
  return time.tv_sec * kNanosPerSecond + time.tv_nsec;
}

FileStamp StampFrom(const struct statx& info) {
  return {.identity = Cat(info.stx_ino),
          .bytes = info.stx_size,
          .modified_ns = NanosOf(info.stx_mtime),
          .created_ns = (info.stx_mask & STATX_BTIME) != 0 ? NanosOf(info.stx_btime) : 0,
          .changed_ns = NanosOf(info.stx_ctime)};
}

bool Describe(const Fd& file, struct statx& info) {
  return statx(file.get(), "", AT_EMPTY_PATH, STATX_BASIC_STATS | STATX_BTIME, &info) == 0;
}

class LocalFile final : public InputFile {
 public:
  LocalFile(fs::path path, FileStamp stamp, Fd file)
      : InputFile(std::move(path), std::move(stamp)), file_(std::move(file)) {}

  Status Read(uint64_t offset, std::span<std::byte> out) override {
    while (!out.empty()) {
      const ssize_t got = pread(file_.get(), out.data(), out.size(), static_cast<off_t>(offset));
      if (got < 0 && errno == EINTR) continue;
      if (got < 0) return CannotRead(path());
      if (got == 0) return ChangedWhileRead(path());
      offset += static_cast<uint64_t>(got);
      out = out.subspan(static_cast<size_t>(got));
    }
    return {};
  }

  Status CheckUnchanged() override {
    struct statx info{};
    if (!Describe(file_, info)) return CannotRead(path());
    return StampFrom(info).SameButForChangeTime(stamp()) ? Status() : ChangedWhileRead(path());
  }

 private:
  Fd file_;
};

class LocalStorage final : public Storage {
 public:
  Result<std::unique_ptr<InputFile>> Open(const fs::path& path) override {
    // Without O_NONBLOCK, opening a named pipe would hang before it could be refused.
    Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
    struct statx info{};
    if (!file.valid() || !Describe(file, info)) return CannotRead(path);
    if (!S_ISREG(info.stx_mode)) return Error(Code::kInvalidArgument, path, " is not a regular file");
    return std::unique_ptr<InputFile>(std::make_unique<LocalFile>(path, StampFrom(info), std::move(file)));
  }

  Result<bool> IsFolder(const fs::path& path) override {
    struct stat info{};
    if (stat(path.c_str(), &info) != 0) return CannotRead(path);
    return S_ISDIR(info.st_mode);
  }

  Result<int64_t> ModifiedNs(const fs::path& path) override {
    struct statx info{};
    if (statx(AT_FDCWD, path.c_str(), 0, STATX_MTIME, &info) != 0) return CannotRead(path);
    return NanosOf(info.stx_mtime);
  }

  Result<std::vector<StoredEntry>> List(const fs::path& folder) override {
    std::vector<StoredEntry> entries;
    std::error_code error;
    for (fs::directory_iterator entry(folder, error), end; !error && entry != end; entry.increment(error)) {
      std::error_code broken_link;
      entries.push_back({entry->path(), entry->is_directory(broken_link)});
    }
    if (!error) return entries;
    return Error(error == std::errc::permission_denied           ? Code::kPermissionDenied
                 : error == std::errc::no_such_file_or_directory ? Code::kNotFound
                                                                 : Code::kIoError,
                 "cannot list ", folder, ": ", error.message());
  }

  Status Refresh() override { return {}; }
};

std::unique_ptr<Storage>& Mounted() {
  static std::unique_ptr<Storage> storage;
  return storage;
}

// Windows PowerShell redirects output as UTF-16. Halves of a surrogate pair are encoded one by one.
std::string FromUtf16(std::string_view text, bool big_endian) {
  std::string utf8;
  for (size_t at = 0; at + 1 < text.size(); at += 2) {
    const unsigned high = static_cast<unsigned char>(text[at + (big_endian ? 0 : 1)]);
    const unsigned unit = high << 8 | static_cast<unsigned char>(text[at + (big_endian ? 1 : 0)]);
    const int trailing = unit < 0x80 ? 0 : unit < 0x800 ? 1 : 2;
    const unsigned lead = trailing == 0 ? 0 : trailing == 1 ? 0xc0 : 0xe0;
    utf8 += static_cast<char>(lead | unit >> 6 * trailing);
    for (int i = trailing - 1; i >= 0; --i) utf8 += static_cast<char>(0x80 | (unit >> 6 * i & 0x3f));
  }
  return utf8;
}

}  // namespace

Result<std::string> InputFile::ReadText(uint64_t offset, size_t bytes) {
  std::string text(bytes, '\0');
  SHEAF_TRY(Read(offset, std::as_writable_bytes(std::span(text))));
  return text;
}

bool IsInS3(const fs::path& path) { return path.native().starts_with(kS3Scheme); }

Storage& StorageOf(const fs::path& path) {
  static LocalStorage local;
  return IsInS3(path) && Mounted() ? *Mounted() : local;
}

void MountS3(std::unique_ptr<Storage> storage) { Mounted() = std::move(storage); }

Result<std::unique_ptr<InputFile>> OpenDataFile(const fs::path& file) {
  SHEAF_ASSIGN(std::unique_ptr<InputFile> opened, OpenInputFile(file));
  if (opened->stamp().bytes > kMaxLfsPointerBytes) return opened;
  SHEAF_ASSIGN(const std::string text, opened->ReadText(0, opened->stamp().bytes));
  if (!text.starts_with(kLfsPointer)) return opened;
  return Error(Code::kInvalidArgument, file, " is a Git LFS pointer, and not the file; run git lfs pull");
}

Result<std::string> ReadInputText(const fs::path& file, uint64_t most_bytes) {
  SHEAF_ASSIGN(const std::unique_ptr<InputFile> opened, OpenDataFile(file));
  if (opened->stamp().bytes > most_bytes)
    return Error(Code::kTooLarge, file, " has more than ", most_bytes, " bytes");
  SHEAF_ASSIGN(std::string text, opened->ReadText(0, opened->stamp().bytes));
  if (text.starts_with("\xef\xbb\xbf")) return text.substr(3);
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff"))
    return FromUtf16(std::string_view(text).substr(2), text[0] == '\xfe');
  return text;
}

bool InputExists(const fs::path& path) { return StorageOf(path).IsFolder(path).ok(); }

bool InputIsFile(const fs::path& path) {
  const Result<bool> is_folder = StorageOf(path).IsFolder(path);
  return !is_folder.ok() || !*is_folder;
}

bool IsWithin(const fs::path& path, const fs::path& folder) {
  return std::ranges::mismatch(folder, path).in1 == folder.end();
}

fs::path NormalPath(const fs::path& path) {
  std::error_code error;
  fs::path normal;
  if (IsInS3(path)) {
    normal = Cat(kS3Scheme, fs::path(path.native().substr(kS3Scheme.size())).lexically_normal());
  } else {
    // The parent of a link is that of its target.
    for (const fs::path& step : fs::absolute(path, error)) {
      if (step == ".." && fs::is_symlink(normal, error)) {
        if (fs::path target = fs::canonical(normal, error); !error) normal = std::move(target);
      }
      if (step == "..") {
        normal = normal.parent_path();
      } else if (step != "." && !step.empty()) {
        normal /= step;
      }
    }
  }
  return normal.has_filename() ? normal : normal.parent_path();
}

Result<std::vector<fs::path>> Storage::ListFiles(const fs::path& folder) {
  SHEAF_ASSIGN(const std::vector<StoredEntry> entries, List(folder));
  std::vector<fs::path> files;
  for (const auto& [path, is_folder] : entries) {
    if (!is_folder) files.push_back(path);
  }
  return files;
}

fs::path RealPath(const fs::path& path) {
  if (IsInS3(path)) return NormalPath(path);
  std::error_code error;
  const fs::path real = fs::weakly_canonical(fs::absolute(path, error), error);
  return NormalPath(error ? path : real);
}

Status ChangedWhileRead(const fs::path& path) {
  return Error(Code::kInvalidArgument, path,
               " changed while it was being read; is it still being written? On some file systems a new hard "
               "link, owner or mode looks the same");
}

}  // namespace sheaf
