// What a publisher finds out about one table's files, and the controller compares with the publish before.
#pragma once

#include <compare>
#include <cstdint>

#include "base/codec.h"

namespace sheaf {

// The most that any one list of checksums says about a table. Each value says more than the one before.
enum class ListReach : uint8_t {
  kParts = 0,       // no list speaks for the whole table
  kTable = 1,       // a plain list has all of its files
  kTablesSeal = 2,  // its own folder is sealed
  kSavesSeal = 3,   // so is a folder that could hold other tables
};

// Hashes that tell a delta's table which a reused folder has kept from one that is sent again on purpose.
struct DeltaStamp {
  uint64_t files = 0;  // the same until one of them is written again
  uint32_t save = 0;   // the same until its folder is sealed or marked again
  SHEAF_FIELDS(files, save)

  bool operator==(const DeltaStamp&) const = default;
};

// Which saves of a sealed folder made some of its files. A save is known by the time of the seal that ended
// it, in nanoseconds (input/one_save.h).
struct SaveSpan {
  int64_t seal = 0;           // the folder's last
  int64_t first_written = 0;  // the earliest to be the last that wrote one of them
  int64_t last_changed = 0;   // the latest that gave one new bytes or, in a delta, wrote one
  bool is_reused = false;     // the folder has files of an earlier save than its last
  int64_t first_seal = 0;     // the same for all saves that can be compared
  SHEAF_FIELDS(seal, first_written, last_changed, is_reused, first_seal)

  auto operator<=>(const SaveSpan&) const = default;
};

struct SourceFiles {
  uint32_t count = 0;
  bool listed = false;          // each is in a list of checksums
  bool allow_unlisted = false;  // the caller said to do without that
  bool complete = false;        // a list, an index, a total or a count of rows shows that none is missing
  std::optional<ListReach> reach;
  std::optional<DeltaStamp> delta;  // if it has a seal or a marker
  std::vector<SaveSpan> saves;      // by each of its seals, the outermost first
  int64_t made_ns = 0;  // the publisher's own: the last save to write one, by its earliest seal. 0 with none.
  // That, or else when the last was written. 0 if the caller skips their times.
  int64_t saved_ns = 0;
  SHEAF_FIELDS(count, listed, allow_unlisted, complete, reach, delta, saves, saved_ns)
};

}  // namespace sheaf
