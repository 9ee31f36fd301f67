// Finding out who answers at some addresses.
#pragma once

#include <string>
#include <vector>

#include "net/security.h"

namespace sheaf {

// The hello from each, in order. It dials all at once, and waits a little longer if they are many.
std::vector<Result<Hello>> GreetAll(const std::vector<std::string>& servers, const Security& security,
                                    Duration patience);

}  // namespace sheaf
