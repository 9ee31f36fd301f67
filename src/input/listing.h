// The rule for what may lie in a trainer's output (journal/input-rule.md). Every reader lists its folders
// here, and then must read each entry, or pass it over because the caller chose other tables, or refuse it.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "input/file_watch.h"

namespace sheaf {

struct Listing {
  // Everything that could be data, sorted. Symbolic links are followed.
  std::vector<std::filesystem::path> files;
  std::vector<std::filesystem::path> folders;
  // The rest, by the lists in not_data.h.
  std::vector<std::filesystem::path> not_data;
  std::vector<std::filesystem::path> by_products;
  bool marked_finished = false;  // It has a file _SUCCESS.
};

// Fails if the folder shows signs of a writer that has not finished. Adds the folder to `watch`; its files
// are for the reader to add.
Result<Listing> ListFolder(const std::filesystem::path& folder, FileWatch& watch);

// The same without the checks, for a folder that is only being looked into.
Result<Listing> ListAsItIs(const std::filesystem::path& folder);

// Whether a folder of this name would be read as a table.
bool CanNameTableFolder(const std::string& name);

// If the name belongs to a format that trainers write and the command does not read, an error that says what
// to do.
std::optional<Status> ExplainFormat(const std::filesystem::path& file);

// The error for an entry that could be data and that no reader takes.
Status RefuseUnread(const std::filesystem::path& entry);

// Adds to `notices` a sentence that names `entries` and gives the reason, unless there are none.
void NotePassedOver(const std::vector<std::filesystem::path>& entries, std::string_view reason,
                    std::vector<std::string>& notices);

}  // namespace sheaf
