#include "input/npz.h"

#include <algorithm>

#include "input/npy.h"

namespace sheaf {
namespace {

constexpr std::string_view kEnding = ".npy";

Result<ArrayLayout> ParseArray(const ZipArchive& archive, const ZipEntry& entry, const ReadRange& read) {
  if (entry.compressed)
    return Error(Code::kInvalidArgument, "it is compressed; save it with np.savez, not np.savez_compressed");
  SHEAF_ASSIGN(const RecordedCrc place, archive.Locate(entry));
  SHEAF_ASSIGN(const std::string start,
               read(place.begin, std::min<uint64_t>(entry.bytes, kMaxNpyHeaderBytes)));
  SHEAF_ASSIGN(ArrayLayout layout, ParseNpyHeader(start, entry.bytes));
  layout.offset += place.begin;
  layout.crc = place;
  return layout;
}

}  // namespace

Result<std::map<std::string, ArrayLayout>> ParseNpz(uint64_t file_bytes, const ReadRange& read) {
  const ZipArchive archive(file_bytes, read);
  SHEAF_ASSIGN(const auto entries, archive.Entries());
  std::map<std::string, ArrayLayout> arrays;
  for (const auto& [file, entry] : entries) {
    const std::string name = file.substr(0, file.size() - (file.ends_with(kEnding) ? kEnding.size() : 0));
    Result<ArrayLayout> layout = ParseArray(archive, entry, read);
    if (!layout.ok()) return layout.status().Within(Cat("array '", name, "'"));
    if (!arrays.emplace(name, *std::move(layout)).second)
      return Error(Code::kInvalidArgument, "it has two arrays named '", name, "'");
  }
  return arrays;
}

}  // namespace sheaf
