#include "s3/s3_storage.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <deque>
#include <future>

#include "base/hash.h"
#include "s3/client.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kPageBytes = uint64_t{32} << 10;  // Requests are for whole pages.
constexpr uint64_t kLargestRequest = uint64_t{8} << 20;
constexpr uint64_t kShortestRun = uint64_t{512} << 10;
constexpr size_t kRequestsAtOnce = 6;

S3Path Split(const fs::path& path) {
  std::string rest = path.native().substr(kS3Scheme.size());
  rest.erase(rest.find_last_not_of('/') + 1);
  const size_t slash = rest.find('/');
  return {rest.substr(0, slash), slash == std::string::npos ? "" : rest.substr(slash + 1)};
}

// An ETag names an object's state, but does not vouch for the bytes that arrive. Headers, checksums and rows
// are read in separate passes, so each pass must get what the others got. Any thread may call.
class SeenBytes {
 public:
  // `bytes` are whole pages of the object, from `begin` on. False if one differs from an earlier read.
  bool Agree(uint64_t begin, std::string_view bytes) {
    for (size_t at = 0; at < bytes.size(); at += kPageBytes) {
      const uint64_t sum = Checksum(bytes.substr(at, kPageBytes)) | 1U;
      const uint64_t page = (begin + at) / kPageBytes;
      const std::scoped_lock lock(mutex_);
      uint64_t& seen = sums_[page / kPagesPerGroup][page % kPagesPerGroup];
      if (seen != 0 && seen != sum) return false;
      seen = sum;
    }
    return true;
  }

 private:
  static constexpr size_t kPagesPerGroup = 64;

  std::mutex mutex_;
  std::map<uint64_t, std::array<uint64_t, kPagesPerGroup>> sums_;  // Guarded by mutex_. 0 for an unread page.
};

// It reads ahead by as much as has been read in order, so that a header costs one small request, and a table
// streams over several connections.
class S3File final : public InputFile {
 public:
  S3File(S3Client& client, SeenBytes& seen, const fs::path& path, FileStamp stamp)
      : InputFile(path, std::move(stamp)), client_(client), seen_(seen) {}

  Status Read(uint64_t offset, std::span<std::byte> out) override {
    if (offset > stamp().bytes || out.size() > stamp().bytes - offset) return ChangedWhileRead(path());
    run_ = offset == read_to_ ? run_ : 0;
    for (read_to_ = offset; !out.empty();) {
      while (!blocks_.empty() && (read_to_ < blocks_.front().begin || read_to_ >= blocks_.front().end))
        blocks_.pop_front();
      if (blocks_.empty()) Request(read_to_, out.size(), std::launch::deferred);
      while (run_ >= kShortestRun && blocks_.size() < kRequestsAtOnce &&
             blocks_.back().end < std::min(stamp().bytes, read_to_ + run_))
        Request(blocks_.back().end, run_ / 2, std::launch::async);

      const Block& block = blocks_.front();
      const Result<std::string>& bytes = block.bytes.get();
      if (bytes.status().code() == Code::kConflict) return ChangedWhileRead(path());
      if (!bytes.ok()) return bytes.status().Within(Cat("cannot read ", path()));
      const size_t some = std::min<uint64_t>(out.size(), block.end - read_to_);
      std::memcpy(out.data(), bytes->data() + (read_to_ - block.begin), some);
      out = out.subspan(some);
      read_to_ += some;
      run_ += some;
    }
    return {};
  }

  Status CheckUnchanged() override { return {}; }

 private:
  struct Block {
    uint64_t begin = 0;
    uint64_t end = 0;
    std::shared_future<Result<std::string>> bytes;
  };

  void Request(uint64_t from, uint64_t wanted, std::launch when) {
    const uint64_t begin = from - (from % kPageBytes);
    const uint64_t last = from + std::clamp<uint64_t>(wanted, 1, kLargestRequest) - 1;
    const uint64_t end = std::min(last - (last % kPageBytes) + kPageBytes, stamp().bytes);
    blocks_.push_back({begin, end, std::async(when, &S3File::Fetch, this, begin, end)});
  }

  Result<std::string> Fetch(uint64_t begin, uint64_t end) const {
    SHEAF_ASSIGN(std::string bytes, client_.Read(Split(NormalPath(path())), stamp(), begin, end - begin));
    if (seen_.Agree(begin, bytes)) return bytes;
    return Error(Code::kIoError, "the server sent other bytes than before under one ETag, between ", begin,
                 " and ", end);
  }

  S3Client& client_;
  SeenBytes& seen_;
  uint64_t read_to_ = 0;
  uint64_t run_ = 0;          // How much was read in order, up to there.
  std::deque<Block> blocks_;  // Consecutive. Dropping one waits for its request.
};

class S3Storage final : public Storage {
 public:
  S3Storage(Result<S3Settings> settings, std::function<bool()> interrupted)
      : usable_(settings.status()),
        client_(settings.ok() ? *std::move(settings) : S3Settings(), std::move(interrupted)) {}

  Result<std::unique_ptr<InputFile>> Open(const fs::path& file) override {
    SHEAF_ASSIGN(FileStamp stamp, StampOf(file));
    const std::scoped_lock lock(mutex_);
    SeenBytes& seen = seen_[{NormalPath(file), stamp.identity}];
    return std::unique_ptr<InputFile>(std::make_unique<S3File>(client_, seen, file, std::move(stamp)));
  }

  // A policy often allows listing a prefix but not its parent, so that is asked last.
  Result<bool> IsFolder(const fs::path& path) override {
    SHEAF_TRY(CheckSlashes(path));
    if (IsListedObject(path)) return false;
    SHEAF_ASSIGN(const Listed inside, ListOnce(path));
    if (inside->exists) return true;
    SHEAF_ASSIGN(const Listed beside, ListOnce(NormalPath(path).parent_path()));
    if (beside->folders.contains(NormalPath(path).filename())) return true;
    SHEAF_TRY(StampOf(path));
    return false;
  }

  Result<int64_t> ModifiedNs(const fs::path& path) override {
    SHEAF_ASSIGN(const bool is_folder, IsFolder(path));
    if (is_folder) return int64_t{0};
    SHEAF_ASSIGN(const FileStamp stamp, StampOf(path));
    return stamp.modified_ns;
  }

  Result<std::vector<StoredEntry>> List(const fs::path& folder) override {
    SHEAF_ASSIGN(const Listed listing, ListOnce(folder));
    std::vector<StoredEntry> entries;
    const auto add = [&](const std::string& name, bool is_folder) {
      entries.push_back({folder / name, is_folder});
      if (!name.empty() && name != "." && name != ".." && (is_folder || !listing->folders.contains(name)))
        return Status();
      return Error(Code::kInvalidArgument, folder, " has a key that no file could have, with the step '",
                   name, "'");
    };
    for (const std::string& name : listing->folders) SHEAF_TRY(add(name, true));
    for (const auto& [name, stamp] : listing->objects) {
      const bool marks_folder = stamp.bytes == 0 && listing->folders.contains(name);
      if (!marks_folder) SHEAF_TRY(add(name, false));
    }
    return entries;
  }

  Result<std::vector<fs::path>> ListFiles(const fs::path& folder) override {
    SHEAF_ASSIGN(const Listed listing, ListOnce(folder));
    std::vector<fs::path> files;
    for (const auto& [name, stamp] : listing->objects) files.push_back(folder / name);
    return files;
  }

  Status Refresh() override {
    const std::scoped_lock lock(mutex_);
    listings_.clear();
    return client_.health().Within("cannot read S3");
  }

 private:
  using Listed = std::shared_ptr<const S3Listing>;

  Result<Listed> ListOnce(const fs::path& folder) {
    SHEAF_TRY(usable_.Within(Cat("cannot read ", folder)));
    if (!IsInS3(folder) || Split(folder).bucket.empty())
      return Error(Code::kInvalidArgument, folder, " names no bucket: give s3://BUCKET/PREFIX");
    const std::scoped_lock lock(mutex_);
    const fs::path normal = NormalPath(folder);
    if (const auto known = listings_.find(normal); known != listings_.end()) return known->second;
    Result<S3Listing> listing = client_.List(Split(normal));
    if (!listing.ok()) return listing.status().Within(Cat("cannot list ", folder));
    return listings_[normal] = std::make_shared<const S3Listing>(*std::move(listing));
  }

  // Two slashes are read as one, as on a disk, unless keys with both may exist.
  Status CheckSlashes(const fs::path& path) {
    const std::string& text = path.native();
    for (size_t at = text.find("//", kS3Scheme.size()); at != std::string::npos;
         at = text.find("//", at + 2)) {
      const Result<Listed> above = ListOnce(text.substr(0, at));
      if (above.ok() && !(*above)->folders.contains("")) continue;
      const Status why =
          above.ok() ? Error(Code::kInvalidArgument, "keys with those cannot be read") : above.status();
      return why.Within(Cat(path, " has two slashes in a row"));
    }
    return {};
  }

  bool IsListedObject(const fs::path& path) {
    const std::scoped_lock lock(mutex_);
    const auto beside = listings_.find(NormalPath(path).parent_path());
    return beside != listings_.end() && beside->second->objects.contains(path.filename()) &&
           !beside->second->folders.contains(path.filename());
  }

  Result<FileStamp> StampOf(const fs::path& file) {
    SHEAF_ASSIGN(const Listed listing, ListOnce(NormalPath(file).parent_path()));
    const auto object = listing->objects.find(file.filename());
    if (object == listing->objects.end())
      return Error(Code::kNotFound, "cannot read ", file, ": there is no such object or prefix");
    if (object->second.identity.empty() && object->second.bytes > 0)
      return Error(Code::kInvalidArgument, file, " has no ETag, so a change to it would go unnoticed");
    return object->second;
  }

  const Status usable_;
  S3Client client_;
  std::mutex mutex_;
  std::map<fs::path, Listed> listings_;                         // Guarded by mutex_.
  std::map<std::pair<fs::path, std::string>, SeenBytes> seen_;  // By path and ETag. Guarded by mutex_.
};

}  // namespace

std::unique_ptr<Storage> MakeS3Storage(Result<S3Settings> settings, std::function<bool()> interrupted) {
  return std::make_unique<S3Storage>(std::move(settings), std::move(interrupted));
}

}  // namespace sheaf
