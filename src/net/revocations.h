// The revocation lists in a file of authorities.
#pragma once

#include <set>
#include <string>
#include <string_view>

#include "sheaf/status.h"

struct stack_st_X509;
struct x509_st;

namespace sheaf {

// Names one certificate as a list does: by its issuer and its serial number.
std::string SerialOf(const x509_st* certificate);

// Each SerialOf that the lists in `pem` name. A list in the name of one of `authorities` must be signed by
// one of that name. Any other, such as that of a root which is not listed, is believed. None lapses.
Result<std::set<std::string>> ParseRevocations(std::string_view pem, const stack_st_X509* authorities);

}  // namespace sheaf
