#include "input/listing.h"

#include <algorithm>
#include <initializer_list>
#include <string>
#include <string_view>
#include <utility>

#include "input/checkpoint.h"
#include "input/not_data.h"
#include "input/part_names.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMostEntriesNamed = 20;

bool IsAnyOf(std::string_view text, std::initializer_list<std::string_view> choices) {
  return std::ranges::find(choices, text) != choices.end();
}

// Endings that copy tools and careful writers give a file until it is whole.
bool LooksUnfinished(const fs::path& path) {
  const std::string extension = path.extension().string();
  return IsAnyOf(extension,
                 {".tmp", ".part", ".partial", ".incomplete", ".inprogress", "._COPYING_", ".gstmp"});
}

// Spark and Hadoop work in _temporary, and may leave failed attempts there. Anything in it that is newer than
// the marker belongs to a later job.
bool EndedBefore(const StoredEntry& attempts, const fs::path& marker, int depth = 0) {
  constexpr int kMaxDepth = 16;
  Storage& storage = StorageOf(marker);
  const Result<int64_t> finished = storage.ModifiedNs(marker);
  const Result<int64_t> modified = storage.ModifiedNs(attempts.path);
  if (!finished.ok() || !modified.ok() || *modified > *finished || depth > kMaxDepth) return false;
  if (!attempts.is_folder) return true;
  const Result<std::vector<StoredEntry>> inside = storage.List(attempts.path);
  return inside.ok() && std::ranges::all_of(*inside, [&](const StoredEntry& entry) {
           return EndedBefore(entry, marker, depth + 1);
         });
}

Status Unfinished(const fs::path& sign) {
  return Error(Code::kInvalidArgument, sign,
               " shows that this output is unfinished; wait for its writer, or remove it");
}

}  // namespace

Result<Listing> ListAsItIs(const fs::path& folder) {
  Listing listing;
  SHEAF_ASSIGN(const std::vector<StoredEntry> entries, StorageOf(folder).List(folder));
  for (const StoredEntry& entry : entries) {
    const auto& [path, is_folder] = entry;
    if (path.filename() == "_SUCCESS") listing.marked_finished = true;
    const bool not_data = path.filename() == "_temporary" ? EndedBefore(entry, folder / "_SUCCESS")
                                                          : CannotBeData(path, is_folder);
    if (not_data || IsByProduct(path, is_folder)) {
      (not_data ? listing.not_data : listing.by_products).push_back(path);
    } else {
      (is_folder ? listing.folders : listing.files).push_back(path);
    }
  }
  for (auto* paths : {&listing.files, &listing.folders, &listing.not_data, &listing.by_products})
    std::ranges::sort(*paths);
  return listing;
}

Result<Listing> ListFolder(const fs::path& folder, FileWatch& watch) {
  SHEAF_ASSIGN(Listing listing, ListAsItIs(folder));
  std::vector<fs::path> entries = listing.files;
  entries.insert(entries.end(), listing.folders.begin(), listing.folders.end());
  for (const fs::path& entry : entries) {
    if (LooksUnfinished(entry) || entry.filename() == "_temporary") return Unfinished(entry);
  }
  watch.AddFolder(folder, std::move(entries));
  return listing;
}

bool CanNameTableFolder(const std::string& name) {
  return !name.starts_with('.') && name != "_temporary" && !LooksUnfinished(name) &&
         !NamesOneOfSeveralParts(name) && !CannotBeData(name, /*is_folder=*/true) &&
         !IsByProduct(name, /*is_folder=*/true);
}

std::optional<Status> ExplainFormat(const fs::path& file) {
  const std::string extension = file.extension().string();
  if (extension == ".parquet") {
    return Error(Code::kInvalidArgument, file,
                 " is Parquet, which the Python package publishes: see sheaf.publish_parquet");
  }
  if (IsTorchCheckpointFile(file)) {
    return Error(
        Code::kInvalidArgument, file,
        " is a PyTorch checkpoint, which is read only as PATH, or in PATH or a part's folder that has no "
        "other tables");
  }
  if (IsAnyOf(extension, {".pkl", ".pickle"})) {
    return Error(Code::kInvalidArgument, file,
                 " is a pickle, and loading one runs code; save the tables as .npy, as safetensors or with "
                 "torch.save");
  }
  return std::nullopt;
}

Status RefuseUnread(const fs::path& entry) {
  return Error(Code::kInvalidArgument, entry,
               " could hold IDs, deletes or rows, and would not be read; if it does not, move it away");
}

void NotePassedOver(const std::vector<fs::path>& entries, std::string_view reason,
                    std::vector<std::string>& notices) {
  if (entries.empty()) return;
  std::string text = Cat("passed over (", reason, "): ", entries[0]);
  const size_t named = std::min(entries.size(), kMostEntriesNamed);
  for (size_t i = 1; i < named; ++i) {
    const bool beside = entries[i].parent_path() == entries[i - 1].parent_path();
    text += Cat(", ", beside ? entries[i].filename() : entries[i]);
  }
  notices.push_back(named == entries.size() ? text : Cat(text, " and ", entries.size() - named, " more"));
}

}  // namespace sheaf
