// The revocation lists in a file of authorities.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "sheaf/status.h"

struct x509_st;

namespace sheaf {

// Names one certificate as a list does: by its issuer and its serial number.
std::string SerialOf(const x509_st* certificate);

// The certificates that some lists name, in eight bytes each.
class Revocations {
 public:
  // The file is what the process trusts, so a list in `pem` counts whoever signed it, and never lapses.
  static Result<Revocations> Parse(std::string_view pem);

  // `serial` is a SerialOf.
  bool Contains(std::string_view serial) const;

 private:
  bool AddList(std::string_view der);

  std::vector<uint64_t> checksums_;  // sorted
};

}  // namespace sheaf
