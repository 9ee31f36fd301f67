#include "cache/hot_messages.h"

#include <algorithm>

#include "sheaf/lookup.h"

namespace sheaf {

LookupSample LookupSample::Of(std::vector<std::string> tables, std::vector<uint32_t> lengths,
                              std::span<const uint64_t> ids) {
  LookupSample sample{.stride = static_cast<uint32_t>((ids.size() / kUsualMostIds) + 1),
                      .tables = std::move(tables),
                      .lengths = std::move(lengths)};
  sample.ids.reserve((ids.size() / sample.stride) + sample.lengths.size());
  for (const uint32_t length : sample.lengths) {
    for (size_t i = 0; i < length; i += sample.stride) sample.ids.push_back(ids[i]);
    ids = ids.subspan(length);
  }
  return sample;
}

Status LookupSample::Validate() const {
  Status malformed(Code::kInvalidArgument, "the sample is not of a lookup");
  if (stride == 0 || tables.size() != lengths.size() || tables.size() > kMaxRequestFeatures) return malformed;
  size_t asked = 0;
  size_t kept = 0;
  for (const uint32_t length : lengths) {
    asked += length;
    kept += Kept(length);
  }
  const bool fits = asked <= kMaxRequestIds && kept <= kUsualMostIds + tables.size();
  return fits && kept == ids.size() ? Status() : malformed;
}

}  // namespace sheaf
