// How a model's list of erased IDs is read, from the leader or from any shard node. Like a scan, it needs
// both the read and the publish right.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>

#include "protocol/catalog.h"

namespace sheaf {

inline constexpr uint16_t kGetErasures = 170;  // GetErasures -> ErasuresReply

struct GetErasures {
  Uid version;                            // for a node: one of the model's, which its catalog must have
  std::string model = kDefaultModelName;  // for the leader
  std::optional<uint64_t> page;           // by its checksum; without one, the answer is the list
  SHEAF_FIELDS(version, model, page)
};

struct ErasuresReply {
  ErasedList list;
  std::optional<ErasedPage> page;  // absent if the list no longer has it
  SHEAF_FIELDS(list, page)
};

// kUnavailable if `pages` lacks the one that is asked for.
Result<ErasuresReply> AnswerFor(const ErasedList& list, const ErasedPages& pages,
                                std::optional<uint64_t> page);

// The checksums of the list's pages, of those that the draft's nodes need, and of all that the catalog names.
std::set<uint64_t> ErasedPagesOf(const ErasedList& list);
std::set<uint64_t> ErasedPagesOf(const DraftRecord& draft);
std::set<uint64_t> ErasedPagesOf(const Catalog& catalog);

}  // namespace sheaf
