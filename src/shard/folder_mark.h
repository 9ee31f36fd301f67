// An empty file that is named for the founding of the folder's cluster. It has no content to damage.
#pragma once

#include <string_view>

#include "base/random.h"
#include "store/env.h"

namespace sheaf {

inline constexpr std::string_view kFolderMarkPrefix = "cluster-";

// Durably, in place of any other mark.
Status MarkFolder(Env& env, const Uid& founding);

// Empty if there is none, as in an earlier release's folder, or more than one.
Result<Uid> ReadFolderMark(Env& env);

}  // namespace sheaf
