#include "shard/guarded_disk.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/hash.h"
#include "protocol/node_messages.h"
#include "store/segment.h"

namespace sheaf {
namespace {

constexpr uint64_t kBlockBytes = 4096;
// A rollback may double each record, and a new record lies beside the old one for a moment.
constexpr uint64_t kLeastRoomFactor = 3;
constexpr uint64_t kRoomFactor = 4;
// XFS creates no file unless it has room for new inodes, and for every tree to split.
constexpr uint64_t kRoomToCreateBytes = uint64_t{1} << 20;

// For the blocks and indexes of some segments of deletes.
constexpr uint64_t kRoomForSegmentsBytes = uint64_t{64} << 10;

constinit thread_local bool lends_room = false;

// A file system cannot compress it away.
std::string Noise(uint64_t block) {
  std::array<uint64_t, kBlockBytes / sizeof(uint64_t)> words{};
  for (size_t i = 0; i < words.size(); ++i) words[i] = Mix((block * words.size()) + i + 1);
  return std::string(AsText(std::as_bytes(std::span(words))));
}

}  // namespace

GuardedDisk::LendRoom::LendRoom(bool lends) { lends_room = lends; }

GuardedDisk::LendRoom::~LendRoom() { lends_room = false; }

template <class Call>
Status GuardedDisk::Watch(Call call) {
  std::unique_lock lock(mutex_);
  const uint64_t number = next_call_++;
  calls_.insert(number);
  lock.unlock();
  Status status = call();
  if (status.code() == Code::kNoSpace)
    status = {Code::kNoSpace, Cat("the disk is full: ", status.message()), Reason::kDiskFull};
  lock.lock();
  calls_.erase(number);
  if (IsDiskFailure(status)) failure_ = status;
  return status;
}

template <class Call>
Status GuardedDisk::WatchRows(Call call) {
  return Watch([&]() -> Status {
    if (room_is_short_) KeepRoom();
    const std::shared_lock lock(rows_mutex_);
    return room_is_short_ ? Error(Code::kNoSpace, "what is left is kept for rollbacks") : call();
  });
}

class GuardedDisk::PlainFile final : public WritableFile {
 public:
  PlainFile(GuardedDisk& disk, std::unique_ptr<WritableFile> file) : disk_(disk), file_(std::move(file)) {}

  void BypassCache() override { file_->BypassCache(); }
  Status Append(std::span<const ByteSpan> pieces) override {
    return disk_.WatchRows([&] { return file_->Append(pieces); });
  }
  Status Flush() override {
    return disk_.WatchRows([&] { return file_->Flush(); });
  }
  Status Sync() override {
    return disk_.WatchRows([&] { return file_->Sync(); });
  }

 private:
  GuardedDisk& disk_;
  std::unique_ptr<WritableFile> file_;
};

// Gathers its content, so that it can be written a second time.
class GuardedDisk::RecordFile final : public WritableFile {
 public:
  RecordFile(GuardedDisk& disk, std::string name) : disk_(disk), name_(std::move(name)) {}

  void BypassCache() override {}
  Status Append(std::span<const ByteSpan> pieces) override {
    for (const ByteSpan piece : pieces) content_ += AsText(piece);
    is_synced_ = false;
    return {};
  }
  Status Flush() override { return Sync(); }
  Status Sync() override {
    if (is_synced_) return {};
    const auto write = ParseSegmentFileName(name_) ? &GuardedDisk::WriteDeletes : &GuardedDisk::WriteRecord;
    SHEAF_TRY(disk_.Watch([&] { return (disk_.*write)(name_, content_); }));
    is_synced_ = true;
    return {};
  }

 private:
  GuardedDisk& disk_;
  std::string name_;
  std::string content_;
  bool is_synced_ = false;
};

class GuardedDisk::Reader final : public ReadableFile {
 public:
  Reader(GuardedDisk& disk, std::unique_ptr<ReadableFile> file) : disk_(disk), file_(std::move(file)) {}

  Status Read(uint64_t offset, size_t size, void* out) override {
    return disk_.Watch([&] { return file_->Read(offset, size, out); });
  }
  Result<const std::byte*> ReadOnce(uint64_t offset, size_t size, std::byte* room) override {
    const std::byte* start = nullptr;
    SHEAF_TRY(disk_.Watch([&]() -> Status {
      SHEAF_ASSIGN(start, file_->ReadOnce(offset, size, room));
      return {};
    }));
    return start;
  }
  Result<uint64_t> Size() override { return file_->Size(); }
  void Preload(uint64_t offset, uint64_t size) override { file_->Preload(offset, size); }
  void DropCache() override { file_->DropCache(); }

 private:
  GuardedDisk& disk_;
  std::unique_ptr<ReadableFile> file_;
};

Result<std::unique_ptr<ReadableFile>> GuardedDisk::Open(const std::string& name) {
  std::unique_ptr<ReadableFile> file;
  SHEAF_TRY(Watch([&]() -> Status {
    SHEAF_ASSIGN(auto opened, env_.Open(name));
    file = std::make_unique<Reader>(*this, std::move(opened));
    return {};
  }));
  return file;
}

Status GuardedDisk::MayChange() const {
  return read_only_ ? Error(Code::kIoError, "the disk may be another cluster's, so it is left as it is")
                    : Status();
}

Result<std::unique_ptr<WritableFile>> GuardedDisk::Create(const std::string& name) {
  SHEAF_TRY(MayChange());
  std::unique_ptr<WritableFile> file;
  if (name.ends_with(".new") || (lends_room && ParseSegmentFileName(name))) {
    file = std::make_unique<RecordFile>(*this, name);
    return file;
  }
  const auto create = [&]() -> Status {
    SHEAF_ASSIGN(auto created, env_.Create(name));
    file = std::make_unique<PlainFile>(*this, std::move(created));
    return {};
  };
  SHEAF_TRY(ParseSegmentFileName(name) ? WatchRows(create) : Watch(create));
  return file;
}

Status GuardedDisk::Overwrite(const std::string& name, ByteSpan content) {
  SHEAF_TRY(MayChange());
  return Watch([&] { return env_.Overwrite(name, content); });
}

Status GuardedDisk::Rename(const std::string& from, const std::string& to) {
  SHEAF_TRY(MayChange());
  return Watch([&]() -> Status {
    SHEAF_TRY(env_.Rename(from, to));
    KeepRoom();
    return {};
  });
}

Status GuardedDisk::Remove(const std::string& name) {
  SHEAF_TRY(MayChange());
  return Watch([&] { return env_.Remove(name); });
}

Status GuardedDisk::SyncFolder() {
  return Watch([&] { return env_.SyncFolder(); });
}

Status GuardedDisk::WriteFile(const std::string& name, std::string_view content, bool sync) {
  SHEAF_ASSIGN(const auto file, env_.Create(name));
  SHEAF_TRY(file->Append(std::array{AsBytes(content)}));
  return sync ? file->Sync() : file->Flush();
}

Status GuardedDisk::WriteRecord(const std::string& name, std::string_view content) {
  Status status = WriteFile(name, content, /*sync=*/true);
  const std::lock_guard lock(room_mutex_);
  record_bytes_[name] = content.size() + kBlockBytes;
  if (status.code() == Code::kNoSpace) {
    const std::lock_guard no_rows(rows_mutex_);
    if (!GiveUpRoom()) return status;
    status = WriteFile(name, content, /*sync=*/true);
  }
  return status.ok() && room_is_short_ ? CheckRoomKeepsInode(name) : status;
}

Status GuardedDisk::WriteDeletes(const std::string& name, std::string_view content) {
  const std::lock_guard lock(room_mutex_);
  FillRoom();
  Status status = WriteFile(name, content, /*sync=*/true);
  const uint64_t needed = content.size() + kRoomToCreateBytes + (2 * BytesOfRecords());
  // With no inode to spare, the segment would keep the room's.
  if (status.code() != Code::kNoSpace || room_bytes_ < needed || !env_.Open(name).ok()) return status;
  const std::lock_guard no_rows(rows_mutex_);
  return GiveUpRoom() ? WriteFile(name, content, /*sync=*/true) : status;
}

bool GuardedDisk::GiveUpRoom() {
  if (!env_.Remove(kRoomFileName).ok()) return false;
  room_is_short_ = true;
  room_bytes_ = 0;
  return true;
}

uint64_t GuardedDisk::BytesOfRecords() const {
  uint64_t records = 0;
  for (const auto& [name, bytes] : record_bytes_) records += bytes;
  return records;
}

// A record that replaces no file frees no inode. So it may not have the last, or no other could be written.
Status GuardedDisk::CheckRoomKeepsInode(const std::string& staged) {
  const auto is_absent = [&](const std::string& name) {
    return env_.Open(name).status().code() == Code::kNotFound;
  };
  if (!is_absent(staged.substr(0, staged.rfind('.'))) || !is_absent(kRoomFileName)) return {};
  Status created = env_.Create(kRoomFileName).status();
  if (created.code() != Code::kNoSpace) return {};
  std::ignore = env_.Remove(staged);
  std::ignore = env_.Create(kRoomFileName);
  return created;
}

void GuardedDisk::KeepRoom() {
  const std::lock_guard lock(room_mutex_);
  FillRoom();
}

// What fits is kept, even if that is not all. Each later record tries again.
void GuardedDisk::FillRoom() {
  if (!room_bytes_) {
    const Result<std::unique_ptr<ReadableFile>> found = env_.Open(kRoomFileName);
    const Result<uint64_t> size = found.ok() ? (*found)->Size() : found.status();
    room_bytes_ = wanted_room_bytes_ = size.ok() ? *size : 0;
  }
  const uint64_t records = BytesOfRecords();
  const uint64_t erased = erased_ids_;
  const uint64_t deletes = erased == 0 ? 0 : kRoomForSegmentsBytes + (erased * sizeof(uint64_t));
  if (wanted_room_bytes_ < kRoomToCreateBytes + (kLeastRoomFactor * records) + deletes)
    wanted_room_bytes_ = kRoomToCreateBytes + (kRoomFactor * records) + (2 * deletes);
  if (*room_bytes_ >= wanted_room_bytes_) return;
  const Result<std::unique_ptr<WritableFile>> file = env_.Create(kRoomFileName);
  Status status = file.status();
  if (file.ok()) {
    uint64_t written = 0;
    while (written < wanted_room_bytes_ &&
           (status = (*file)->Append(std::array{AsBytes(Noise(written))})).ok())
      written += kBlockBytes;
    const Status synced = (*file)->Sync();
    room_bytes_ = synced.ok() ? written : 0;
    if (status.ok()) status = synced;
  }
  room_is_short_ = status.code() == Code::kNoSpace;
}

Status GuardedDisk::ReadProbe(bool from_disk) {
  SHEAF_ASSIGN(const auto file, env_.Open(kProbeFileName));
  if (from_disk) file->DropCache();
  std::string content(kBlockBytes, '\0');
  SHEAF_TRY(file->Read(0, content.size(), content.data()));
  return content == Noise(0) ? Status()
                             : Error(Code::kIoError, "the disk does not keep what is written to it");
}

Status GuardedDisk::Probe() {
  SHEAF_TRY(MayChange());
  const bool was_failing = !failure().ok();
  Status status = Watch([&] {
    Status tried = WriteFile(kProbeFileName, Noise(0), /*sync=*/was_failing);
    if (tried.ok()) tried = ReadProbe(/*from_disk=*/was_failing);
    const Status removed = env_.Remove(kProbeFileName);
    return tried.ok() ? removed : tried;
  });
  const std::lock_guard lock(mutex_);
  if (status.ok() && was_failing) failure_ = {};
  return status;
}

Status GuardedDisk::failure() const {
  const std::lock_guard lock(mutex_);
  return failure_;
}

std::optional<uint64_t> GuardedDisk::OldestCall() const {
  const std::lock_guard lock(mutex_);
  return calls_.empty() ? std::nullopt : std::optional(*calls_.begin());
}

}  // namespace sheaf
