// The two short lists of things in a trainer's output that are not tables. Whatever is on neither could be.
#pragma once

#include <filesystem>
#include <initializer_list>
#include <set>
#include <string>
#include <string_view>

namespace sheaf {

// The marker that a writer leaves for a whole folder, such as _SUCCESS.
bool SaysFinished(const std::filesystem::path& file);

// A writer's record of which Parquet parts belong: _metadata, or one of Databricks' commits.
bool ChoosesParts(const std::filesystem::path& file);

// Markers, checksums, a README, a licence, pictures, logs, and the folders of tools such as Git.
bool CannotBeData(const std::filesystem::path& entry, bool is_folder);

// Notes, code, a trainer's own state, and files of settings that list nothing. It reads a small file of
// settings to tell. None is a table, but any could have the IDs, deletes or scales that a table lacks.
bool IsByProduct(const std::filesystem::path& entry, bool is_folder);

// With shell patterns: our own, in any case, and those that the caller gave to skip.
bool NameMatches(const std::filesystem::path& entry, std::initializer_list<const char*> patterns);
bool MatchesAny(const std::set<std::string>& patterns, const std::string& name);
// For a marker, checksums, or a check such as "NAME:time". A pattern that was meant for other names, as "_*"
// or "export.*", must not switch these off. So it must spell the name, or its kind, as "*.md5" and "*:time"
// do, and "*.txt" does not.
bool NamesRecord(const std::set<std::string>& patterns, const std::string& name);
// Whether the caller passes over the note `key` in a header. NameToSkipNote is for that note alone.
bool SkipsNote(const std::set<std::string>& patterns, const std::string& key);
std::string NameToSkipNote(const std::string& key);

// As a shell takes it, the flag that skips just this name, or every name that starts with it.
std::string SkipFlag(std::string_view name, bool and_longer = false);

// Whether the text has more integers in a row than any setting would.
bool ListsIntegers(std::string_view text);

}  // namespace sheaf
