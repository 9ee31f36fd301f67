// The list of copies on disk (journal/list-of-copies.md).
//
// The file `copies` is replaced whole at each change, so a crash leaves the old list or the new. A long list
// keeps most of itself in a *base*, a segment without rows, and that file has only the edits since.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "store/list_format.h"

namespace sheaf {

inline constexpr char kCopyListFileName[] = "copies";

// What the file holds, in format 2.
struct ListHead {
  static constexpr uint64_t kFormat = 2;

  std::optional<SegmentRef> base;  // Its index is the edits that lead there from an empty list.
  ListEdits edits;
  SHEAF_FIELDS(base, edits)
};

class ListFile {
 public:
  // Format 1 is written until `may_upgrade` says otherwise, or format 2 has been read.
  ListFile(Env& env, std::function<bool()> may_upgrade, std::function<uint64_t()> new_segment_number)
      : env_(env), may_upgrade_(std::move(may_upgrade)), new_segment_number_(std::move(new_segment_number)) {}

  // Fails as ReadCheckedFile does. Later writes build on what it has read.
  Result<CopyList> Read(const std::string& name = kCopyListFileName);

  // Whether the disk still has the bytes, which it does not decode. Fails in the same ways.
  Status Verify() const;

  // Only the second can change the list that a restart finds. If it fails, that may be either.
  Status Stage(const CopyList& list);
  Status Commit();

  // The segments that must stay: the base, and another if a Commit may have put that in its place.
  std::set<SegmentRef> segments() const;

 private:
  struct State {
    ListHead head;
    Records records;
    uint64_t spent_bytes = 0;  // By all writes since the base's.
  };

  bool HasSoundBase() const;
  Result<SegmentRef> WriteBase(ByteSpan edits);

  Env& env_;
  std::function<bool()> may_upgrade_;
  std::function<uint64_t()> new_segment_number_;
  bool is_upgraded_ = false;
  State written_;
  State staged_;
  std::optional<SegmentRef> doubtful_base_;
};

// For those who only read.
Result<CopyList> ReadCopyList(Env& env, const std::string& name = kCopyListFileName);

}  // namespace sheaf
