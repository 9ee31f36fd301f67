// Tells a new table from a served one under another name.
#pragma once

#include <span>
#include <string_view>

#include "base/status.h"

namespace sheaf {

// kInvalidArgument if a name in `added` and one in `untouched` differ only in case, or in the wrappers around
// one dotted path, as "module.user" and "user" do. It runs on the leader's only thread, so it also refuses
// names that are too many and too much alike to compare quickly.
Status CheckNewNames(std::span<const std::string_view> added, std::span<const std::string_view> untouched);

// For a new table that came from files without IDs. Such a file names its table, unless the caller chooses
// its tensor, so this fails if a name in `untouched`, which is sorted, is that of a bare tensor.
Status CheckNoneIsNamedAfterTensor(std::string_view added, std::span<const std::string_view> untouched);

}  // namespace sheaf
