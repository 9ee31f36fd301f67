// Lists a folder of a trainer's output, and recognises what Sheaf cannot read in it.
#pragma once

#include <filesystem>
#include <optional>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace sheaf {

struct Listing {
  // Sorted, without hidden names or a writer's own, such as _SUCCESS. Symbolic links are followed.
  std::vector<std::filesystem::path> files;
  std::vector<std::filesystem::path> folders;
  bool marked_finished = false;  // It has a file _SUCCESS.
};

// Fails if the folder shows signs of a writer that has not finished.
Result<Listing> ListFolder(const std::filesystem::path& folder);

// The files of named tensors: safetensors, and .npz if there is nothing else to read. Beside other data, a
// .npz is more likely a trainer's own state.
std::vector<std::filesystem::path> TensorFilesIn(const Listing& listing);

// Whether the name is of a file that belongs inside one table's folder.
bool IsTablesOwnFile(const std::filesystem::path& file);

// If the name belongs to a format that trainers write and Sheaf does not read, an error that says what to do.
std::optional<Status> ExplainUnreadable(const std::filesystem::path& file);

// Whether a word of the name says that it may list IDs, as in "user_ids.txt", "id2idx.json" or "vocab.txt".
bool SuggestsIds(std::string_view name);

}  // namespace sheaf
