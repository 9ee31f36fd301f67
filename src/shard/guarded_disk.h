// A node's folder, with room kept for its small records, and a watch on its reads and writes.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <shared_mutex>
#include <string>

#include "store/env.h"

namespace sheaf {

// A rollback, a drop or an abort needs only new checked files (WriteCheckedFile). When one does not fit, the
// room file gives way to it, and then takes back what it can. No rows are written until it is whole again.
//
// A write that fails for lack of space has Reason::kDiskFull. Thread-safe. It must outlive its open files.
class GuardedDisk final : public Env {
 public:
  static constexpr const char* kRoomFileName = "witness-room";
  static constexpr const char* kProbeFileName = "probe";

  // A rollback also writes a segment, if it must leave erased rows out. While this lives and `lends`, the
  // room gives way to the calling thread's segments, as long as that leaves enough for the records.
  class LendRoom {
   public:
    explicit LendRoom(bool lends);
    LendRoom(const LendRoom&) = delete;
    LendRoom& operator=(const LendRoom&) = delete;
    ~LendRoom();
  };

  explicit GuardedDisk(Env& env) : env_(env) {}

  // From the next record on, the room also holds the deletes of so many IDs.
  void set_erased_ids(uint64_t count) { erased_ids_ = count; }

  Result<std::unique_ptr<WritableFile>> Create(const std::string& name) override;
  Result<std::unique_ptr<ReadableFile>> Open(const std::string& name) override;
  Result<std::vector<std::string>> List() override { return env_.List(); }
  Status Overwrite(const std::string& name, ByteSpan content) override;
  Status Rename(const std::string& from, const std::string& to) override;
  Status Remove(const std::string& name) override;
  Status SyncFolder() override;

  // While it is set, creating, renaming or removing a file fails with kIoError. That is no failure().
  void set_read_only(bool read_only) { read_only_ = read_only; }
  bool read_only() const { return read_only_; }

  // Writes a small file, reads it back and removes it. It syncs only after a failure, so that an idle disk
  // stays idle.
  Status Probe();
  // The last read or write that failed, unless a probe has succeeded since.
  Status failure() const;
  // A number for the oldest call that is under way. The same number twice means that it has not returned.
  std::optional<uint64_t> OldestCall() const;

 private:
  class PlainFile;
  class RecordFile;
  class Reader;

  template <class Call>
  Status Watch(Call call);
  // The same for a call that takes space for rows.
  template <class Call>
  Status WatchRows(Call call);
  Status MayChange() const;
  Status ReadProbe(bool from_disk);
  Status WriteFile(const std::string& name, std::string_view content, bool sync);
  Status WriteRecord(const std::string& name, std::string_view content);
  Status WriteDeletes(const std::string& name, std::string_view content);
  Status CheckRoomKeepsInode(const std::string& staged);
  void KeepRoom();
  // These need room_mutex_.
  void FillRoom();
  bool GiveUpRoom();
  uint64_t BytesOfRecords() const;

  Env& env_;
  std::atomic<bool> read_only_ = false;
  std::atomic<uint64_t> erased_ids_ = 0;

  mutable std::mutex mutex_;  // guards the next three, and is not held while the disk works
  Status failure_;
  std::set<uint64_t> calls_;
  uint64_t next_call_ = 0;

  std::shared_mutex rows_mutex_;  // shared by writes of rows, so that the room gives way only between them
  std::atomic<bool> room_is_short_ = false;

  std::mutex room_mutex_;  // guards the rest, and the room file
  std::map<std::string, uint64_t> record_bytes_;
  std::optional<uint64_t> room_bytes_;  // none until the file has been looked at
  uint64_t wanted_room_bytes_ = 0;
};

}  // namespace sheaf
