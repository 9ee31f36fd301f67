// Who may send datagrams to a server, and the keys that follow from that. README.md has the construction.
// Nothing here owns a socket, a thread or a clock.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <initializer_list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/codec.h"
#include "net/aead.h"
#include "net/grant.h"

namespace sheaf {

struct Keys;

using PassKey = std::array<std::byte, 32>;
using SenderId = std::array<std::byte, 16>;
// An IPv4 address is mapped into IPv6's.
using HostAddress = std::array<std::byte, 16>;

// Fills a secret with the operating system's random bytes.
void DrawSecret(std::span<std::byte> secret);

// Enough of a verified certificate to tell later whether it still holds.
struct CertificateMark {
  uint64_t serial = 0;     // as Revocations keeps it
  uint64_t authority = 0;  // the start of its KeyDigest
  int64_t expires_unix_s = 0;
  SHEAF_FIELDS(serial, authority, expires_unix_s)

  static CertificateMark Of(const Grant& grant);
  bool operator==(const CertificateMark&) const = default;
};

// A process's own judgement of certificates.
class Trust {
 public:
  // What its authorities or revocation lists have just stopped accepting serves this much longer, so that
  // readers can renew their passes without missing a lookup.
  static constexpr Duration kGrace = 5s;

  // Until when, in Unix seconds, it accepts a certificate.
  using Judge = std::function<int64_t(const CertificateMark&)>;
  // With null, which is an insecure cluster's, that is the certificate's own date.
  static Judge JudgeBy(std::shared_ptr<const Keys> keys);

  enum class Standing : uint8_t { kGood, kLapsing, kEnded };
  struct Term {
    int64_t good_until_unix_s = 0;
    int64_t ends_unix_s = 0;

    Standing At(int64_t unix_s) const {
      return unix_s < good_until_unix_s ? Standing::kGood
             : unix_s < ends_unix_s     ? Standing::kLapsing
                                        : Standing::kEnded;
    }
  };

  explicit Trust(Judge judge) : judge_(std::move(judge)) {}

  void Replace(Judge judge, Time now);
  // Returns whether that has ended a grace, and so may have changed terms.
  bool Age(Time now);
  // Of something that needs them all.
  Term TermOf(std::initializer_list<CertificateMark> marks) const;

 private:
  Judge judge_;
  Judge earlier_;  // empty but in a grace
  Time grace_ends_;
};

// A server's leave for one issuer to hand out passes to it. It travels as it lies in memory.
struct Permit {
  uint64_t secret = 0;  // its random name
  uint64_t number = 0;  // so that issuers which share a certificate share no key
  CertificateMark issuer;
  SHEAF_FIELDS(secret, number, issuer)

  bool operator==(const Permit&) const = default;
};
static_assert(sizeof(Permit) == 40);

// What an issuer has learned of a reader over mutual TLS. It travels in the clear, in every call.
struct Pass {
  static constexpr size_t kMaxTextBytes = 128;  // of each
  static constexpr size_t kMaxBytes = sizeof(CertificateMark) + sizeof(HostAddress) + 4 + (3 * kMaxTextBytes);

  CertificateMark holder;
  HostAddress host{};      // Calls count only from here, and replies go nowhere else.
  bool is_server = false;  // and so has no caller's limit
  std::string name;
  std::string model;  // empty for all
  std::string release;

  // No text may be too long.
  std::string Write() const;
  static std::optional<Pass> Read(ByteSpan bytes);
  bool operator==(const Pass&) const = default;
};

struct SenderKeys {
  Aead::Key call{};
  Aead::Key reply{};
};

// Each step of the derivation. They use OpenSSL, and fail only if memory is short or IsOpenSslGone().
std::optional<PassKey> DeriveIssuerKey(const PassKey& secret, const Permit& permit);
std::optional<PassKey> DerivePassKey(const PassKey& issuer_key, ByteSpan pass);
std::optional<SenderKeys> DeriveSenderKeys(const PassKey& pass_key, const SenderId& sender);

// A server's secrets. They never leave its memory, and are erased with their last copy.
class Secrets {
 public:
  // A secret is the newest for this long, and then serves as long again.
  static constexpr Duration kPeriod = 1h;

  struct Secret {
    Secret() = default;
    Secret(const Secret&) = default;
    Secret& operator=(const Secret&) = default;
    ~Secret();

    uint64_t name = 0;
    PassKey key{};
    CertificateMark holder;  // the server's when it was drawn, with which it ends
    Time drawn;
  };
  using Draw = std::function<void(std::span<std::byte>)>;

  // Call it every second or so. It draws a new secret when the newest is due or the server's certificate is
  // another, and drops all when `cluster`, which stands for the cluster's ID, is another. Returns
  // whether anything changed.
  bool Update(Time now, const CertificateMark& own, uint64_t cluster, const Draw& draw = DrawSecret);

  uint64_t cluster() const { return cluster_; }
  const Secret* Find(uint64_t name) const;
  // After Update().
  const Secret& newest() const { return secrets_.back(); }

 private:
  std::vector<Secret> secrets_;  // oldest first
  uint64_t cluster_ = 0;
};

}  // namespace sheaf
