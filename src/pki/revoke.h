#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "sheaf/status.h"

namespace sheaf {

// Adds every certificate in those files, but for authorities, to the authority's revocation list in
// `dir`/ca.pem. It changes nothing unless the authority in `dir` signed them all. Concurrent calls lose none
// of each other's.
Status RevokeCertificates(const std::filesystem::path& dir, const std::vector<std::string>& files);

}  // namespace sheaf
