// Sends a node the messages of two publishes and a repair, with some of their bytes changed. Random bytes
// alone would rarely get past the decoder.
#include "model/read_messages.h"
#include "shard/test_catalog.h"
#include "sim/sim_node.h"

namespace sheaf::sim {
namespace {

struct Message {
  uint16_t type = 0;
  Bytes payload;
};

// The fuzzer's input is a series of these.
struct Change {
  uint16_t offset;
  uint8_t message;
  std::byte value;
};

const std::vector<NodeInfo>& Nodes() {
  static const std::vector<NodeInfo> nodes = {{"a", "host-a"}, {"b", "host-b"}};
  return nodes;
}

std::vector<Message> Script() {
  TestCatalog control(Nodes());
  std::vector<Message> script;
  std::vector<Uid> versions;
  const auto add = [&](uint16_t type, const auto& message) { script.push_back({type, Encode(message)}); };
  for (const ChangeKind change : {ChangeKind::kReplace, ChangeKind::kPatch}) {
    versions.push_back(control.Open(change, CountingRows(8 - 6 * versions.size(), versions.size())));
    add(kCompareCatalogs, control.News());
    add(kWriteRows, control.Rows());
    add(kFinishUpload, control.Tally());
    control.Seal();
    add(kCompareCatalogs, control.News());
    control.Publish();
    add(kCompareCatalogs, control.News());
  }
  add(kGetView, GetViewRequest());
  add(kFindCopy, FindCopy{{versions[1]}, {versions[0]}});
  add(kScanCopy, ScanCopy{{versions[1]}, {"table"}, versions[0], {"table"}, {}, 100});
  add(kTakeCensus, CensusQuestion{versions[1]});
  script.push_back({kShardCall, CallFor(versions[1], {1, 7, 8})});
  control.RetireOldest();
  add(kCompareCatalogs, control.News());
  return script;
}

void Play(ByteSpan input) {
  static const std::vector<Message> script = Script();
  Simulator simulator(1, false);
  Network network(simulator);
  std::vector<std::unique_ptr<SimNode>> nodes;
  for (const NodeInfo& info : Nodes()) {
    const NodeOptions options{.self = {info}, .controllers = {"nobody"}, .memory_limit_bytes = 1 << 20};
    nodes.push_back(std::make_unique<SimNode>(simulator, network, options, [](const Catalog&) {}));
    nodes.back()->Start();
  }
  for (size_t index = 0; index < script.size(); ++index) {
    simulator.RunFor(100ms);
    const Message& message = script[index];
    Buffer payload(message.payload.size());
    std::ranges::copy(message.payload.span(), payload.data());
    for (size_t at = 0; at + sizeof(Change) <= input.size(); at += sizeof(Change)) {
      const auto change = Load<Change>(input.data() + at);
      if (change.message % script.size() == index)
        payload.data()[change.offset % payload.size()] = change.value;
    }
    network.Call(NewLife("fuzzer"), Nodes().front().address, message.type, std::move(payload).Freeze(), 1s,
                 [](const Result<Bytes>&) {});
  }
  simulator.RunFor(2s);
  simulator.DropEvents();
}

}  // namespace
}  // namespace sheaf::sim

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  sheaf::sim::Play(std::as_bytes(std::span(data, size)));
  return 0;
}
