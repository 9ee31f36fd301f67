#include "input/seal.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <set>
#include <vector>

#include "base/bytes.h"
#include "base/file.h"
#include "base/random.h"
#include "input/file_digest.h"
#include "input/listing.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

// Readers pass such a name over, so one that a crash leaves stops nothing.
constexpr std::string_view kUnfinishedSums = "._SHA256SUMS.";

class Sealer {
 public:
  explicit Sealer(fs::path top) : top_(std::move(top)) {}

  Result<Sealed> Run(const std::function<bool()>& interrupted) {
    SHEAF_TRY(AddFolder(top_));
    if (watch_.files().empty()) return Error(Code::kInvalidArgument, top_, " holds nothing to seal");
    SHEAF_TRY(watch_.Check());
    std::vector<std::string> digests(files_.size());
    std::atomic<uint64_t> bytes = 0;
    SHEAF_TRY(ForEachFile(files_, interrupted, [&](size_t i, const GoOn& go_on) -> Status {
      SHEAF_ASSIGN(const std::unique_ptr<InputFile> file, OpenInputFile(files_[i]));
      StartWriteback(files_[i]);
      SHEAF_ASSIGN(digests[i], DigestOfFile(*file, EVP_sha256(), go_on));
      bytes += file->stamp().bytes;
      return SyncPath(files_[i]);
    }));
    const std::vector<fs::path> folders = watch_.folders();
    SHEAF_TRY(ForEachFile(folders, interrupted, [&](size_t i, const GoOn&) { return SyncPath(folders[i]); }));
    SHEAF_TRY(watch_.Check());

    std::map<std::string, std::string> by_name;
    for (size_t i = 0; i < files_.size(); ++i) by_name[files_[i].lexically_relative(top_)] = digests[i];
    SHEAF_TRY(WriteSums(top_, by_name));
    return Sealed{.files = files_.size(), .bytes = bytes};
  }

 private:
  // Only a hint, so that the disk writes while the processor hashes.
  static void StartWriteback(const fs::path& file) {
    const Fd opened(open(file.c_str(), O_RDONLY | O_CLOEXEC));
    sync_file_range(opened.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
  }

  Status AddFolder(const fs::path& folder) {
    const fs::path real = RealPath(folder);
    if (!entered_.insert(real).second) return {};
    SHEAF_ASSIGN(const Listing listing, ListFolder(folder, watch_));
    for (const fs::path& file : listing.files) {
      SHEAF_TRY(watch_.AddFile(file));
      SHEAF_TRY(AddFile(file));
    }
    for (const auto* others : {&listing.not_data, &listing.by_products}) {
      for (const fs::path& entry : *others) {
        if (IsFinishedFile(entry)) SHEAF_TRY(AddFile(entry));
      }
    }
    for (const fs::path& inner : listing.folders) SHEAF_TRY(AddFolder(inner));
    entered_.erase(real);
    return {};
  }

  bool IsFinishedFile(const fs::path& entry) {
    std::error_code ignored;
    return entry != top_ / kSumsFile && !entry.filename().native().starts_with(kUnfinishedSums) &&
           fs::is_regular_file(entry, ignored) && writers_.Find(entry) != WriterSearch::Outcome::kWriter;
  }

  Status AddFile(const fs::path& file) {
    const std::string name = file.lexically_relative(top_);
    if (name.find_first_of("\r\n") != std::string::npos || name.ends_with(' ') || name.ends_with('\t')) {
      return Error(Code::kInvalidArgument, "no list can name '", file,
                   "', which has a line break or ends in a space; rename it");
    }
    files_.push_back(file);
    return {};
  }

  const fs::path top_;
  FileWatch watch_;  // What could be data.
  WriterSearch writers_;
  std::set<fs::path> entered_;  // The folders above the present one, to which a link may lead back.
  std::vector<fs::path> files_;
};

}  // namespace

Result<Sealed> SealFolder(const fs::path& folder, const std::function<bool()>& interrupted) {
  if (IsInS3(folder))
    return Error(Code::kInvalidArgument, "only a local folder can be sealed: seal it, and then copy it to ",
                 folder);
  SHEAF_ASSIGN(const bool is_folder, StorageOf(folder).IsFolder(folder));
  if (!is_folder)
    return Error(Code::kInvalidArgument, folder, " is not a folder: seal the one that holds it");
  return Sealer(RealPath(folder)).Run(interrupted);
}

Status WriteSums(const fs::path& folder, const std::map<std::string, std::string>& digests,
                 std::string_view title) {
  std::string text = Cat(title, kSumsCount, digests.size(), "\n");
  for (const auto& [name, digest] : digests) text += Cat(digest, "  ./", name, "\n");
  const fs::path list = folder / kSumsFile;
  const fs::path unfinished = folder / Cat(kUnfinishedSums, Uid::New());
  const Fd file(open(unfinished.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
  if (!file.valid()) return ErrnoError(Cat("cannot write ", list));
  Status written = WriteAll(file, AsBytes(text), list.native());
  if (written.ok() && (fsync(file.get()) != 0 || rename(unfinished.c_str(), list.c_str()) != 0))
    written = ErrnoError(Cat("cannot write ", list));
  if (written.ok()) return SyncPath(folder);
  unlink(unfinished.c_str());
  return written;
}

Status SyncPath(const fs::path& path) {
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  return file.valid() && fsync(file.get()) == 0 ? Status() : ErrnoError(Cat("cannot write ", path));
}

}  // namespace sheaf
