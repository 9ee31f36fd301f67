#include "input/listing.h"

#include <algorithm>
#include <initializer_list>
#include <string>
#include <string_view>
#include <utility>

#include "input/not_data.h"
#include "input/tokenizer.h"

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
bool EndedBefore(const fs::path& attempts, const fs::path& marker) {
  std::error_code error;
  const fs::file_time_type finished = fs::last_write_time(marker, error);
  if (error || fs::last_write_time(attempts, error) > finished) return false;
  for (fs::recursive_directory_iterator entry(attempts, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->last_write_time(error) > finished || error) return false;
  }
  return !error;
}

Status Unfinished(const fs::path& sign) {
  return Error(Code::kInvalidArgument, sign,
               " shows that this output is unfinished; wait for its writer, or remove it");
}

void SetAsideOtherFormats(Listing& listing) {
  const bool has_model = std::ranges::any_of(listing.files, [](const fs::path& file) {
    return file.extension() == ".safetensors" && file.filename().string().starts_with("model");
  });
  if (!has_model) return;
  std::ranges::copy_if(listing.files, std::back_inserter(listing.not_data), IsAnotherFormatOfModel);
  std::erase_if(listing.files, IsAnotherFormatOfModel);
}

void SetAsideTokenizer(const fs::path& folder, Listing& listing) {
  const auto is_checkpoint = [](const fs::path& file) { return file.extension() == ".safetensors"; };
  if (std::ranges::none_of(listing.files, is_checkpoint) || !HasTokenizerOfText(folder)) return;
  std::ranges::copy_if(listing.files, std::back_inserter(listing.not_data), IsTokenizersFile);
  std::erase_if(listing.files, IsTokenizersFile);
}

}  // namespace

Result<Listing> ListAsItIs(const fs::path& folder) {
  Listing listing;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; !error && entry != end; entry.increment(error)) {
    const fs::path& path = entry->path();
    if (path.filename() == "_SUCCESS") listing.marked_finished = true;
    std::error_code broken_link;  // It counts as a file, which fails when it is read.
    const bool is_folder = entry->is_directory(broken_link);
    const bool not_data = path.filename() == "_temporary" ? EndedBefore(path, folder / "_SUCCESS")
                                                          : CannotBeData(path, is_folder);
    (not_data ? listing.not_data : is_folder ? listing.folders : listing.files).push_back(path);
  }
  if (error) return Error(Code::kIoError, "cannot list ", folder, ": ", error.message());
  SetAsideOtherFormats(listing);
  SetAsideTokenizer(folder, listing);
  for (auto* entries : {&listing.files, &listing.folders, &listing.not_data}) std::ranges::sort(*entries);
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
         !CannotBeData(name, /*is_folder=*/true);
}

std::optional<Status> ExplainFormat(const fs::path& file) {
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
