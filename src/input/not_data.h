// The short list of things in a trainer's output that cannot be data. Whatever is not on it could be.
#pragma once

#include <filesystem>
#include <initializer_list>
#include <set>
#include <string>
#include <string_view>

#include "base/status.h"

namespace sheaf {

// Markers, checksums, documents, code, logs, a trainer's own state, and files of settings that list nothing.
// It reads a small file of settings to tell.
bool CannotBeData(const std::filesystem::path& entry, bool is_folder);

// Whether it is such a file of settings. It may still have short lists (short_lists.h).
bool IsSettings(const std::filesystem::path& file);
Result<std::string> ReadSettings(const std::filesystem::path& file);

// With shell patterns: our own, in any case, and those that the caller gave to skip.
bool NameMatches(const std::filesystem::path& entry, std::initializer_list<const char*> patterns);
bool MatchesAny(const std::set<std::string>& patterns, const std::string& name);

// Whether it is one of the names under which frameworks save a whole model a second time, beside
// model.safetensors.
bool IsAnotherFormatOfModel(const std::filesystem::path& file);

// Whether the text has more integers in a row than any setting would.
bool ListsIntegers(std::string_view text);

}  // namespace sheaf
