#include "cache/hot_messages.h"

#include <algorithm>
#include <bit>

#include "base/random.h"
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

void LookupSample::DropRepeats() {
  static const uint64_t kSecret = RandomSeed();
  std::vector<uint32_t> places;  // by hash: 1 more than the place of an ID that stays
  size_t next = 0;
  uint32_t end = 0;
  for (uint32_t& length : lengths) {
    const size_t count = Kept(length);
    const uint32_t first = end;
    places.assign(std::bit_ceil(4 * count), 0);
    for (const uint64_t id : std::span(ids).subspan(std::exchange(next, next + count), count)) {
      size_t slot = Mix(id ^ kSecret) & (places.size() - 1);
      while (places[slot] != 0 && ids[places[slot] - 1] != id) slot = (slot + 1) & (places.size() - 1);
      if (places[slot] != 0) continue;
      ids[end] = id;
      places[slot] = ++end;
    }
    length = end - first;
  }
  ids.resize(end);
  stride = 1;
}

}  // namespace sheaf
