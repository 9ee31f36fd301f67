#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "sheaf/status.h"

namespace sheaf {

// Adds a revocation list to `dir`/ca.pem, of the certificates in those files that no list there names yet. It
// changes nothing unless the authority in `dir` signed them all. Concurrent calls lose none of each other's.
Status RevokeCertificates(const std::filesystem::path& dir, const std::vector<std::string>& files);

}  // namespace sheaf
