#include "grpc/gate.h"

#include <map>
#include <mutex>

#include "base/log.h"
#include "base/status.h"
#include "net/keyring.h"

namespace sheaf {
namespace {

constexpr int64_t kNoticeS = 10;
constexpr Duration kWarnEvery = 6h;

// A gRPC caller runs none of Sheaf's code, so only its router can tell.
void WarnOfExpiry(const Grant& grant, std::chrono::seconds left) {
  static std::mutex mutex;
  static std::map<std::string, Time> warned_at;  // by holder
  const std::lock_guard lock(mutex);
  std::erase_if(warned_at, [now = Now()](const auto& each) { return now - each.second > kWarnEvery; });
  if (!warned_at.emplace(grant.holder, Now()).second) return;
  LogWarning("the certificate of gRPC caller ", grant.holder, ", or its authority's, expires in ",
             left / 1min, " minutes");
}

}  // namespace

Status GrpcGate::Admit(Rights rights, Grant& grant) {
  const std::shared_ptr<const Keys> keys = security_.keys();
  if (keys == nullptr) return {};
  if (const uint64_t change = security_.identity().changes();
      keys != judged_by_ || change != judged_at_change_ || !verdict_.ok()) {
    verdict_ = security_.VerifyClient(certificate_);
    judged_by_ = keys;
    judged_at_change_ = change;
    if (verdict_.ok()) last_genuine_ = *verdict_;
  }
  if (last_genuine_) {
    const int64_t notice_unix_s = last_genuine_->expires_unix_s - kNoticeS;
    disowned_ = verdict_.ok() ? verdict_->is_revoked() : !keys->Trusts(*last_genuine_);
    expiring_ =
        time(nullptr) >= (began_unix_s_ < notice_unix_s ? notice_unix_s : last_genuine_->expires_unix_s);
  }
  // First, because a router whose clock has jumped finds every certificate expired, and another would serve.
  SHEAF_TRY(keys->own.CheckExpiry());
  if (!verdict_.ok()) return verdict_.status().Within("the caller's certificate");
  grant = *verdict_;
  if (const Status valid = grant.CheckExpiry(); !valid.ok()) {
    ExpiredCertificates().Add();
    return {Code::kPermissionDenied, valid.message()};
  }
  if (const std::chrono::seconds left(grant.expires_unix_s - time(nullptr));
      left < Keyring::kWarnAhead && Now() >= next_warning_) {
    next_warning_ = Now() + kWarnEvery;
    WarnOfExpiry(grant, left);
  }
  if ((grant.rights & rights) != 0) return {};
  return Error(Code::kPermissionDenied, "the caller's certificate lacks the ", DescribeRights(rights),
               " right");
}

}  // namespace sheaf
