#include "input/conflict.h"

#include <algorithm>
#include <charconv>

#include "base/bytes.h"

namespace sheaf {
namespace {

std::optional<uint64_t> IdNamedIn(std::string_view message) {
  constexpr std::string_view kBefore = "ID ";
  for (size_t at = message.find(kBefore); at != std::string_view::npos; at = message.find(kBefore, at + 1)) {
    uint64_t id = 0;
    if (std::from_chars(message.data() + at + kBefore.size(), message.data() + message.size(), id).ec ==
        std::errc())
      return id;
  }
  return std::nullopt;
}

// Fails with kConflict, describing the first two records of `id` that disagree, if there are such.
Status FindConflict(const InputTable& table, uint64_t id) {
  std::string first_place;
  std::string first_row;
  std::string file;
  uint64_t row = 0;
  SHEAF_TRY(table.VisitRows([&](std::string_view source, std::span<const uint64_t> ids, ByteSpan rows) {
    if (std::exchange(file, source) != source) row = 0;
    for (size_t i = 0; i < ids.size(); ++i, ++row) {
      if (ids[i] != id) continue;
      const std::string_view bytes =
          AsText(rows.subspan(i * table.shape.row_bytes(), table.shape.row_bytes()));
      const std::string place = Cat("row ", row, " of ", source);
      if (first_place.empty()) {
        first_place = place;
        first_row = bytes;
      } else if (bytes != first_row) {
        return Error(Code::kConflict, "with different vectors, in ", first_place, " and ", place);
      }
    }
    return Status();
  }));
  return table.VisitDeletes([&](std::string_view source, std::span<const uint64_t> ids) {
    if (first_place.empty() || std::ranges::find(ids, id) == ids.end()) return Status();
    return Error(Code::kConflict, "written in ", first_place, " and deleted in ", source);
  });
}

}  // namespace

std::string IdText(uint64_t id) {
  const auto as_signed = static_cast<int64_t>(id);
  return as_signed < 0 ? Cat(id, " (", as_signed, ")") : Cat(id);
}

Status ExplainConflict(const Status& refusal, const std::vector<InputTable>& tables) {
  const std::optional<uint64_t> id = IdNamedIn(refusal.message());
  if (refusal.code() != Code::kInvalidArgument || !id) return refusal;
  for (const InputTable& table : tables) {
    if (refusal.message().find(table.name) == std::string::npos) continue;
    const Status found = FindConflict(table, *id);
    if (found.code() != Code::kConflict) continue;
    return Error(Code::kInvalidArgument, "table ", table.name, " has a duplicate ID ", IdText(*id), ", ",
                 found.message());
  }
  return refusal;
}

}  // namespace sheaf
