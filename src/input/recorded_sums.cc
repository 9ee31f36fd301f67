#include "input/recorded_sums.h"

#include <openssl/evp.h>
#include <zlib.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <functional>
#include <map>
#include <optional>
#include <sstream>

#include "base/clock.h"
#include "input/checkpoint.h"
#include "input/export_format.h"
#include "input/file_digest.h"
#include "input/not_data.h"
#include "input/storage.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPollPeriod = 100ms;
constexpr size_t kBlockBytes = size_t{256} << 10;
constexpr size_t kShortestDigest = 32;
constexpr std::string_view kCrcMagic("crc\0", 4);

struct Claim {
  fs::path record;
  fs::path file;
  std::string digest;
  Status if_different;  // If not the usual error.
};

bool HasDigest(std::string_view line) {
  return !std::ranges::search_n(line, kShortestDigest, true, {}, [](unsigned char c) {
            return std::isxdigit(c) != 0;
          }).empty();
}

// Reads a file from its start. After a failure it is at its end.
class Stream {
 public:
  // `poll` is called before each read, and may fail it.
  Stream(const fs::path& path, std::function<Status()> poll)
      : file_(OpenDataFile(path)), poll_(std::move(poll)), status_(file_.status()) {}

  const Status& status() const { return status_; }
  bool has_more() const { return status_.ok() && (next_ < block_.size() || read_ < (*file_)->stamp().bytes); }

  // Up to `bytes` more.
  std::string Take(size_t bytes) {
    std::string taken;
    while (taken.size() < bytes && has_more()) {
      if (next_ == block_.size()) Fill();
      const size_t some = std::min(bytes - taken.size(), block_.size() - next_);
      taken.append(block_, std::exchange(next_, next_ + some), some);
    }
    return taken;
  }

 private:
  void Fill() {
    block_.resize(std::min<uint64_t>(kBlockBytes, (*file_)->stamp().bytes - read_));
    status_ = poll_();
    if (status_.ok()) status_ = (*file_)->Read(read_, std::as_writable_bytes(std::span(block_)));
    read_ += block_.size();
    next_ = 0;
  }

  Result<std::unique_ptr<InputFile>> file_;
  std::function<Status()> poll_;
  Status status_;
  uint64_t read_ = 0;
  std::string block_;
  size_t next_ = 0;
};

uint32_t BigEndian(std::string_view bytes) {
  uint32_t value = 0;
  for (const unsigned char byte : bytes) value = value << 8 | byte;
  return value;
}

Status Mismatch(const fs::path& record, const fs::path& file) {
  return Error(Code::kInvalidArgument, NormalPath(file), " does not match its checksums in ", record);
}

// `sums` has a CRC-32 for each `step` bytes.
bool HasTheseCrcs(Stream& data, Stream& sums, size_t step) {
  while (true) {
    uLong crc = 0;
    size_t taken = 0;
    while (taken < step && data.has_more()) {
      const std::string block = data.Take(std::min(step - taken, kBlockBytes));
      crc = crc32_z(crc, reinterpret_cast<const Bytef*>(block.data()), block.size());
      taken += block.size();
    }
    const std::string recorded = sums.Take(sizeof(uint32_t));
    if (taken == 0) return recorded.empty();
    if (recorded.size() != sizeof(uint32_t) || BigEndian(recorded) != crc) return false;
  }
}

bool IsFile(const fs::path& path) { return InputExists(path) && InputIsFile(path); }

// Files and folders are known by their real paths, whichever way a list or the caller spells them.
class SumChecker {
 public:
  SumChecker(const std::vector<fs::path>& files, const std::vector<fs::path>& folders,
             const std::set<std::string>& skip, const std::function<bool()>& interrupted)
      : skip_(skip), interrupted_(interrupted) {
    for (const fs::path& file : files) {
      files_[RealPath(file)].push_back(file);
      file_names_.insert(file.filename());
    }
    for (const fs::path& folder : folders) folders_.insert(RealPath(folder));
    for (const fs::path& folder : folders) {
      if (!folders_.contains(RealPath(NormalPath(folder).parent_path()))) top_ = RealPath(folder);
    }
    std::set<fs::path> seen;
    const auto add_place = [&](const fs::path& place) {
      if (seen.insert(RealPath(place)).second) places_.push_back(place);
    };
    for (const fs::path& folder : folders) add_place(NormalPath(folder));
    for (const auto* paths : {&files, &folders}) {
      for (const fs::path& path : *paths) add_place(NormalPath(path).parent_path());
    }
    for (const auto* paths : {&files, &folders}) {
      for (const fs::path& path : *paths) add_place(RealPath(path).parent_path());
    }
  }

  Result<RecordedSums> Run(const std::vector<fs::path>& files, const std::vector<fs::path>& folders) {
    SHEAF_ASSIGN(const std::set<fs::path> records, FindRecords());
    SHEAF_ASSIGN(Seals seals, CheckSealedNames(files, folders, records, skip_));
    for (const fs::path& record : records) {
      if (record.filename() != kSumsFile || !seals.seen.contains(RealPath(record.parent_path())))
        SHEAF_TRY(AdviseSkipping(record, Check(record)));
    }
    result_.seals = std::move(seals.binding);
    const std::set<fs::path> sealed = AddClaimsOfSeals(files);
    // Another day's list has the same names, so these only speak for files that no other list has.
    std::set<fs::path> vouched = result_.matched;
    vouched.insert(sealed.begin(), sealed.end());
    for (const auto& [record, entries] : from_inside_)
      SHEAF_TRY(AdviseSkipping(record, CheckFromInside(record, entries, vouched)));
    SHEAF_TRY(ForEachFile(to_read_, interrupted_, [this](size_t position, const GoOn& go_on) {
      return AdviseSkipping(claims_[position].record, CheckClaim(position, go_on));
    }));
    // A seal lists whatever it finds, so it does not make up for what another list leaves out.
    for (const auto& [record, listed] : result_.lists) {
      SHEAF_TRY(CheckNoneLeftOut(record, listed));
      result_.is_partial |= NamesRecord(skip_, NameToSkipRest(record));
    }
    result_.matched.insert(sealed.begin(), sealed.end());
    result_.is_partial |= !result_.seals.empty() && NamesRecord(skip_, NameToSkipRest(kSumsFile));
    return std::move(result_);
  }

 private:
  Status Poll() {
    if (!interrupted_ || Now() < next_poll_) return {};
    next_poll_ = Now() + kPollPeriod;
    return interrupted_() ? Error(Code::kCancelled, "interrupted") : Status();
  }

  Result<std::set<fs::path>> FindRecords() {
    std::set<fs::path> records;
    for (const fs::path& place : places_) {
      const Result<std::vector<fs::path>> entries = StorageOf(place).ListFiles(place);
      // Such as what is above a bucket. S3 lists even an empty prefix, so its 404 is a failure.
      if (entries.status().code() == Code::kNotFound && !IsInS3(place)) continue;
      if (entries.status().code() == Code::kPermissionDenied) {
        result_.notices.push_back(Cat("passed over (may not be listed): any checksums in ", place));
        continue;
      }
      SHEAF_TRY(entries.status());
      for (const fs::path& path : *entries) {
        if (IsChecksumFile(path) && !NamesRecord(skip_, path.filename())) records.insert(path);
      }
    }
    return records;
  }

  // Gives those of `files` that a seal has.
  std::set<fs::path> AddClaimsOfSeals(const std::vector<fs::path>& files) {
    std::map<fs::path, const fs::path*> read;
    for (const fs::path& file : files) read[NormalPath(file)] = &file;
    std::set<fs::path> sealed;
    for (const auto& [folder, seal] : result_.seals) {
      for (const auto& [top, is_above] : seal.tops) {
        if (!is_above) result_.records.insert(top / kSumsFile);
      }
      for (const auto& [file, listed] : seal.files) {
        const auto name = read.find(file);
        if (name == read.end()) continue;
        sealed.insert(*name->second);
        AddClaim(*name->second, {folder / kSumsFile, file, listed.digest});
      }
    }
    return sealed;
  }

  // The file is read later, beside the others.
  void AddClaim(const fs::path& to_read, Claim claim) {
    if (!claimed_.emplace(to_read, claim.digest).second) return;
    to_read_.push_back(to_read);
    claims_.push_back(std::move(claim));
  }

  bool IsInput(const fs::path& real) const { return files_.contains(real) || folders_.contains(real); }

  // Whether it is certain to be about the input, and not just beside it.
  bool Concerns(const fs::path& record) const {
    return folders_.contains(RealPath(record.parent_path())) || IsInput(RealPath(SubjectOf(record)));
  }

  bool IsAboutSomethingElse(const fs::path& record) const {
    return record.has_extension() && !Concerns(record) && InputExists(SubjectOf(record));
  }

  Status Check(const fs::path& record) {
    if (record.extension() == ".crc") return Concerns(record) ? CheckCrcs(record) : Status();
    Result<std::string> text = ReadInputText(record, kMaxListBytes);
    if (!text.ok()) return IsAboutSomethingElse(record) ? Status() : text.status();
    std::ranges::replace(*text, '\0', '\n');
    std::ranges::replace(*text, '\r', '\n');
    std::istringstream lines(*text);
    Status unknown = Error(Code::kInvalidArgument, record,
                           " is cut short, or has checksums in a form that Sheaf cannot check");
    const bool concerns = Concerns(record);
    const bool could_concern = !IsAboutSomethingElse(record);
    std::set<fs::path> names;
    size_t counted = 0;
    for (std::string line; std::getline(lines, line);) {
      if (line.starts_with(kSumsCount))
        std::from_chars(line.data() + kSumsCount.size(), line.data() + line.size(), counted);
      if (line.empty() || line.starts_with('#')) continue;
      const std::optional<SumsLine> entry = ParseSumsLine(line);
      // A list that was cut short may end in the start of a digest.
      const bool is_cut = line.find_first_not_of(kHexDigits) == std::string::npos;
      if (entry && (record.has_extension() || !entry->name.empty())) {
        // What is left of a name may be that of a folder, or of an earlier file.
        if (counted == 0 || !lines.eof() || IsFile(record.parent_path() / entry->name))
          names.insert(entry->name);
        SHEAF_TRY(CheckEntry(record, *entry, could_concern && !concerns));
      } else if ((concerns && (is_cut || HasDigest(line))) || (could_concern && NamesAFile(line))) {
        return unknown;
      }
    }
    const size_t entries = names.size();
    result_.of_export |= text->starts_with(kExportSumsTitle) && result_.lists.contains(record);
    if (entries < counted && result_.lists.contains(record) && !NamesRecord(skip_, NameToSkipRest(record))) {
      return Error(Code::kInvalidArgument, record, " lists ", entries, " of the ",
                   result_.of_export ? "export" : "seal", "'s ", counted,
                   " files. If the others were left out on purpose, give ", SkipFlag(NameToSkipRest(record)));
    }
    return concerns && entries == 0 ? unknown : Status();
  }

  bool NamesAFile(const std::string& line) const {
    return std::ranges::any_of(file_names_,
                               [&](const std::string& name) { return line.find(name) != std::string::npos; });
  }

  Status CheckCrcs(const fs::path& record) {
    Stream sums(record, [this] { return Poll(); });
    const bool has_magic = sums.Take(kCrcMagic.size()) == kCrcMagic;
    const uint32_t step = BigEndian(sums.Take(sizeof(uint32_t)));
    // Hadoop ignores any other, too.
    if (!has_magic || step == 0 || !record.stem().string().starts_with('.')) return sums.status();
    const fs::path* name = Match(record, SubjectOf(record));
    if (name == nullptr) return CheckUnread(record, SubjectOf(record));
    Stream data(*name, [this] { return Poll(); });
    const bool same = HasTheseCrcs(data, sums, step);
    SHEAF_TRY(sums.status());
    SHEAF_TRY(data.status());
    return same ? Status() : Mismatch(record, SubjectOf(record));
  }

  // The list may have been made in a folder further up, before its own was moved, or inside the folder that
  // it is named after.
  Status CheckEntry(const fs::path& record, const SumsLine& entry, bool maybe_from_inside) {
    const fs::path subject = SubjectOf(record);
    if (entry.name.empty()) return CheckDigest(record, subject, entry);
    const bool names_folder = folders_.contains(RealPath(subject));
    std::optional<fs::path> lost;
    const fs::path relative = entry.name.relative_path().lexically_normal();
    for (const fs::path& rest : EndingsOf(entry.name)) {
      if (names_folder && IsFile(subject / rest)) return CheckFound(record, subject / rest, entry, lost);
      const fs::path file = record.parent_path() / rest;
      const bool could_be_it = !lost || LiesInInput(file) || files_.contains(RealPath(file));
      if (could_be_it && IsFile(file)) return CheckFound(record, file, entry, lost);
      if (!lost && LiesInInput(file)) lost = file;
      if (!lost && names_folder && InputExists(subject / *rest.begin())) lost = subject / rest;
    }
    if (files_.contains(RealPath(subject))) return CheckDigest(record, subject, entry);
    if (lost || names_folder) return CheckDigest(record, lost.value_or(subject / relative), entry);
    if (maybe_from_inside && !top_.empty()) from_inside_[record].push_back({entry.digest, top_ / relative});
    return {};
  }

  // A file that is not read stands in for a longer name, which is `lost`, only if it has that one's bytes.
  Status CheckFound(const fs::path& record, const fs::path& file, const SumsLine& entry,
                    const std::optional<fs::path>& lost) {
    if (!lost || files_.contains(RealPath(file))) return CheckDigest(record, file, entry);
    if (Status missing = CheckNotLost(record, *lost, skip_); !missing.ok())
      AddClaim(file, {record, file, entry.digest, std::move(missing)});
    return {};
  }

  // For a list beside the input whose names fit nothing there, but may have been taken inside it.
  Status CheckFromInside(const fs::path& record, const std::vector<SumsLine>& entries,
                         const std::set<fs::path>& vouched) {
    const bool adds_something = std::ranges::any_of(entries, [&](const SumsLine& entry) {
      const auto file = files_.find(RealPath(entry.name));
      return file != files_.end() && !vouched.contains(file->second[0]);
    });
    if (!adds_something) return {};
    for (const SumsLine& entry : entries) SHEAF_TRY(CheckDigest(record, entry.name, entry));
    return {};
  }

  // A list that was cut at the end of a line is a valid list. Only the files that it leaves out show the cut.
  Status CheckNoneLeftOut(const fs::path& record, const std::set<fs::path>& listed) const {
    const std::string flag = NameToSkipRest(record);
    const bool is_one_files = listed.size() == 1 && listed.begin()->stem() == record.stem();
    if (is_one_files || NamesRecord(skip_, flag)) return {};
    const fs::path subject = RealPath(SubjectOf(record));
    const fs::path scope = folders_.contains(subject) ? subject : RealPath(record.parent_path());
    const auto is_inside = [&](const fs::path& path) {
      return path.native().starts_with((scope / "").native());
    };
    for (const auto& [real, names] : files_) {
      const fs::path& file = names[0];
      if (result_.matched.contains(file) || DescribesFiles(file) || ChoosesParts(file)) continue;
      if (!is_inside(real) && !is_inside(RealPath(NormalPath(file).parent_path()) / file.filename()))
        continue;
      return Error(
          Code::kInvalidArgument, record, " does not list ", file,
          ", so it may be cut short, or that file may be of another run. If it is meant to list only "
          "some files, give ",
          SkipFlag(flag));
    }
    return {};
  }

  bool LiesInInput(const fs::path& file) const {
    for (fs::path above = RealPath(file); above.has_relative_path();) {
      above = above.parent_path();
      if (folders_.contains(above)) return true;
    }
    return false;
  }

  Status CheckDigest(const fs::path& record, const fs::path& file, const SumsLine& entry) {
    const fs::path* name = Match(record, file);
    if (name == nullptr) return CheckUnread(record, file);
    AddClaim(*name, {record, file, entry.digest});
    return {};
  }

  Status CheckClaim(size_t position, const GoOn& go_on) const {
    const auto& [record, file, digest, if_different] = claims_[position];
    SHEAF_ASSIGN(const std::unique_ptr<InputFile> opened, OpenDataFile(to_read_[position]));
    SHEAF_ASSIGN(const std::string found, DigestOfFile(*opened, AlgorithmOf(digest), go_on));
    const auto lower = [](unsigned char c) { return std::tolower(c); };
    if (std::ranges::equal(found, digest, {}, {}, lower)) return {};
    return if_different.ok() ? Mismatch(record, file) : if_different;
  }

  // If the file is one of the input's, notes that the record has it, and gives the caller's name for it.
  const fs::path* Match(const fs::path& record, const fs::path& file) {
    const auto read = files_.find(RealPath(file));
    if (read == files_.end()) return nullptr;
    result_.records.insert(record);
    result_.matched.insert(read->second.begin(), read->second.end());
    if (RealPath(SubjectOf(record)) != read->first) {
      for (const fs::path& name : read->second) result_.lists[record].insert(NormalPath(name));
    }
    return read->second.data();
  }

  Status CheckUnread(const fs::path& record, const fs::path& file) const {
    return LiesInInput(file) ? CheckNotLost(record, file, skip_) : Status();
  }

  const std::set<std::string>& skip_;
  const std::function<bool()>& interrupted_;
  Time next_poll_;
  std::map<fs::path, std::vector<fs::path>> files_;  // With the caller's names for each.
  std::set<std::string> file_names_;
  std::set<fs::path> folders_;
  fs::path top_;  // The folder that holds the others, if there are any.
  std::vector<fs::path> places_;
  std::map<fs::path, std::vector<SumsLine>> from_inside_;
  std::vector<fs::path> to_read_;
  std::vector<Claim> claims_;  // For each of those.
  std::set<std::pair<fs::path, std::string>> claimed_;
  RecordedSums result_;
};

}  // namespace

bool IsChecksumFile(const fs::path& file) {
  return NameMatches(file,
                     {"*.crc", "*.md5", "*.md5sum", "*.sha1", "*.sha256", "*.sha512", "*.sha*sum", "MD5SUMS",
                      "MD5SUMS.txt", "SHA*SUMS", "SHA*SUMS.txt", "CHECKSUMS", "CHECKSUMS.txt"});
}

fs::path SubjectOf(const fs::path& record) {
  const std::string stem = record.stem().string();
  return record.parent_path() /
         (record.extension() == ".crc" && stem.starts_with('.') ? stem.substr(1) : stem);
}

Result<RecordedSums> CheckRecordedSums(const std::vector<fs::path>& files,
                                       const std::vector<fs::path>& folders,
                                       const std::set<std::string>& skip,
                                       const std::function<bool()>& interrupted) {
  return SumChecker(files, folders, skip, interrupted).Run(files, folders);
}

}  // namespace sheaf
