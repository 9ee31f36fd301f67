// A process's certificates, which follow their files.
#pragma once

#include <atomic>
#include <future>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "net/pem_reader.h"
#include "net/revocations.h"
#include "net/security.h"
#include "net/verified_chains.h"

namespace sheaf {

// When the first certificate in `pem` ends, by its own date.
Result<int64_t> EndUnixSeconds(std::string_view pem);

// When each trusted authority ends, with those above it. A verified chain stops at the peer's signer.
struct AuthorityEnds {
  // The grant, ending no later than its authority, and revoked if either is.
  Grant Limit(Grant peer) const;

  std::map<std::string, int64_t> unix_s;  // by Grant::authority
  Revocations revoked;
  VerifiedChains verified;  // under these authorities, whatever the two above say
};

// The three files, as they were at one time. Immutable.
struct Keys {
  // Only a server's certificate must be valid under its own authorities. Only a `renewal` may be revoked.
  static Result<Keys> Load(const Credentials& files, const PemTexts& texts, Role role, bool renewal);

  // For a client that is judged again: its certificate, then any intermediates. The grant may have expired.
  Result<Grant> VerifyClient(std::string_view pem_chain) const;
  bool Trusts(const Grant& peer) const { return authorities.contains(peer.authority); }

  std::shared_ptr<AuthorityEnds> ends = std::make_shared<AuthorityEnds>();
  std::shared_ptr<ssl_ctx_st> context;  // A handshake with it reads `ends`, so it must hold the keys.
  Grant own;
  Status own_validity;                // under these authorities, among which a client need not list its own
  std::set<std::string> authorities;  // as in Grant::authority
  uint64_t checksum = 0;              // of the files
  int64_t reload_unix_s = INT64_MAX;  // when an authority in them begins, or must replace a bundled one
  int64_t shown_end_unix_s = INT64_MAX;  // of the chain that gRPC callers see, if it ends before `own`
};

// Any thread may call anything.
class Keyring {
 public:
  static constexpr Duration kRefreshInterval = 1s;
  static constexpr std::chrono::days kWarnAhead{14};  // of a certificate's end

  Keyring(Credentials files, Role role, Keys first);

  std::shared_ptr<const Keys> current() const;
  // Takes the files if they have changed, and are sound and for this cluster. It does nothing if it last
  // looked within kRefreshInterval. Another thread reads them, and if that is slow, a later call takes them.
  void Refresh(const std::string& cluster_name, Time now);
  // Why the files were not taken at the last look.
  Status trouble() const;

 private:
  // Nothing while the read is under way, and not overdue.
  std::optional<Status> Look(const std::string& cluster_name, Time now);
  Status Take(const PemTexts& texts, const std::string& cluster_name);
  void Adopt(Keys keys);
  void WarnOfExpiry(Time now);

  Credentials files_;
  const Role role_;
  std::atomic<Time> next_look_{};
  std::mutex look_mutex_;
  PemReader reader_{/*keeps_thread=*/role_ != Role::kClient};  // guarded by look_mutex_
  std::future<Result<PemTexts>> reading_;                      // guarded by look_mutex_
  Time reading_since_;                                         // guarded by look_mutex_
  Time next_warning_;                                          // guarded by look_mutex_
  mutable std::mutex mutex_;
  std::shared_ptr<const Keys> current_;  // guarded by mutex_
  Status trouble_;                       // guarded by mutex_
};

}  // namespace sheaf
