// The input is a script for a peer that holds the keys, and for a network that does not. Records that are
// merely random would never get past the tag.
#include "net/test_records.h"

namespace sheaf {
namespace {

using namespace std::string_literals;

enum Step : uint8_t { kFrame, kHalfAFrame, kKeyUpdate, kAnyRecord, kFlipABit, kAnyBytes, kSteps };

struct Script {
  uint8_t Byte() { return rest.empty() ? 0 : Take(1)[0]; }
  std::string Take(size_t size) {
    size = std::min(size, rest.size());
    return std::string(std::exchange(rest, rest.substr(size)).substr(0, size));
  }

  std::string_view rest;
};

void Play(Script script) {
  const bool to_server = script.Byte() % 2 == 0;
  const size_t largest_read = size_t{3} << (script.Byte() % 18);
  RecordKey key(TestSettings(to_server).receiving);
  std::string stream;
  std::string unsent;
  std::vector<std::string> payloads;
  size_t owed = 0;      // frames that were whole before anything went wrong
  bool regular = true;  // the peer has kept to the protocol
  bool undamaged = true;
  int updates_in_a_row = 0;

  while (!script.rest.empty() && stream.size() < (size_t{1} << 20)) {
    const int step = script.Byte() % kSteps;
    if (step == kFrame || step == kHalfAFrame) {
      const size_t scale = script.Byte();
      payloads.emplace_back(scale * script.Byte(), static_cast<char>(payloads.size()));
      unsent += Framed(payloads.back());
      const size_t kept = step == kFrame ? 0 : unsent.size() / 2;
      const size_t padding = script.Byte();
      while (unsent.size() > kept) {
        const size_t size = std::min(unsent.size() - kept, RecordLayer::kMaxContentBytes - padding);
        stream += SealAnything(key, unsent.substr(0, size) + "\x17" + std::string(padding, 0));
        unsent.erase(0, size);
      }
      updates_in_a_row = 0;
      if (kept == 0 && regular && undamaged) owed = payloads.size();
    } else if (step == kKeyUpdate) {
      stream += SealAnything(key, "\x18\0\0\1"s + static_cast<char>(script.Byte() % 2) + "\x16");
      key.Update();
      if (++updates_in_a_row > RecordLayer::kMaxRecordsWithoutData) regular = false;
    } else if (step == kAnyRecord) {
      stream += SealAnything(key, script.Take(script.Byte()));
      regular = false;
    } else if (step == kFlipABit) {
      std::string record = SealAnything(key, Framed("must never arrive") + "\x17");
      char& byte = record[script.Byte() % record.size()];
      byte = static_cast<char>(byte ^ (1 << (script.Byte() % 8)));
      stream += record;
      undamaged = false;
    } else {
      stream += script.Take(script.Byte());
      undamaged = false;
    }
  }

  TestReceiver receiver(to_server);
  constexpr size_t kMostReads = 256;  // or long streams take all the time
  SHEAF_CHECK(receiver.Receive(stream, std::max(largest_read, stream.size() / kMostReads)).ok() || !regular ||
              !undamaged);
  const std::vector<std::string> received = receiver.payloads();
  const size_t checked = regular ? received.size() : owed;
  SHEAF_CHECK(received.size() >= owed && checked <= payloads.size());
  SHEAF_CHECK(std::equal(received.begin(), received.begin() + checked, payloads.begin()));

  // Whatever it was told, what it sends can be read.
  TestReceiver peer(!to_server);
  SHEAF_CHECK(peer.Receive(Seal(receiver.records, Framed("reply"))).ok());
  const Bytes alert = receiver.records.SealAlert();
  SHEAF_CHECK(peer.held.size() == 1 && peer.Receive(AsText(alert)).ok() == alert.empty());
}

}  // namespace
}  // namespace sheaf

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  sheaf::Play({sheaf::AsText(std::as_bytes(std::span(data, size)))});
  return 0;
}
