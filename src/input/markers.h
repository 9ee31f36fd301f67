// A record that a writer makes last, such as _SUCCESS, vouches only for files that were written before it
// (journal/bug-checkpoint-half-overwritten.md).
#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"

namespace sheaf {

// Fails if one of `files` may be of a later run than a _SUCCESS in one of `folders` above it, or than the
// .metadata or the index among `files`. Markers whose names match a pattern in `skip` are left out.
Status CheckMarkersAreLast(const std::vector<std::filesystem::path>& files,
                           const std::vector<std::filesystem::path>& folders,
                           const std::set<std::string>& skip);

}  // namespace sheaf
