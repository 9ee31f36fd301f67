// What a mirror may do to a copy, and how each table gets there. It owns no socket, thread or clock.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/mirror_messages.h"
#include "protocol/scan_messages.h"

namespace sheaf {

enum class CopyStanding : uint8_t {
  kBehind,   // the source's version may be copied
  kForeign,  // likewise, but over a version that the source never had
  kCurrent,  // the copy has it
  kAhead,    // the copy has a later one, so the source must be asked again
};

// `source` has a version. kConflict if copying it would withdraw something that the source does not have,
// unless `overwrites`. `is_fresh` says that the source was asked after the copy.
Result<CopyStanding> JudgeCopy(const WatchedModel& source, const WatchedModel& copy, bool is_fresh,
                               bool overwrites);

// The source's version that the copy has, or an empty one.
VersionId BaseOf(const WatchedModel& source, const WatchedModel& copy);

// The tables that differ, by the way in which their rows cross.
struct Crossing {
  std::vector<std::string> whole;
  std::vector<std::string> patched;   // the source's nodes send their differences from the base
  std::vector<std::string> compared;  // the mirror joins both clusters' checksums, and looks up what differs
  std::vector<std::string> dropped;
};

// `served` is the copy's version, if it has one, and `base` the source's with the same rows, if that is
// retained.
Crossing ChooseCrossing(const WatchedVersion& target, const WatchedVersion* served,
                        const WatchedVersion* base);

// For a table that would be compared: a scan of one chunk, whose rows show how much the copy has already.
// Nothing if the table is too small for that to matter.
std::optional<ScanTable> SampleOf(const Manifest& target, const std::string& table);
// Whether so many changes make it cheaper to send all the rows.
bool HasChangedEverywhere(uint64_t changes, uint64_t rows);

// `counts` has the number of records in each of the patched tables. Moves those that have changed almost
// everywhere to the whole ones. The request has no key.
BeginDraft DescribeCopy(const WatchedModel& source, const WatchedModel& copy, Crossing crossing,
                        const std::map<std::string, uint64_t>& counts);

// Whether the copy may have another list of erased IDs than the source's version.
bool NeedsErasures(const WatchedModel& source, const WatchedModel& copy);
// kConflict if `own` has an ID that `sources` lacks. Overwriting rows must not bring an erased user back.
Status CheckLiftsNothing(const ErasedIds& own, const ErasedIds& sources);

// One part's work. Every mirror that joins a draft works out the same.
struct PartWork {
  std::vector<std::string> compared;
  std::vector<ScanTable> scans;
};
PartWork WorkOf(const Manifest& target, const CopyTerms& terms, const DraftStatus& draft, uint32_t part);

// The scans of each shard that has rows of these tables.
std::vector<ScanTable> ScansOf(const Manifest& target, const std::vector<std::string>& whole,
                               const std::vector<std::string>& patched, const Uid& base);

// The manifest must have the table.
const TableEntry& EntryOf(const Manifest& manifest, const std::string& name);

}  // namespace sheaf
