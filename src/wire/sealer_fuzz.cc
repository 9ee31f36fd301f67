// It holds the keys, so that its calls get past the tag. Each input is a script of sealing, changing,
// replaying, rotating and revoking, and is judged against a plain record of what was sealed.
#include <fuzzer/FuzzedDataProvider.h>

#include <map>

#include "wire/test_passes.h"

namespace sheaf {
namespace {

using Datagram = std::vector<std::byte>;
using Verdict = CallOpener::Verdict;

class Script {
 public:
  explicit Script(FuzzedDataProvider& input) : input_(input) {}

  void Step() {
    switch (input_.ConsumeIntegralInRange(0, 5)) {
      case 0:
        return AddSender();
      case 1:
        return Seal();
      case 2:
        return Deliver();
      case 3:
        server_.Update(now_ += Secrets::kPeriod / 2);
        break;
      case 4:
        is_revoked_ = input_.ConsumeBool();
        server_.rules.trust = Trust(TestPasses::Revoking({is_revoked_ ? TestPasses::kReader.serial : 0}));
        break;
      default:
        return ReadPass();
    }
    opener_.Follow(server_.Rules());
  }

 private:
  static constexpr size_t kMostSenders = 4;

  struct Sealed {
    std::string text;
    Pass pass;
    bool was_served = false;
  };

  void AddSender() {
    if (senders_.size() > 2 * kMostSenders) return;
    server_.pass.name = input_.ConsumeRandomLengthString(Pass::kMaxTextBytes);
    server_.pass.model = input_.ConsumeRandomLengthString(Pass::kMaxTextBytes);
    server_.pass.host = TestPasses::Host(input_.ConsumeBool() ? 1 : 2);
    senders_.emplace_back(server_.NewSender(static_cast<uint8_t>(senders_.size())), server_.pass);
  }

  void Seal() {
    if (senders_.empty()) return;
    const auto& [sender, pass] = senders_[input_.ConsumeIntegral<uint8_t>() % senders_.size()];
    const std::string text = input_.ConsumeRandomLengthString(64);
    order_.push_back(SealedCall(*sender, AsBytes(text)));
    SHEAF_CHECK(sealed_.emplace(order_.back(), Sealed{text, pass}).second);
  }

  void Deliver() {
    Datagram datagram =
        order_.empty() ? Datagram() : order_[input_.ConsumeIntegral<uint8_t>() % order_.size()];
    if (input_.ConsumeBool()) datagram.resize(input_.ConsumeIntegralInRange<size_t>(0, 600));
    while (!datagram.empty() && input_.ConsumeBool())
      datagram[input_.ConsumeIntegral<uint16_t>() % datagram.size()] =
          std::byte{input_.ConsumeIntegral<uint8_t>()};
    const auto genuine = sealed_.find(datagram);
    const HostAddress source = TestPasses::Host(input_.ConsumeBool() ? 1 : 2);
    const CallOpener::Opened opened = opener_.Open(datagram, source, TestPasses::kUnixS);
    SHEAF_CHECK(opener_.senders().size() <= kMostSenders);
    if (opened.sender == nullptr) return;

    SHEAF_CHECK(genuine != sealed_.end() && AsText(opened.text) == genuine->second.text);
    SHEAF_CHECK(opened.sender->pass == genuine->second.pass && source == opened.sender->pass.host);
    SHEAF_CHECK(server_.rules.secrets.Find(opened.sender->permit.secret) != nullptr);
    SHEAF_CHECK((opened.verdict == Verdict::kRefuse) == is_revoked_);
    if (is_revoked_) return;
    // Only a sender that has been forgotten can be served twice.
    SHEAF_CHECK(!std::exchange(genuine->second.was_served, true) || senders_.size() > kMostSenders);
  }

  void ReadPass() {
    const std::string bytes = input_.ConsumeRandomLengthString(Pass::kMaxBytes + 8);
    const std::optional<Pass> pass = Pass::Read(AsBytes(bytes));
    SHEAF_CHECK(!pass || pass->Write() == bytes);
  }

  FuzzedDataProvider& input_;
  TestPasses server_;
  CallOpener opener_{server_.Rules(), 1, kMostSenders};
  Time now_;
  bool is_revoked_ = false;
  std::vector<std::pair<std::unique_ptr<Sender>, Pass>> senders_;
  std::vector<Datagram> order_;
  std::map<Datagram, Sealed> sealed_;
};

}  // namespace
}  // namespace sheaf

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  sheaf::Script script(input);
  // The test's secrets repeat after 32 rotations.
  for (int step = 0; step < 60 && input.remaining_bytes() > 0; ++step) script.Step();
  return 0;
}
