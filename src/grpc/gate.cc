#include "grpc/gate.h"

#include "base/status.h"
#include "net/keyring.h"

namespace sheaf {

Status GrpcGate::Admit(Rights rights, Grant& grant) {
  const std::shared_ptr<const Keys> keys = security_.keys();
  if (keys == nullptr) return {};
  if (const uint64_t change = security_.identity().changes();
      keys != judged_by_ || change != judged_at_change_ || !verdict_.ok()) {
    verdict_ = security_.VerifyClient(certificate_);
    judged_by_ = keys;
    judged_at_change_ = change;
  }
  if (!verdict_.ok()) return verdict_.status().Within("the caller's certificate");
  grant = *verdict_;
  if (const Status valid = grant.CheckExpiry(); !valid.ok()) {
    ExpiredCertificates().Add();
    return {Code::kPermissionDenied, valid.message()};
  }
  SHEAF_TRY(keys->own.CheckExpiry());
  if ((grant.rights & rights) != 0) return {};
  return Error(Code::kPermissionDenied, "the caller's certificate lacks the ", DescribeRights(rights),
               " right");
}

}  // namespace sheaf
