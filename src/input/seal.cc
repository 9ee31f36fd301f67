#include "input/seal.h"

#include <fcntl.h>
#include <strings.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>
#include <limits>
#include <map>
#include <ranges>
#include <set>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/file.h"
#include "base/random.h"
#include "input/checkpoint.h"
#include "input/file_digest.h"
#include "input/listing.h"
#include "input/not_data.h"
#include "input/one_save.h"
#include "input/seal_check.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

// Readers pass such a name over, so one that a crash leaves stops nothing.
constexpr std::string_view kUnfinishedSums = "._SHA256SUMS.";

constexpr int64_t kCoarsestTimeNs = 2'000'000'000;  // Of FAT and zip.

class Sealer {
 public:
  Sealer(fs::path top, bool as_is) : top_(std::move(top)), as_is_(as_is) {}

  Result<Sealed> Run(const std::function<bool()>& interrupted) {
    SHEAF_TRY(AddFolder(top_));
    if (watch_.files().empty() && std::ranges::none_of(files_, SaysFinished))
      return Error(Code::kInvalidArgument, top_, " holds nothing to seal");
    SHEAF_TRY(watch_.Check());
    std::vector<SealedFile> sealed(files_.size());
    std::atomic<uint64_t> bytes = 0;
    SHEAF_TRY(ForEachFile(files_, interrupted, [&](size_t i, const GoOn& go_on) -> Status {
      SHEAF_ASSIGN(const std::unique_ptr<InputFile> file, OpenInputFile(files_[i]));
      StartWriteback(files_[i]);
      SHEAF_ASSIGN(sealed[i].digest, DigestOfFile(*file, EVP_sha256(), go_on));
      if (!as_is_) sealed[i].times = file->stamp();
      bytes += file->stamp().bytes;
      return SyncPath(files_[i]);
    }));
    const std::vector<fs::path> folders = watch_.folders();
    SHEAF_TRY(ForEachFile(folders, interrupted, [&](size_t i, const GoOn&) { return SyncPath(folders[i]); }));
    SHEAF_TRY(watch_.Check());

    list_.first_save = list_.save = SaveTimeNow();
    for (size_t i = 0; i < files_.size(); ++i) list_.files[files_[i].lexically_relative(top_)] = sealed[i];
    DateFiles();
    if (!as_is_) SHEAF_TRY(CompareWithEarlierList());
    SHEAF_TRY(WriteSums(top_, list_));
    return Sealed{.files = list_.files.size(), .bytes = bytes};
  }

 private:
  // Only a hint, so that the disk writes while the processor hashes.
  static void StartWriteback(const fs::path& file) {
    const Fd opened(open(file.c_str(), O_RDONLY | O_CLOEXEC));
    sync_file_range(opened.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
  }

  static int64_t ModifiedNs(const SealedFile& file) { return file.times.value_or(FileStamp()).modified_ns; }

  // An archive may cut a time to the second, or keep it as a double.
  static bool HasTime(const SealedFile& file, int64_t time_ns) {
    return std::abs(ModifiedNs(file) - time_ns) < 1000 ||
           ModifiedNs(file) == time_ns - (time_ns % 1'000'000'000);
  }

  static bool IsOlder(const SealedFile& before, const SealedFile& now) {
    return before.times && ModifiedNs(now) < ModifiedNs(before) - kCoarsestTimeNs;
  }

  // An older save that is copied back has other bytes too. An archive from another zone has only the times.
  bool HasGoneBack(const SumsFile& earlier) const {
    return std::ranges::any_of(watch_.files(), [&](const fs::path& file) {
      const auto before = earlier.files.find(file.lexically_relative(top_));
      if (before == earlier.files.end()) return false;
      const SealedFile& now = list_.files.at(before->first);
      return now.digest != before->second.digest && IsOlder(before->second, now);
    });
  }

  static bool WasWrittenAgain(const SealedFile& before, const SealedFile& now, int64_t listed_ns) {
    const int64_t before_ns = before.times ? ModifiedNs(before) : listed_ns;
    return ModifiedNs(now) > before_ns && !HasTime(now, before_ns);
  }

  void DateFiles() {
    for (auto& [name, file] : list_.files) file.changed_in = file.written_in = list_.save;
  }

  // The list that is about to be replaced is the only evidence of what this save did not write.
  Status CompareWithEarlierList() {
    Result<SumsFile> earlier = ReadSumsFile(top_);
    const Result<std::unique_ptr<InputFile>> opened = OpenInputFile(top_ / kSumsFile);
    if (!earlier.ok() || !opened.ok()) return {};
    const int64_t listed_ns = (*opened)->stamp().modified_ns;
    if (!earlier->is_seal && !earlier->is_export) ShortenNames(*earlier);
    const bool has_news = HasNews(*earlier);
    if (!has_news || IsAnotherToolsList(*earlier)) SHEAF_TRY(CheckHasLostNothing(*earlier));
    SHEAF_TRY(CheckNoneIsDamaged(*earlier, listed_ns));
    if (earlier->files.size() < earlier->counted || !EndedASave(*earlier)) return {};
    if (earlier->save == 0) {
      SetOnlySave(*earlier, listed_ns);
    } else {
      list_.first_save = earlier->first_save;
    }
    list_.save = std::max(list_.save, earlier->save + 1);  // Clocks differ, and go back.
    DateFiles();
    const bool has_gone_back = HasGoneBack(*earlier);
    for (auto& [name, file] : list_.files) {
      const auto found = earlier->files.find(name);
      if (found == earlier->files.end() || found->second.digest != file.digest) continue;
      const SealedFile& before = found->second;
      file.changed_in = before.changed_in;
      if (!WasWrittenAgain(before, file, listed_ns) && !(has_gone_back && IsOlder(before, file)))
        file.written_in = before.written_in;
    }
    if (earlier->is_seal) LeaveLateMarkersUndated(*earlier, listed_ns);
    if (!has_news && listed_ns != earlier->modified_ns) {
      // The new times are those of a copy, which must not mend a mixed save.
      for (const fs::path& path : watch_.files()) {
        const std::string name = path.lexically_relative(top_);
        list_.files.at(name).written_in = earlier->files.at(name).written_in;
      }
    }
    NoteWhatHasGone(*earlier);
    return {};
  }

  // Gives each file of a plain list the name under which a publish would find it. The name that loses the
  // fewest steps has the first claim, so that no namesake stands in for a lost file.
  void ShortenNames(SumsFile& plain) const {
    std::map<std::string, SealedFile> left = std::exchange(plain.files, {});
    for (size_t dropped = 0; !left.empty(); ++dropped) {
      std::erase_if(left, [&](const auto& entry) {
        const auto& [name, file] = entry;
        const std::vector<fs::path> endings = EndingsOf(name);
        if (dropped < endings.size()) {
          return InputExists(top_ / endings[dropped]) &&
                 plain.files.try_emplace(endings[dropped], file).first->second.digest == file.digest;
        }
        if (!endings.empty()) plain.files.try_emplace(endings[0], file);
        return true;
      });
    }
  }

  // Only a publish knows whether it reads what lay beside them. For each folder, the last loss of a folder in
  // it will do. But a --skip may excuse one file and not another, so each series of names keeps its first
  // and last.
  void NoteWhatHasGone(const SumsFile& earlier) {
    std::map<fs::path, int64_t> first_written;  // By folder, at any depth.
    for (const fs::path& path : watch_.files()) {
      const int64_t save = list_.files.at(path.lexically_relative(top_)).written_in;
      for (fs::path folder = path; folder != top_;) {
        folder = folder.parent_path();
        int64_t& first = first_written.try_emplace(folder, save).first->second;
        first = std::min(first, save);
      }
    }
    if (first_written.empty()) return;
    using Losses = std::map<int64_t, std::vector<std::string>>;  // By save.
    std::map<std::pair<fs::path, std::optional<std::string>>, Losses> series;
    const auto note = [&](const std::string& name, int64_t save) {
      const fs::path file = top_ / name;
      if (list_.files.contains(name) || CheckNotLost({}, file, {}).ok()) return;
      fs::path folder = file.parent_path();
      while (!first_written.contains(folder) && folder.has_relative_path()) folder = folder.parent_path();
      const auto first = first_written.find(folder);
      if (first == first_written.end() || first->second >= save) return;
      const std::string own = file.filename();
      const std::string stem = own.substr(0, own.find_first_of("0123456789"));
      series[{folder, folder == file.parent_path() ? std::optional(stem) : std::nullopt}][save].push_back(
          name);
    };
    for (const std::string& name : std::views::keys(earlier.files)) note(name, list_.save);
    for (const auto& [name, save] : earlier.gone) note(name, save);
    for (const auto& [key, losses] : series) {
      for (const auto& [save, names] : {*losses.rbegin(), key.second ? *losses.begin() : *losses.rbegin()}) {
        for (const std::string& name : names) list_.gone[name] = save;
      }
    }
  }

  // It may be of this very save. One that has none of the files is about others.
  bool IsAnotherToolsList(const SumsFile& earlier) const {
    const auto is_here = [this](const auto& file) { return list_.files.contains(file.first); };
    return !earlier.is_seal && !earlier.is_export && std::ranges::any_of(earlier.files, is_here);
  }

  // Another tool's list is of this save if it has all the data. What it leaves out may be of any other.
  bool EndedASave(const SumsFile& earlier) const {
    const auto is_listed = [&](const fs::path& file) {
      return earlier.files.contains(file.lexically_relative(top_));
    };
    return earlier.is_seal || earlier.is_export || !std::ranges::all_of(watch_.files(), is_listed);
  }

  // Other bytes need a write that came after the list. Within the list's own tick of the clock, one may not
  // show. Another tool's list may be of this save, whatever the times.
  Status CheckNoneIsDamaged(const SumsFile& earlier, int64_t listed_ns) const {
    for (const fs::path& path : watch_.files()) {
      const auto before = earlier.files.find(path.lexically_relative(top_));
      if (before == earlier.files.end()) continue;
      const SealedFile& now = list_.files.at(before->first);
      const bool may_be_written =
          ModifiedNs(now) >= listed_ns || (before->second.times && !HasTime(now, ModifiedNs(before->second)));
      if (strcasecmp(now.digest.c_str(), before->second.digest.c_str()) == 0 ||
          ((earlier.is_seal || earlier.is_export) && may_be_written))
        continue;
      return Error(Code::kInvalidArgument, path, " does not match its checksum in ", top_ / kSumsFile,
                   ", so it may be damaged. If it is of a later save, seal with --as-is");
    }
    return {};
  }

  // Whether anything that could be data was added, or has other bytes.
  bool HasNews(const SumsFile& earlier) const {
    return std::ranges::any_of(watch_.files(), [&](const fs::path& file) {
      const auto before = earlier.files.find(file.lexically_relative(top_));
      return before == earlier.files.end() || before->second.digest != list_.files.at(before->first).digest;
    });
  }

  Status CheckHasLostNothing(const SumsFile& earlier) const {
    for (const auto& [name, before] : earlier.files) {
      if (const Status lost = CheckNotLost(top_ / kSumsFile, top_ / name, {}); !lost.ok())
        return Error(lost.code(), lost.message(), ". If it was removed on purpose, seal with --as-is");
    }
    return {};
  }

  // A marker that came between the earlier seal and this save's files is that of a job which marks after it
  // seals. It has yet to be renewed, so a publish must go by the time that it has then.
  void LeaveLateMarkersUndated(const SumsFile& earlier, int64_t listed_ns) {
    int64_t begun_ns = std::numeric_limits<int64_t>::max();
    for (const fs::path& path : watch_.files()) {
      const SealedFile& file = list_.files.at(path.lexically_relative(top_));
      if (file.written_in == list_.save) begun_ns = std::min(begun_ns, ModifiedNs(file));
    }
    for (auto& [name, file] : list_.files) {
      if (!SaysFinished(name)) continue;
      if (file.written_in == list_.save ? listed_ns <= ModifiedNs(file) && ModifiedNs(file) < begun_ns
                                        : !earlier.files.at(name).times)
        file.times.reset();
    }
  }

  Status AddFolder(const fs::path& folder) {
    const fs::path real = RealPath(folder);
    if (!entered_.insert(real).second) return {};
    SHEAF_ASSIGN(const Listing listing, ListFolder(folder, watch_));
    const size_t files_before = files_.size();
    for (const fs::path& file : listing.files) {
      SHEAF_TRY(watch_.AddFile(file));
      SHEAF_TRY(AddFile(file));
      // Those formats have checksums of their own.
      if (!as_is_ && !IsTorchCheckpointFile(file) && file.extension() != ".npz") watch_.RequireNoHole(file);
    }
    for (const auto* others : {&listing.not_data, &listing.by_products}) {
      for (const fs::path& entry : *others) {
        if (IsFinishedFile(entry)) SHEAF_TRY(AddFile(entry));
      }
    }
    for (const fs::path& inner : listing.folders) SHEAF_TRY(AddFolder(inner));
    const std::string name = folder.lexically_relative(top_);
    if (files_.size() == files_before && CanBeListed(name)) list_.empty_folders.insert(name);
    entered_.erase(real);
    return {};
  }

  bool IsFinishedFile(const fs::path& entry) {
    std::error_code ignored;
    return entry != top_ / kSumsFile && !entry.filename().native().starts_with(kUnfinishedSums) &&
           fs::is_regular_file(entry, ignored) && writers_.Find(entry) != WriterSearch::Outcome::kWriter;
  }

  static bool CanBeListed(const std::string& name) {
    return name.find_first_of("\r\n") == std::string::npos && !name.ends_with(' ') && !name.ends_with('\t');
  }

  Status AddFile(const fs::path& file) {
    if (!CanBeListed(file.lexically_relative(top_))) {
      return Error(Code::kInvalidArgument, "no list can name '", file,
                   "', which has a line break or ends in a space; rename it");
    }
    files_.push_back(file);
    return {};
  }

  const fs::path top_;
  const bool as_is_;
  SumsFile list_;
  FileWatch watch_;  // What could be data.
  WriterSearch writers_;
  std::set<fs::path> entered_;  // The folders above the present one, to which a link may lead back.
  std::vector<fs::path> files_;
};

}  // namespace

Result<Sealed> SealFolder(const fs::path& folder, const std::function<bool()>& interrupted, bool as_is) {
  if (IsInS3(folder))
    return Error(Code::kInvalidArgument, "only a local folder can be sealed: seal it, and then copy it to ",
                 folder);
  SHEAF_ASSIGN(const bool is_folder, StorageOf(folder).IsFolder(folder));
  if (!is_folder)
    return Error(Code::kInvalidArgument, folder, " is not a folder: seal the one that holds it");
  return Sealer(RealPath(folder), as_is).Run(interrupted);
}

Status WriteSums(const fs::path& folder, SumsFile sums, std::string_view title) {
  const fs::path list = folder / kSumsFile;
  const fs::path unfinished = folder / Cat(kUnfinishedSums, Uid::New());
  const Fd file(open(unfinished.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
  if (!file.valid()) return ErrnoError(Cat("cannot write ", list));
  struct stat born{};
  const bool is_dated = fstat(file.get(), &born) == 0;
  sums.modified_ns = (born.st_mtim.tv_sec * 1'000'000'000) + born.st_mtim.tv_nsec;
  Status written = WriteAll(file, AsBytes(SumsText(sums, title)), list.native());
  // If this fails, the list only passes for a copy.
  if (is_dated) futimens(file.get(), std::array{born.st_mtim, born.st_mtim}.data());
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
