#include "input/listing.h"

#include <algorithm>
#include <cctype>
#include <initializer_list>
#include <string>
#include <string_view>
#include <utility>

namespace sheaf {
namespace {

namespace fs = std::filesystem;

bool IsAnyOf(std::string_view text, std::initializer_list<std::string_view> choices) {
  return std::ranges::find(choices, text) != choices.end();
}

// Endings that copy tools and careful writers give a file until it is whole.
bool LooksUnfinished(const fs::path& path) {
  const std::string extension = path.extension().string();
  return IsAnyOf(extension,
                 {".tmp", ".part", ".partial", ".incomplete", ".inprogress", "._COPYING_", ".gstmp"});
}

// A leading underscore marks a writer's own files, but is also legal in a table's name.
bool IsHidden(const fs::path& path) {
  const std::string name = path.filename().string();
  if (name.starts_with('.') || name == "_temporary" || name == "lost+found") return true;
  if (!name.starts_with('_')) return false;
  std::error_code ignored;
  return !fs::exists(path / "vectors.npy", ignored) && !fs::exists(path / "deleted.npy", ignored);
}

Status Unfinished(const fs::path& sign) {
  return Error(Code::kInvalidArgument, sign,
               " shows that this output is unfinished; wait for its writer, or remove it");
}

}  // namespace

Result<Listing> ListFolder(const fs::path& folder, FileWatch& watch) {
  Listing listing;
  bool has_attempts = false;  // Spark and Hadoop keep them in _temporary, and may leave failed ones behind.
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; !error && entry != end; entry.increment(error)) {
    const fs::path& path = entry->path();
    if (path.filename() == "_SUCCESS") listing.marked_finished = true;
    if (path.filename() == "_temporary") has_attempts = true;
    if (IsHidden(path)) {
      listing.not_data.push_back(path);
      continue;
    }
    if (LooksUnfinished(path)) return Unfinished(path);
    std::error_code kind_error;
    const bool is_folder = entry->is_directory(kind_error);
    if (kind_error) return Error(Code::kIoError, "cannot read ", path, ": ", kind_error.message());
    (is_folder ? listing.folders : listing.files).push_back(path);
  }
  if (error) return Error(Code::kIoError, "cannot list ", folder, ": ", error.message());
  if (has_attempts && !listing.marked_finished) return Unfinished(folder / "_temporary");
  std::ranges::sort(listing.files);
  std::ranges::sort(listing.folders);
  std::vector<fs::path> entries = listing.files;
  entries.insert(entries.end(), listing.folders.begin(), listing.folders.end());
  watch.AddFolder(folder, std::move(entries));
  return listing;
}

Status RefuseUnread(const fs::path& entry) {
  return ExplainUnreadable(entry).value_or(
      Error(Code::kInvalidArgument, entry, " may be data, and is not read; move it away"));
}

void NotePassedOver(const std::vector<fs::path>& entries, std::string_view reason,
                    std::vector<std::string>& notices) {
  for (const fs::path& entry : entries) notices.push_back(Cat("passed over ", entry, ": ", reason));
}

bool IsTablesOwnFile(const fs::path& file) {
  return file.extension() == ".npy" || file.filename() == "emb_vector";
}

std::vector<fs::path> TensorFilesIn(const Listing& listing) {
  const auto ending_in = [&](std::string_view extension) {
    std::vector<fs::path> files = listing.files;
    std::erase_if(files, [&](const fs::path& file) { return file.extension() != extension; });
    return files;
  };
  std::vector<fs::path> files = ending_in(".safetensors");
  if (!files.empty() || !listing.folders.empty() || std::ranges::any_of(listing.files, IsTablesOwnFile))
    return files;
  return ending_in(".npz");
}

bool SuggestsIds(std::string_view name) {
  std::string word;
  for (const char c : Cat(name, ' ')) {
    if (std::isalpha(static_cast<unsigned char>(c)) != 0) {
      word += static_cast<char>(std::tolower(static_cast<unsigned char>(c)));
    } else if (IsAnyOf(std::exchange(word, {}), {"id", "ids", "key", "keys", "vocab", "vocabulary"})) {
      return true;
    }
  }
  return false;
}

std::optional<Status> ExplainUnreadable(const fs::path& file) {
  const std::string extension = file.extension().string();
  if (extension == ".parquet") {
    return Error(Code::kInvalidArgument, file,
                 " is Parquet, which the Python package publishes: see sheaf.publish_parquet");
  }
  if (IsAnyOf(extension, {".pt", ".pth", ".pkl", ".pickle", ".ckpt", ".distcp"}) ||
      file.filename().string().starts_with("pytorch_model")) {
    return Error(Code::kInvalidArgument, file,
                 " is a pickled checkpoint, and loading a pickle runs code; save the tables as .npy or "
                 "safetensors, or publish the tensors with the Python package's writer");
  }
  return std::nullopt;
}

}  // namespace sheaf
