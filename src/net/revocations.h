// The revocation lists in a file of authorities.
#pragma once

#include <set>
#include <string>
#include <string_view>

#include "sheaf/status.h"

struct x509_st;

namespace sheaf {

// Names one certificate as a list does: by its issuer and its serial number.
std::string SerialOf(const x509_st* certificate);

// Each SerialOf that the lists in `pem` name. The file is what the process trusts, so a list counts whoever
// signed it, and never lapses.
Result<std::set<std::string>> ParseRevocations(std::string_view pem);

}  // namespace sheaf
