// How a draft and a base copy become a new copy.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "model/erasures.h"
#include "model/records.h"
#include "store/copy.h"

namespace sheaf {

// A draft's identity and the shard that it fills.
using DraftKey = CopyKey;

// A table that a draft changes, and about how many rows will come for it. With a wrong guess, the seal takes
// longer or finds no room.
struct ExpectedTable {
  std::string name;
  uint32_t row_bytes = 0;
  uint64_t fewest_rows = 0;
  uint64_t most_rows = 0;
  bool patched = false;  // Otherwise it is replaced.
  CopyKey base{};        // If patched: the copy whose index the reservation is sized from.
};

enum class TableAction : uint8_t {
  kCarry = 0,    // The base's table, unchanged.
  kReplace = 1,  // The draft's upserts alone. The base need not have the table.
  kPatch = 2,    // The base's table with the draft's upserts and deletes. Deleting an absent ID is fine.
};

struct SealTable {
  std::string name;
  uint32_t row_bytes = 0;
  TableAction action = TableAction::kCarry;
  std::optional<Digest> expected;        // If set, the seal fails unless the new table has this content.
  std::optional<CopyKey> lender;         // If set, it is the base for this table.
  std::vector<ErasedPageHandle> erased;  // Rows with these IDs are left out, wherever they came from.
  bool base_is_clean = false;            // The base has no such row.
  // For a replaced table: it first gets each row and delete that turns this copy's table into the base's.
  std::optional<CopyKey> replays_from;
};

// A draft has tallies for each writer and table, so they stay encoded, and copies share them.
class PackedTallies {
 public:
  PackedTallies() : PackedTallies(std::vector<TableTally>()) {}
  explicit PackedTallies(const std::vector<TableTally>& tallies)
      : encoded_(std::make_shared<std::string>(AsText(Encode(tallies)))) {}

  std::vector<TableTally> Unpack() const { return *Decode<std::vector<TableTally>>(AsBytes(*encoded_)); }
  bool empty() const { return encoded_->size() == sizeof(uint32_t); }

 private:
  std::shared_ptr<const std::string> encoded_;
};

// One writer's own account of what it sent to this shard. Tables that it sent nothing for may be left out.
struct WriterTally {
  std::string writer;
  PackedTallies tables;
};

struct SealSpec {
  CopyKey key;

  // The version's number.
  uint64_t number = 0;

  // Needed if a table is carried or patched, and has no lender. It may be newer than the draft.
  std::optional<CopyKey> base;

  // Without a draft there are no records: a rollback carries every table of an old base.
  std::optional<DraftKey> draft;

  // Every table of the new copy. The base's other tables are dropped.
  std::vector<SealTable> tables;

  // The writers whose records count. Records from any other, such as an attempt that died, are ignored.
  // If empty and every replaced or patched table has an `expected` digest, as in a repair, all records count.
  std::vector<WriterTally> writers;

  // Whatever the store's owner wants to keep with the copy.
  Bytes note;
};

// Two records of one draft that disagree about an ID.
struct Conflict {
  std::string table;
  uint64_t id = 0;
  std::string first_writer;
  std::string second_writer;
  SHEAF_FIELDS(table, id, first_writer, second_writer)
};

}  // namespace sheaf
