#include "ingest/listing.h"

#include <algorithm>
#include <initializer_list>
#include <string>
#include <string_view>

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

}  // namespace

Result<Listing> ListFolder(const fs::path& folder) {
  Listing listing;
  std::vector<fs::path> unfinished;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; !error && entry != end; entry.increment(error)) {
    const fs::path& path = entry->path();
    const std::string name = path.filename().string();
    const bool hidden = name.starts_with('.') || name.starts_with('_') || name == "lost+found";
    if (name == "_SUCCESS") listing.marked_finished = true;
    if (name == "_temporary" || (!hidden && LooksUnfinished(path))) {
      unfinished.push_back(path);
    } else if (!hidden) {
      std::error_code kind_error;
      const bool is_folder = entry->is_directory(kind_error);
      if (kind_error) return Error(Code::kIoError, "cannot read ", path, ": ", kind_error.message());
      (is_folder ? listing.folders : listing.files).push_back(path);
    }
  }
  if (error) return Error(Code::kIoError, "cannot list ", folder, ": ", error.message());
  if (!unfinished.empty() && !listing.marked_finished) {
    return Error(Code::kInvalidArgument, std::ranges::min(unfinished),
                 " shows that this output is unfinished; wait for its writer, or remove it");
  }
  std::ranges::sort(listing.files);
  std::ranges::sort(listing.folders);
  return listing;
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
  if (extension == ".npz") {
    return Error(Code::kInvalidArgument, file,
                 " is a ZIP archive of .npy files; unzip it into the table's folder");
  }
  return std::nullopt;
}

}  // namespace sheaf
