// Every parser of the read path, on the same input.
#include "batch/routes.h"
#include "cache/surge_detector.h"
#include "model/read_messages.h"
#include "model/shard_call.h"
#include "net/frame.h"

namespace sheaf {
namespace {

void ReadFrames(ByteSpan stream) {
  FrameReader reader;
  while (!stream.empty()) {
    const std::span<std::byte> space = reader.Space();
    const size_t size = std::min(space.size(), stream.size());
    std::ranges::copy(std::exchange(stream, stream.subspan(size)).first(size), space.begin());
    reader.Received(size);
    const Result<std::optional<FrameHeader>> header = reader.Peek();
    if (!header.ok()) return;
    if (const std::optional<FrameHeader>& next = *header; next && !reader.Take(*next).ok()) return;
  }
}

// The input's first half is a call, and its second half the reply.
void ReadCallAndReply(const Bytes& input) {
  const size_t half = input.size() / 16 * 8;
  const Result<ShardCall> call = ShardCall::Parse(input.Slice(0, half));
  if (call.ok()) (void)ShardReplyHeader::Parse(input.Slice(half, input.size() - half), call->header);
}

void ReadView(const Bytes& input) {
  const Result<View> view = Decode<View>(input);
  if (!view.ok() || !view->Validate().ok()) return;
  for (const VersionView& version : view->versions) {
    const VersionRoutes routes(version, std::vector<PeerId>(view->nodes.size()));
    for (uint32_t table = 0; table < version.manifest.tables.size(); ++table) {
      const Placement& placement = routes.placement(table);
      SHEAF_CHECK(placement.ShardOf(input.size(), placement.copies() - 1) < routes.holders().size());
    }
  }
}

void ReadSampleAndHotList(const Bytes& input) {
  if (const Result<LookupSample> sample = Decode<LookupSample>(input); sample.ok() && sample->Validate().ok())
    SurgeDetector(1).Observe(*sample);
  if (const Result<HotList> list = Decode<HotList>(input); list.ok() && list->Validate().ok())
    ChooseIds({.tables = {{.name = "t"}}}, {&*list}, 1000);
}

}  // namespace
}  // namespace sheaf

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const sheaf::Bytes input = sheaf::Bytes::Copy(std::as_bytes(std::span(data, size)));
  sheaf::ReadFrames(input);
  sheaf::ReadCallAndReply(input);
  sheaf::ReadView(input);
  sheaf::ReadSampleAndHotList(input);
  (void)sheaf::ShardCall::Parse(input);
  return 0;
}
