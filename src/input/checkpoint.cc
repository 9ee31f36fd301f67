#include "input/checkpoint.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <string>

#include "input/distributed_checkpoint.h"
#include "input/not_data.h"
#include "input/part_names.h"
#include "input/quantised.h"
#include "input/tensor_tables.h"
#include "input/words.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;
using Notes = std::map<std::string, std::string>;

constexpr uint64_t kMaxIndexBytes = 100'000'000;
constexpr std::string_view kShardingNote = "DCP_SHARDING_INFO";

// torch.distributed.checkpoint records where each tensor starts, but neither its whole shape nor the number
// of ranks. So nothing could show that the last piece is there.
bool IsOneRanksPiece(const ArrayFile& array, const Json& sharding) {
  if (array.path.filename().string().starts_with("shard-") || !sharding.is_object()) return true;
  const auto entry = sharding.find(array.tensor);
  if (entry == sharding.end()) return false;
  const auto offsets = entry->find("saved_offsets");
  return offsets == entry->end() || std::ranges::any_of(*offsets, [](const Json& at) { return at != 0; });
}

bool ChangesMeaning(const ArrayFile& array, const std::string& key, const std::string& value) {
  const Words words = WordsOf(key);
  const bool is_list =
      value.starts_with('[') || value.starts_with('{') || value.find(',') != std::string::npos;
  return (SpeaksOfOffsets(words) && value != "0") || (is_list && SpeaksOfIds(words)) ||
         ListsIntegers(value) || (SpeaksOfScales(words) && array.layout.scalar.bytes == 1);
}

void ApplyNotes(TensorFile& file, const std::set<std::string>& skip) {
  for (const auto& [key, value] : file.notes) {
    const bool is_tie = std::ranges::find(file.arrays, value, &ArrayFile::tensor) != file.arrays.end();
    if (is_tie) continue;
    const Json sharding =
        key == kShardingNote ? Json::parse(value, nullptr, /*allow_exceptions=*/false) : Json();
    for (ArrayFile& array : file.arrays) {
      if (key == kShardingNote) {
        if (!IsOneRanksPiece(array, sharding)) continue;
        array.objection =
            "is one rank's piece of a tensor, and nothing records how many pieces there are; consolidate the "
            "checkpoint first";
      } else if (ChangesMeaning(array, key, value) && !SkipsNote(skip, key)) {
        array.objection = Cat("has the note '", key,
                              "' in its file's header, which Sheaf cannot apply; save what it says as "
                              "tensors. To publish without it, give ",
                              SkipFlag(NameToSkipNote(key)));
      }
    }
  }
}

// Returns the index's own notes. If its files have all the bytes that it counts, they leave `maybe_pieces`.
Result<Notes> CheckIndex(const fs::path& path, std::vector<ArrayFile>& arrays,
                         std::set<fs::path>& maybe_pieces) {
  SHEAF_ASSIGN(const std::string text, ReadInputText(path, kMaxIndexBytes));
  const Json index = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  const auto places = index.find("weight_map");
  if (places == index.end() || !places->is_object() || !std::ranges::all_of(*places, &Json::is_string))
    return Error(Code::kInvalidArgument, path, " is not an index with a weight_map");

  const std::string stem = path.stem().stem().stem().string();
  const auto files = places->get<Notes>();
  Notes unseen = files;
  uint64_t bytes = 0;
  for (ArrayFile& array : arrays) {
    const auto place = files.find(array.tensor);
    if (place != files.end() && array.path.filename() == place->second) {
      unseen.erase(array.tensor);
      array.indexed = true;
      SHEAF_ASSIGN(const uint64_t own_bytes, array.layout.DataBytes());
      bytes += own_bytes;
    } else if (place != files.end() || ParsePartName(array.path.stem().string()).stem == stem) {
      return Error(Code::kInvalidArgument, array.Name(), " is not listed there by ", path,
                   "; remove whichever is left from an earlier export");
    }
  }
  if (!unseen.empty()) {
    return Error(Code::kInvalidArgument, path, " places '", unseen.begin()->first, "' in ",
                 unseen.begin()->second, ", which is missing or lacks it");
  }
  Notes notes;
  const auto metadata = index.find("metadata");
  if (metadata == index.end()) return notes;
  if (const auto total = metadata->find("total_size"); total != metadata->end() && *total == bytes) {
    for (const auto& [tensor, file] : files) maybe_pieces.erase(path.parent_path() / file);
  }
  for (const auto& [key, value] : metadata->items()) {
    if (value.is_string()) notes[key] = value.get<std::string>();
  }
  return notes;
}

// safetensors' save_model stores shared bytes once, and notes each other name with the one that it kept. The
// note is the same for the whole tensor, for a slice of it and for its transpose.
void AddNotes(const std::vector<HeaderNote>& notes, Checkpoint& checkpoint) {
  std::vector<ArrayFile>& arrays = checkpoint.arrays;
  std::multimap<std::string, size_t> stored;
  for (size_t i = 0; i < arrays.size(); ++i) stored.emplace(arrays[i].tensor, i);
  std::set<std::string> ties;
  for (const auto& [file, name, kept] : notes) {
    if (!stored.contains(kept)) {
      if (name != "format" && !name.starts_with("DCP_")) checkpoint.notes.push_back({file, name, kept});
      continue;
    }
    if (stored.contains(name) || !ties.insert(name).second) continue;
    for (auto [each, end] = stored.equal_range(kept); each != end; ++each) {
      ArrayFile tied = arrays[each->second];
      const TensorName source = ParseTensorName(tied);
      tied.tied_to = std::exchange(tied.tensor, name);
      const std::string if_whole = source.role != &PartFiles::vectors
                                       ? ""
                                       : Cat("If it is all, give --table ", ParseTensorName(tied).table, "=",
                                             source.table, ", and --table ", source.table, " for both. ");
      tied.objection = Cat(
          "is tied to '", kept, "', and the file does not say whether it is all of that tensor or a slice. ",
          if_whole, "Its clone() would be stored by itself. To publish without it, give ", SkipFlag(name));
      arrays.push_back(std::move(tied));
    }
  }
}

bool IsHidden(const fs::path& file) { return file.filename().string().starts_with('.'); }

bool IsIndex(const fs::path& file) {
  return !IsHidden(file) && file.string().ends_with(".safetensors.index.json");
}

bool IsTorchIndex(const fs::path& file) { return file.filename() == "pytorch_model.bin.index.json"; }

}  // namespace

bool IsTensorFile(const fs::path& file) {
  return !IsHidden(file) && (file.extension() == ".safetensors" || file.extension() == ".npz");
}

bool IsCheckpointFile(const fs::path& file) { return IsTensorFile(file) || IsIndex(file); }

bool IsIndexOfFiles(const fs::path& file) { return IsIndex(file) || IsTorchIndex(file); }

bool DescribesFiles(const fs::path& file) {
  return file.filename() == ".metadata" || file.filename() == "_metadata" || IsIndexOfFiles(file);
}

bool IsTorchCheckpointFile(const fs::path& file) {
  return IsTorchFile(file) || IsTorchIndex(file) || IsDistributedCheckpointFile(file);
}

Result<Checkpoint> ReadCheckpoint(std::span<const fs::path> files, const std::set<std::string>& skip,
                                  FileWatch& watch) {
  Checkpoint checkpoint;
  SHEAF_ASSIGN(checkpoint.arrays, ReadDistributedCheckpoint(files, watch));
  std::vector<HeaderNote> notes;
  std::set<fs::path> maybe_pieces;
  for (const fs::path& path : files) {
    SHEAF_TRY(watch.AddFile(path));
    if (!IsTensorFile(path) && !IsTorchFile(path)) continue;
    SHEAF_ASSIGN(TensorFile file, DescribeTensors(path));
    ApplyNotes(file, skip);
    if (file.notes.contains(std::string(kShardingNote))) maybe_pieces.insert(path);
    std::ranges::move(file.arrays, std::back_inserter(checkpoint.arrays));
    for (const auto& [key, value] : file.notes) notes.push_back({path, key, value});
  }
  for (const fs::path& path : files) {
    if (!IsIndexOfFiles(path)) continue;
    SHEAF_ASSIGN(const Notes more, CheckIndex(path, checkpoint.arrays, maybe_pieces));
    for (const auto& [key, value] : more) notes.push_back({path, key, value});
  }
  // The first rank's piece starts where a whole tensor does.
  for (ArrayFile& array : checkpoint.arrays) {
    if (!array.objection.empty() || !maybe_pieces.contains(array.path)) continue;
    array.objection =
        "may be the first rank's piece of a tensor, since no index has a total_size that fits; give the "
        "folder with its index, or consolidate the checkpoint first";
  }
  AddNotes(notes, checkpoint);
  JoinTorchRecScales(checkpoint.arrays, skip);
  return checkpoint;
}

}  // namespace sheaf
