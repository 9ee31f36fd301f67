#include "input/npz.h"

#include <algorithm>

#include "input/npy.h"

namespace sheaf {
namespace {

constexpr std::string_view kEnding = ".npy";

using Arrays = std::map<std::string, Result<ArrayLayout>>;

Status AddArray(const std::string& name, const ZipArchive& archive, const ZipEntry& entry,
                const ReadRange& read, Arrays& arrays) {
  if (entry.compressed)
    return Error(Code::kInvalidArgument, "it is compressed; save it with np.savez, not np.savez_compressed");
  SHEAF_ASSIGN(const RecordedCrc place, archive.Locate(entry));
  SHEAF_ASSIGN(const std::string start,
               read(place.begin, std::min<uint64_t>(entry.bytes, kMaxNpyHeaderBytes)));
  Result<ArrayLayout> layout = ParseNpyHeader(start, entry.bytes);
  if (layout.ok()) {
    layout->offset += place.begin;
    layout->crc = place;
  }
  if (arrays.emplace(name, std::move(layout)).second) return {};
  return Error(Code::kInvalidArgument, "there are two arrays of this name");
}

}  // namespace

Result<Arrays> ParseNpz(uint64_t file_bytes, const ReadRange& read) {
  const ZipArchive archive(file_bytes, read);
  SHEAF_ASSIGN(const auto entries, archive.Entries());
  Arrays arrays;
  for (const auto& [file, entry] : entries) {
    const std::string name = file.substr(0, file.size() - (file.ends_with(kEnding) ? kEnding.size() : 0));
    SHEAF_TRY(AddArray(name, archive, entry, read, arrays).Within(Cat("array '", name, "'")));
  }
  return arrays;
}

}  // namespace sheaf
