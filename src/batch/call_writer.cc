#include "batch/call_writer.h"

#include <algorithm>

#include "base/cpu.h"
#include "base/status.h"

namespace sheaf {

static_assert(CallWriter::kCallRowBytes <= kMaxCallRowBytes && IndexOf(MakeRowRef(0, kMaxCallIds, 0)) != 0);
static_assert(kMaxSources <= UINT16_MAX && kMaxTables <= UINT16_MAX);

CallWriter::CallWriter(uint32_t shards, uint32_t first_source, std::pmr::memory_resource* memory)
    : first_source_(first_source),
      cursors_(shards + 1, memory),
      calls_(memory),
      sections_(memory),
      ids_of_source_(memory) {
  constexpr size_t kUsualSections = 512;
  sections_.reserve(kUsualSections);
  SHEAF_CHECK(first_source > 0);
}

std::span<RowRef> CallWriter::Open(uint32_t first_shard, uint32_t width, size_t ids, size_t row_bytes) {
  constexpr size_t kUsualCalls = 16;
  open_ = std::span(cursors_).subspan(first_shard == kAnyShard ? cursors_.size() - 1 : first_shard, width);
  if (calls_.empty()) calls_.reserve(std::max(kUsualCalls, size_t{2} * width));
  for (uint32_t i = 0; i < width; ++i) {
    RowRef& cursor = open_[i];
    if (cursor != 0 && IndexOf(cursor) + ids <= kMaxCallIds && OffsetOf(cursor) + row_bytes <= kCallRowBytes)
      continue;
    SHEAF_CHECK(source_count() < kMaxSources);
    cursor = MakeRowRef(source_count(), 0, 0);
    calls_.push_back({.shard = first_shard + i, .source = source_count()});
  }
  return open_;
}

void CallWriter::Close(uint32_t table) {
  for (const RowRef cursor : open_) {
    const auto number = static_cast<uint16_t>(SourceOf(cursor) - first_source_);
    Call& call = calls_[number];
    const uint32_t count = IndexOf(cursor) - std::exchange(call.id_count, IndexOf(cursor));
    call.row_bytes = OffsetOf(cursor);
    if (count == 0) continue;
    sections_.push_back({.call = number, .table = static_cast<uint16_t>(table), .count = count});
    ++call.section_count;
  }
}

Buffer CallWriter::Finish() {
  size_t bytes = 0;
  for (Call& call : calls_)
    call.start = std::exchange(bytes, bytes + (call.id_count > 0 ? call.message_bytes() : 0));
  Buffer messages(bytes);
  constexpr size_t kMostBytesPrefetched = size_t{64} << 10;
  PrefetchBytes(messages.data(), std::min(bytes, kMostBytesPrefetched));

  ids_of_source_.assign(source_count(), &nowhere_);
  std::pmr::vector<CallSection*> next_sections(calls_.size(), calls_.get_allocator());
  for (const Call& call : calls_) {
    if (call.id_count == 0) continue;
    const size_t ids_start = call.start + sizeof(ShardCallHeader);
    ids_of_source_[call.source] = messages.as<uint64_t>(ids_start);
    next_sections[call.source - first_source_] =
        messages.as<CallSection>(ids_start + (call.id_count * sizeof(uint64_t)));
  }
  for (const Section& section : sections_)
    *next_sections[section.call]++ = {.table = section.table, .count = section.count};
  return messages;
}

void CallWriter::Write(std::span<const uint64_t> ids, const RowRef* refs) {
  uint64_t* const* const lists = ids_of_source_.data();
  for (size_t i = 0; i < ids.size(); ++i) {
    const RowRef ref = refs[i];
    lists[SourceOf(ref)][IndexOf(ref)] = ids[i];
  }
}

void CallWriter::WriteInOrder(std::span<const uint64_t> ids, RowRef first) {
  std::ranges::copy(ids, ids_of_source_[SourceOf(first)] + IndexOf(first));
}

}  // namespace sheaf
