// The rule for what may lie in a trainer's output (journal/input-rule.md). Every reader lists its folders
// here, and then must read each entry, or pass it over because the caller chose other tables, or refuse it.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"
#include "input/file_watch.h"

namespace sheaf {

struct Listing {
  // Everything that could be data, sorted. Symbolic links are followed.
  std::vector<std::filesystem::path> files;
  std::vector<std::filesystem::path> folders;
  // The rest: markers, checksums, documents, source code, settings and logs.
  std::vector<std::filesystem::path> not_data;
  bool marked_finished = false;  // It has a file _SUCCESS.
};

// Fails if the folder shows signs of a writer that has not finished. Adds the folder to `watch`; its files
// are for the reader to add.
Result<Listing> ListFolder(const std::filesystem::path& folder, FileWatch& watch);

// The error for an entry that could be data and that no reader takes. It says what to do.
Status RefuseUnread(const std::filesystem::path& entry);

// Adds to `notices` a sentence that names `entries` and gives the reason, unless there are none.
void NotePassedOver(const std::vector<std::filesystem::path>& entries, std::string_view reason,
                    std::vector<std::string>& notices);

// The files of named tensors: safetensors, and .npz if there is nothing else to read. Beside other data, a
// .npz is more likely a trainer's own state.
std::vector<std::filesystem::path> TensorFilesIn(const Listing& listing);

// Whether the name is of a file that belongs inside one table's folder.
bool IsTablesOwnFile(const std::filesystem::path& file);

std::optional<Status> ExplainUnreadable(const std::filesystem::path& file);
bool SuggestsIds(std::string_view name);

}  // namespace sheaf
