// Refuses a PATH that has only some of the parts that a job wrote. A pattern in `skip` that matches a part's
// "NAME:count" lifts each refusal.
#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <string_view>

#include "base/status.h"
#include "input/file_watch.h"

namespace sheaf {

// Fails, with the advice, if the folder is named like "part-3-of-8".
Status CheckIsNoPart(const std::filesystem::path& folder, const std::set<std::string>& skip,
                     std::string_view advice);

// Fails if names alone show that PATH is a part, or a table's own folder or file inside one.
Status CheckIsWhole(const std::filesystem::path& path, const FileWatch& read,
                    const std::set<std::string>& skip);

// Fails if PATH or the folder above it, or above a file's, is one of a series, and another has a file like
// one of `files`. These are PATH or lie below it, as NormalPath gives them.
Status CheckNoOtherRankHas(const std::set<std::filesystem::path>& files, const std::filesystem::path& path,
                           const std::set<std::string>& skip);

// Files in PATH such as "rank1" and "model-shard-2" say that they are parts, even with no total, and must
// count from 0. But a lone "item_rank64" may be anything.
Status CheckNoRankIsLost(const std::filesystem::path& path, const FileWatch& read,
                         const std::set<std::string>& skip);

// Fails if a folder that gives a table its name is named like "user-1-of-2".
Status CheckNameHasNoTotal(const std::filesystem::path& folder, const std::set<std::string>& skip);

// The readers go by a name's last total. Fails if another, as in "rank-1-of-2-part-0-of-4", is not met.
// If the input `may_be_one_ranks`, one number that all of a table's files share is enough.
Status CheckOuterTotals(const FileWatch& read, const std::set<std::string>& skip, bool may_be_one_ranks);

}  // namespace sheaf
