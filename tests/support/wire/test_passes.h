// A server's secrets and a reader's pass, with no certificate, issuer or network.
#pragma once

#include <memory>
#include <set>
#include <vector>

#include "wire/sealer.h"

namespace sheaf {

// Its secrets are the bytes 0, 1, 2 and so on.
struct TestPasses {
  static constexpr int64_t kUnixS = 1'800'000'000;
  static constexpr CertificateMark kServer{1, 12, 2'100'000'000};
  static constexpr CertificateMark kIssuer{11, 12, 2'000'000'000};
  static constexpr CertificateMark kReader{21, 12, 1'900'000'000};

  static HostAddress Host(uint8_t last) {
    return std::bit_cast<HostAddress>(
        std::array<uint8_t, 16>{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xFF, 0xFF, 192, 0, 2, last});
  }
  static Trust::Judge Revoking(std::set<uint64_t> serials) {
    return [serials = std::move(serials)](const CertificateMark& mark) {
      return serials.contains(mark.serial) ? Grant::kRevoked : mark.expires_unix_s;
    };
  }

  TestPasses() { Update(Time()); }

  bool Update(Time now, const CertificateMark& own = kServer, uint64_t cluster = 0) {
    return rules.secrets.Update(now, own, cluster, [this](std::span<std::byte> secret) {
      for (std::byte& byte : secret) byte = static_cast<std::byte>(drawn++);
    });
  }
  std::shared_ptr<const EntryRules> Rules() const { return std::make_shared<EntryRules>(rules); }
  Permit NewestPermit() const { return {rules.secrets.newest().name, 7, kIssuer}; }
  PassKey KeyOf(const Pass& written) const {
    return *DerivePassKey(*DeriveIssuerKey(rules.secrets.newest().key, NewestPermit()),
                          AsBytes(written.Write()));
  }
  // Its ID is the bytes `first`, `first` + 1 and so on.
  std::unique_ptr<Sender> NewSender(uint8_t first = 100) const {
    SenderId id{};
    for (std::byte& byte : id) byte = static_cast<std::byte>(first++);
    return Sender::Make(NewestPermit(), pass.Write(), KeyOf(pass), id);
  }

  uint8_t drawn = 0;
  EntryRules rules{.trust = Trust(Revoking({}))};
  Pass pass{.holder = kReader, .host = Host(1), .name = "ranker", .model = "ctr", .release = "0.3.0"};
};

// Empty if it is not sealed.
inline std::vector<std::byte> SealedCall(Sender& sender, ByteSpan text, uint32_t replies = 1) {
  Cipher cipher;
  std::vector<std::byte> datagram(sender.overhead() + text.size());
  if (!sender.SealCall(cipher, {&text, 1}, replies, datagram.data())) datagram.clear();
  return datagram;
}

}  // namespace sheaf
