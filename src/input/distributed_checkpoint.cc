#include "input/distributed_checkpoint.h"

#include <algorithm>
#include <map>
#include <set>

#include "input/pickle.h"
#include "input/torch_archive.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;
using Kind = Pickled::Kind;

constexpr std::string_view kMetadata = ".metadata";

Status Invalid(const auto&... parts) { return Error(Code::kInvalidArgument, parts...); }

// Pieces tile a matrix exactly if their corners cancel out to its own: each counts 1 at its top left and
// bottom right, and -1 at the other two.
bool CoverExactly(const std::vector<ArrayPiece>& pieces, const ArrayLayout& whole) {
  std::map<std::pair<uint64_t, uint64_t>, int64_t> corners;
  const auto add = [&](uint64_t row, uint64_t column, uint64_t rows, uint64_t columns, int sign) {
    corners[{row, column}] += sign;
    corners[{row + rows, column + columns}] += sign;
    corners[{row + rows, column}] -= sign;
    corners[{row, column + columns}] -= sign;
  };
  add(0, 0, whole.rows(), whole.columns(), -1);
  for (const ArrayPiece& piece : pieces) add(piece.row, piece.column, piece.rows, piece.columns, 1);
  return std::ranges::all_of(corners, [](const auto& corner) { return corner.second == 0; });
}

class MetadataReader {
 public:
  MetadataReader(fs::path path, std::map<std::string, FileStamp> files)
      : path_(std::move(path)), files_(std::move(files)) {}

  Result<std::vector<ArrayFile>> Read(const Pickled& root) {
    const Pickled& contents = root.Attribute("state_dict_metadata");
    if (root.Called() != "Metadata" || contents.kind != Kind::kDict) return Malformed();
    for (const auto& [index, storage] : root.Attribute("storage_data").entries)
      SHEAF_TRY(AddStorage(*index, *storage));
    for (const auto& [name, stamp] : files_) {
      // A rank with nothing to save leaves an empty file.
      if (used_.contains(name) || stamp.bytes == 0) continue;
      return Invalid(path_.parent_path() / name, " is not listed by ", path_,
                     "; remove whichever is left from an earlier checkpoint");
    }
    std::vector<ArrayFile> arrays;
    for (const auto& [key, value] : contents.entries) {
      const std::string name(key->text);
      if (value->Called() == "TensorStorageMetadata") {
        SHEAF_ASSIGN(arrays.emplace_back(), DescribeTensor(name, *value));
      } else {
        SHEAF_TRY(AddOther(name, arrays));
      }
    }
    return arrays;
  }

 private:
  using Index = std::pair<std::string, std::vector<uint64_t>>;  // A name, and where the piece starts.

  Status Malformed() const { return Invalid(path_, " is not as torch.distributed.checkpoint writes it"); }

  Status AddStorage(const Pickled& index, const Pickled& storage) {
    const std::string name(storage.Attribute("relative_path").text);
    const std::optional<uint64_t> begin = storage.Attribute("offset").Count();
    const std::optional<uint64_t> bytes = storage.Attribute("length").Count();
    if (!begin || !bytes) return Malformed();
    const fs::path path = path_.parent_path() / name;
    const auto file = files_.find(name);
    if (file == files_.end()) return Invalid(path, " is missing, though ", path_, " lists it");
    if (*begin + *bytes > file->second.bytes) {
      return Invalid(path, " is truncated: it has ", file->second.bytes, " bytes, and ", path_, " needs ",
                     *begin + *bytes);
    }
    if (const Pickled& transforms = storage.Attribute("transform_descriptors"); !transforms.items.empty())
      return Invalid(path, " is encoded with ", transforms.Item(0).text,
                     "; save the checkpoint without extensions");
    used_.insert(name);
    const Index key(index.Attribute("fqn").text,
                    index.Attribute("offset").Counts().value_or(std::vector<uint64_t>()));
    stored_[key] = {.path = path, .stamp = file->second, .begin = *begin, .bytes = *bytes};
    return {};
  }

  Result<ArrayFile> DescribeTensor(const std::string& name, const Pickled& tensor) const {
    const Pickled& properties = tensor.Attribute("properties");
    const Pickled& dtype =
        properties.State().kind == Kind::kList ? properties.State().Item(0) : properties.Attribute("dtype");
    const std::optional<std::vector<uint64_t>> shape = tensor.Attribute("size").Counts();
    if (!shape) return Malformed();
    ArrayFile array{
        .path = path_, .tensor = name, .layout = {.scalar = TorchScalar(dtype.text), .shape = *shape}};
    SHEAF_TRY(array.layout.DataBytes());
    if (dtype.text.starts_with("quint") || dtype.text.starts_with("qint"))
      array.objection = "is a quantised tensor, which Sheaf reads only from a file of torch.save";
    std::vector<ArrayPiece>& pieces = array.pieces.emplace();
    if (shape->empty() || shape->size() > 2) return array;

    std::set<std::pair<std::vector<uint64_t>, std::vector<uint64_t>>> chunks;  // Replicas count once.
    for (const Pickled* chunk : tensor.Attribute("chunks").items) {
      const auto offsets = chunk->Attribute("offsets").Counts();
      const auto sizes = chunk->Attribute("sizes").Counts();
      if (!offsets || !sizes || offsets->size() != shape->size() || sizes->size() != shape->size())
        return Malformed();
      if (std::ranges::count(*sizes, 0) == 0) chunks.emplace(*offsets, *sizes);
    }
    for (const auto& [offsets, sizes] : chunks) {
      const auto stored = stored_.find({name, offsets});
      if (stored == stored_.end()) continue;
      ArrayPiece& piece = pieces.emplace_back(stored->second);
      piece.row = offsets[0];
      piece.rows = sizes[0];
      piece.column = shape->size() == 2 ? offsets[1] : 0;
      piece.columns = shape->size() == 2 ? sizes[1] : 1;
    }
    if (!CoverExactly(pieces, array.layout))
      array.objection = "has pieces that overlap or leave a hole; did every rank save its part?";
    return array;
  }

  // A value that is no tensor is an archive of its own. Tensors inside it are not placed, and so not read.
  Status AddOther(const std::string& name, std::vector<ArrayFile>& arrays) const {
    const auto stored = stored_.find({name, {}});
    if (stored == stored_.end()) return Malformed();
    Result<std::vector<ArrayFile>> inside = DescribeArchive(stored->second, name);
    if (!inside.ok() && inside.status().code() != Code::kInvalidArgument &&
        inside.status().code() != Code::kTooLarge)
      return inside.status();
    const auto is_tensor = [](const ArrayFile& array) { return array.layout.crc || array.needs_skip; };
    if (inside.ok() && std::ranges::none_of(*inside, is_tensor)) {
      std::ranges::move(*inside, std::back_inserter(arrays));
    } else {
      arrays.push_back({.path = path_, .tensor = name, .objection = "is a Python value", .opaque = true});
    }
    return {};
  }

  fs::path path_;
  std::map<std::string, FileStamp> files_;
  std::set<std::string> used_;
  std::map<Index, ArrayPiece> stored_;
};

}  // namespace

bool IsDistributedCheckpointFile(const fs::path& file) {
  return file.filename() == kMetadata || file.extension() == ".distcp";
}

Result<std::vector<ArrayFile>> ReadDistributedCheckpoint(std::span<const fs::path> files, FileWatch& watch) {
  std::unique_ptr<InputFile> metadata;
  std::map<std::string, FileStamp> data;
  for (const fs::path& path : files) {
    if (!IsDistributedCheckpointFile(path)) continue;
    SHEAF_ASSIGN(std::unique_ptr<InputFile> file, OpenDataFile(path));
    SHEAF_TRY(watch.AddFile(path, file->stamp()));
    if (path.filename() == kMetadata) {
      metadata = std::move(file);
    } else {
      data[path.filename()] = file->stamp();
    }
  }
  if (metadata == nullptr && data.empty()) return std::vector<ArrayFile>();
  if (metadata == nullptr) {
    if (const fs::path own = files[0].parent_path() / Cat("__0", kMetadata); InputExists(own)) {
      return Invalid(own,
                     " describes only one rank's part, as in a save with use_collectives=False: "
                     "save the tables without that option");
    }
    return Invalid(
        files[0].parent_path() / data.begin()->first,
        " can be placed only by the hidden file .metadata, which is written last: give the whole folder "
        "of a finished checkpoint");
  }
  if (metadata->stamp().bytes > Pickle::kMaxBytes)
    return Error(Code::kTooLarge, metadata->path(), " is too large");
  SHEAF_ASSIGN(const std::string bytes, metadata->ReadText(0, metadata->stamp().bytes));
  const Result<Pickle> pickle = Pickle::Parse(bytes);
  if (!pickle.ok()) return pickle.status().Within(metadata->path().string());
  SHEAF_ASSIGN(std::vector<ArrayFile> arrays,
               MetadataReader(metadata->path(), std::move(data)).Read(pickle->root()));
  for (ArrayFile& array : arrays) {
    if (array.path == metadata->path()) array.stamp = metadata->stamp();
  }
  return arrays;
}

}  // namespace sheaf
