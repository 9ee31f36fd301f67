// Works through many files on all the processors, as writing and checking their checksums does.
#pragma once

#include <cstddef>
#include <filesystem>
#include <functional>
#include <span>

#include "base/status.h"

namespace sheaf {

// Long work asks this often, and gives up with its failure.
using GoOn = std::function<Status()>;

// Calls `work` with the position of each file, the largest first, on the caller's thread and others. The
// first failure stops the rest. If `interrupted` is set, the caller's thread asks it several times a second,
// and a yes fails this with kCancelled.
Status ForEachFile(std::span<const std::filesystem::path> files, const std::function<bool()>& interrupted,
                   const std::function<Status(size_t, const GoOn&)>& work);

}  // namespace sheaf
