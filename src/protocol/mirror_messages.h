// From a mirror to the leading controllers of its two clusters. Both calls are level 5's, need the publish
// right, and are answered only by a leader with proof, so no answer is in doubt.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "protocol/draft_messages.h"

namespace sheaf {

inline constexpr uint16_t kWatchModel = 160;  // WatchModel -> WatchedModel
inline constexpr uint16_t kClaimParts = 161;  // ClaimParts -> ClaimedParts

struct WatchModel {
  std::string model = kDefaultModelName;
  uint64_t number = 0;  // of a version that has been current; 0 for the current one
  Uid known;            // while this is the current one, the answer waits for up to kControlHold
  // If set, `keeps` stay as for a NoteReading, and the job's other versions are let go.
  Uid job;
  std::set<uint64_t> keeps;
  uint32_t keys = 0;  // how many of the latest to give, up to that version's
  SHEAF_FIELDS(model, number, known, job, keeps, keys)
};

struct WatchedTable {
  Digest digest;
  uint64_t replaced_in = 0;  // as in TableRecord
  bool numbered = false;
  SHEAF_FIELDS(digest, replaced_in, numbered)
};

struct WatchedVersion {
  Manifest manifest;
  std::vector<WatchedTable> tables;            // in the manifest's order
  std::vector<std::vector<NodeInfo>> holders;  // for each shard; first those that are up and have it
  DraftRef made_by;                            // unless that was long ago
  uint64_t erasures = 0;                       // the mark of its list
  CarriedKeys carried;                         // only those that brought rows, and were not held
  SHEAF_FIELDS(manifest, tables, holders, made_by, erasures, carried)
};

struct OpenCopy {
  DraftRef draft;
  CopyTerms terms;
  SHEAF_FIELDS(draft, terms)
};

struct WatchedModel {
  std::string cluster;  // its name, or else its founding
  Uid founding;
  NumberSet skipped;                      // as in the catalog
  bool is_known = false;                  // the request's `known` is still current
  std::optional<WatchedVersion> version;  // unless that is so, or there is none
  std::optional<OpenCopy> copying;        // a mirror's draft in the model
  SHEAF_FIELDS(cluster, founding, skipped, is_known, version, copying)
};

// One number for the name, the shape and the rows of every table. `digests` is in the manifest's order.
uint64_t ContentChecksum(const Manifest& manifest, std::span<const Digest> digests);

inline constexpr Duration kClaimLasts = 4s;

// Shares a draft's parts among mirrors. A claim only saves work: any writer may still write any part. The
// call keeps the draft alive.
struct ClaimParts {
  Uid draft;
  Uid job;
  std::set<uint32_t> writing;  // these claims are renewed, and the job's others end
  uint32_t wanted = 0;
  SHEAF_FIELDS(draft, job, writing, wanted)
};

struct ClaimedParts {
  std::vector<uint32_t> parts;  // that are missing, and were nobody's; none until the draft is open
  uint32_t missing = 0;         // 0 also if the draft has ended
  SHEAF_FIELDS(parts, missing)
};

}  // namespace sheaf
