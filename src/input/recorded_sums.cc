#include "input/recorded_sums.h"

#include <openssl/evp.h>
#include <zlib.h>

#include <algorithm>
#include <cctype>
#include <optional>
#include <sstream>

#include "input/file_digest.h"
#include "input/not_data.h"
#include "input/storage.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

constexpr size_t kBlockBytes = size_t{256} << 10;
constexpr uint64_t kMaxListBytes = uint64_t{256} << 20;
constexpr const char* kHexDigits = "0123456789abcdefABCDEF";
constexpr size_t kShortestDigest = 32;
constexpr std::string_view kCrcMagic("crc\0", 4);

// One line of a list. The name is empty if the line has only a digest.
struct Entry {
  std::string digest;
  fs::path name;
};

// By its length, since SHA*SUMS may be any of them.
const EVP_MD* AlgorithmOf(std::string_view digest) {
  if (digest.find_first_not_of(kHexDigits) != std::string_view::npos) return nullptr;
  for (const EVP_MD* each : {EVP_md5(), EVP_sha1(), EVP_sha224(), EVP_sha256(), EVP_sha384(), EVP_sha512()}) {
    if (2 * static_cast<size_t>(EVP_MD_get_size(each)) == digest.size()) return each;
  }
  return nullptr;
}

// "DIGEST  NAME", "DIGEST *NAME", "DIGEST", or "SHA256 (NAME) = DIGEST".
std::optional<Entry> ParseLine(std::string line) {
  line.erase(line.find_last_not_of(" \r") + 1);
  const size_t end = std::min(line.find_first_of(" \t"), line.size());
  if (AlgorithmOf(line.substr(0, end)) != nullptr) {
    const std::string name = line.substr(std::min(line.find_first_not_of(" \t*", end), line.size()));
    return Entry{line.substr(0, end), name == "-" ? "" : name};
  }
  const size_t open = line.find('(');
  const size_t close = line.rfind(')');
  const std::string digest = line.substr(line.rfind(' ') + 1);
  if (open >= close || close == std::string::npos || AlgorithmOf(digest) == nullptr) return std::nullopt;
  return Entry{digest, line.substr(open + 1, close - open - 1)};
}

bool HasDigest(std::string_view line) {
  return !std::ranges::search_n(line, kShortestDigest, true, {}, [](unsigned char c) {
            return std::isxdigit(c) != 0;
          }).empty();
}

// Reads a file from its start. After a failure it is at its end.
class Stream {
 public:
  explicit Stream(const fs::path& path) : file_(OpenDataFile(path)), status_(file_.status()) {}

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
    status_ = (*file_)->Read(read_, std::as_writable_bytes(std::span(block_)));
    read_ += block_.size();
    next_ = 0;
  }

  Result<std::unique_ptr<InputFile>> file_;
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

bool HasThisDigest(Stream& data, const std::string& digest) {
  FileDigest found(AlgorithmOf(digest));
  while (data.has_more()) found.Add(data.Take(kBlockBytes));
  return std::ranges::equal(found.Hex(), digest, {}, {}, [](unsigned char c) { return std::tolower(c); });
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

bool IsFile(const fs::path& path) {
  const Result<bool> is_folder = StorageOf(path).IsFolder(path);
  return is_folder.ok() && !*is_folder;
}

class SumChecker {
 public:
  SumChecker(const std::vector<fs::path>& files, const std::vector<fs::path>& folders) {
    for (const fs::path& file : files) files_.insert(NormalPath(file));
    for (const fs::path& folder : folders) folders_.insert(NormalPath(folder));
  }

  std::set<fs::path> FindRecords() const {
    std::set<fs::path> places = folders_;
    for (const auto* paths : {&files_, &folders_}) {
      for (const fs::path& path : *paths) places.insert(path.parent_path());
    }
    std::set<fs::path> records;
    for (const fs::path& place : places) {
      // The input's own folders have been listed already, and the others may be closed to us.
      const Result<std::vector<StoredEntry>> entries = StorageOf(place).List(place);
      if (!entries.ok()) continue;
      for (const StoredEntry& entry : *entries) {
        if (IsChecksumFile(entry.path) && IsFile(entry.path)) records.insert(entry.path);
      }
    }
    return records;
  }

  // Says whether the record covers any file that is read.
  Result<bool> Check(const fs::path& record) const {
    if (record.extension() == ".crc") {
      Stream sums(record);
      const Result<bool> used = CheckCrcs(record, sums);
      return sums.status().ok() || !Concerns(record) ? used : sums.status();
    }
    const Result<std::string> text = ReadInputText(record, kMaxListBytes);
    if (!text.ok()) return Concerns(record) ? text.status() : Result<bool>(false);
    std::istringstream lines(*text);
    return CheckList(record, lines);
  }

 private:
  // Whether it is certain to be about the input, and not just beside it.
  bool Concerns(const fs::path& record) const {
    return folders_.contains(record.parent_path()) || files_.contains(fs::path(record).replace_extension());
  }

  Result<bool> CheckCrcs(const fs::path& record, Stream& sums) const {
    const bool has_magic = sums.Take(kCrcMagic.size()) == kCrcMagic;
    const uint32_t step = BigEndian(sums.Take(sizeof(uint32_t)));
    const std::string name = record.stem().string();
    if (!has_magic || step == 0 || !name.starts_with('.')) return false;  // Hadoop ignores it too.
    return CheckFile(record, record.parent_path() / name.substr(1),
                     [&](Stream& data) { return HasTheseCrcs(data, sums, step); });
  }

  Result<bool> CheckList(const fs::path& record, std::istream& lines) const {
    bool used = false;
    for (std::string line; std::getline(lines, line);) {
      if (line.starts_with('#') || !HasDigest(line)) continue;
      const std::optional<Entry> entry = ParseLine(line);
      if (!entry && Concerns(record))
        return Error(Code::kInvalidArgument, record, " has a checksum in a form that Sheaf cannot check");
      if (!entry) continue;
      SHEAF_ASSIGN(const bool checked, CheckFile(record, Find(record, entry->name), [&](Stream& data) {
                     return HasThisDigest(data, entry->digest);
                   }));
      used = used || checked;
    }
    return used;
  }

  // The list may have been made in a folder further up, or before its own was moved.
  fs::path Find(const fs::path& record, const fs::path& name) const {
    if (name.empty()) return fs::path(record).replace_extension();
    const fs::path relative = name.relative_path();
    for (auto first = relative.begin(); first != relative.end(); ++first) {
      fs::path file = record.parent_path();
      for (auto step = first; step != relative.end(); ++step) file /= *step;
      if (IsFile(file)) return NormalPath(file);
    }
    if (files_.contains(fs::path(record).replace_extension())) return fs::path(record).replace_extension();
    return NormalPath(record.parent_path() / name);
  }

  Result<bool> CheckFile(const fs::path& record, const fs::path& file, const auto& matches) const {
    if (files_.contains(file)) {
      Stream data(file);
      const bool same = matches(data);
      SHEAF_TRY(data.status());
      if (same) return true;
      return Error(Code::kInvalidArgument, file, " does not match its checksums in ", record);
    }
    const bool belongs = folders_.contains(record.parent_path()) || folders_.contains(file.parent_path());
    if (!belongs || InputExists(file) || CannotBeData(file, false) || IsAnotherFormatOfModel(file))
      return false;
    return Error(Code::kInvalidArgument, file, " is missing, though ", record, " has its checksum");
  }

  std::set<fs::path> files_;
  std::set<fs::path> folders_;
};

}  // namespace

bool IsChecksumFile(const fs::path& file) {
  return NameMatches(file,
                     {"*.crc", "*.md5", "*.md5sum", "*.sha1", "*.sha256", "*.sha512", "*.sha*sum", "MD5SUMS",
                      "MD5SUMS.txt", "SHA*SUMS", "SHA*SUMS.txt", "CHECKSUMS", "CHECKSUMS.txt"});
}

Result<std::vector<fs::path>> CheckRecordedSums(const std::vector<fs::path>& files,
                                                const std::vector<fs::path>& folders,
                                                const std::set<std::string>& skip) {
  const SumChecker checker(files, folders);
  std::vector<fs::path> used;
  for (const fs::path& record : checker.FindRecords()) {
    if (MatchesAny(skip, record.filename().string())) continue;
    SHEAF_ASSIGN(const bool covers, checker.Check(record));
    if (covers) used.push_back(record);
  }
  return used;
}

}  // namespace sheaf
