// The two formats of the list of copies. README.md describes them.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/patch.h"
#include "store/copy_list.h"

namespace sheaf {

// Format 1 spells out every layer of every table of every copy.
struct SpeltList {
  static constexpr uint64_t kFormat = 1;

  struct Record {
    CopyKey key;
    uint64_t number = 0;
    std::vector<CopyTable> tables;
    std::vector<std::vector<Layer>> chains;
    Bytes note;
    SHEAF_FIELDS(key, number, tables, chains, note)
  };

  static SpeltList Of(const CopyList& list);
  // kCorrupt if it is malformed.
  Result<CopyList> Read() const;

  std::vector<Record> copies;
  SHEAF_FIELDS(copies)
};

// Format 2 is made of these. Each adds, replaces or drops one record, and says only how it differs from a
// record that is there already.
struct ListEdit {
  struct AddedLayer {
    uint32_t segment = 0;  // A position in `segments`.
    std::string part;      // Empty for the table's name.
    uint64_t bytes = 0;
    SHEAF_FIELDS(segment, part, bytes)
  };
  struct Table {
    uint32_t position = 0;
    // The relative's table that has its name, which `table` then lacks, and its first layers.
    std::optional<uint32_t> origin;
    uint32_t kept_layers = 0;
    CopyTable table;
    std::vector<AddedLayer> added;
    SHEAF_FIELDS(position, origin, kept_layers, table, added)
  };

  CopyKey key;
  bool drops = false;  // Then the rest is empty.
  uint64_t number = 0;
  std::optional<CopyKey> relative;
  // The record has the relative's tables but for those at these positions, with `tables` put in between.
  std::vector<uint32_t> left_out;
  std::vector<Table> tables;
  std::vector<SegmentRef> segments;
  BytePatch note;
  SHEAF_FIELDS(key, drops, number, relative, left_out, tables, segments, note)
};
using ListEdits = std::vector<ListEdit>;
using Records = std::map<CopyKey, RecordHandle>;

// What turns `from` into `to`. A record with the same handle in both costs nothing.
ListEdits EditsBetween(Records from, const Records& to);

// Safe on any input: kCorrupt if the edits do not fit.
Status ApplyEdits(const ListEdits& edits, Records& records, ChainPool& chains);

}  // namespace sheaf
