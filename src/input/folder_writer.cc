#include "input/folder_writer.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>

#include "base/file.h"
#include "input/export_format.h"
#include "input/file_digest.h"
#include "input/listing.h"
#include "input/seal.h"
#include "input/version_folder.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMarker = "export.incomplete";
constexpr size_t kDataAlignment = 64;

struct TypeNames {
  std::string_view npy;  // Empty if NumPy has no such type.
  std::string_view safetensors;
  std::string_view rowwise;
};

TypeNames NamesOf(ElementType type) {
  switch (type) {
    case ElementType::kFloat32:
      return {"<f4", "F32"};
    case ElementType::kFloat16:
      return {"<f2", "F16"};
    case ElementType::kBfloat16:
      return {"", "BF16"};
    case ElementType::kInt8:
      return {"|i1", "I8"};
    case ElementType::kInt8Rowwise:
    case ElementType::kInt4Rowwise:
      return {"", "U8", ElementTypeName(type)};
    case ElementType::kUint8:
      break;
  }
  return {"|u1", "U8"};
}

// Both formats have a length, and then text that is padded with spaces.
template <class Length>
std::string Header(std::string_view magic, std::string text, std::string_view ending) {
  const size_t fixed = magic.size() + sizeof(Length) + ending.size();
  text += kExportMark;
  text.resize(RoundUp(fixed + text.size(), kDataAlignment) - fixed, ' ');
  const auto length = static_cast<Length>(text.size() + ending.size());
  return Cat(magic, AsText(std::as_bytes(std::span(&length, 1))), text, ending);
}

struct ArraySpec {
  std::string_view role;
  TypeNames type;
  std::vector<uint64_t> shape;
  uint64_t bytes = 0;
};

using Digests = std::map<std::string, SealedFile>;

// What an export has created, in order, and so all that it may remove.
using Made = std::vector<fs::path>;

class ArrayWriter {
 public:
  explicit ArrayWriter(Made& made) : made_(made) {}

  // A table whose name a folder cannot have becomes named tensors, in files that `number` tells apart.
  Status Open(const fs::path& folder, const std::string& table, size_t number, const ArraySpec& array) {
    const bool in_folder = CanNameTableFolder(table) && table != kSumsFile && !IsExportRecord(table);
    const bool as_npy = in_folder && !array.type.npy.empty();
    name_ = in_folder ? Cat(table, "/", array.role) : Cat(number, "-", array.role);
    name_ += as_npy ? ".npy" : ".safetensors";
    path_ = folder / name_;
    left_ = array.bytes;
    if (!InputExists(path_.parent_path())) made_.push_back(path_.parent_path());
    SHEAF_TRY(MakeFolders(path_.parent_path()));
    file_ = Fd(open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
    if (!file_.valid()) return ErrnoError(Cat("cannot write ", path_));
    made_.push_back(path_);
    return Put(AsBytes(as_npy ? NpyHeader(array) : TensorHeader(in_folder ? "" : table + ".", array)));
  }

  Status Append(ByteSpan bytes) {
    left_ -= bytes.size();
    return Put(bytes);
  }

  Status Finish(Digests& digests) {
    if (left_ != 0) return Error(Code::kCorrupt, path_, " did not get the expected number of rows");
    if (fsync(file_.get()) != 0) return ErrnoError(Cat("cannot write ", path_));
    SHEAF_TRY(SyncPath(path_.parent_path()));
    digests[name_].digest = digest_.Hex();
    return {};
  }

 private:
  static std::string NpyHeader(const ArraySpec& array) {
    const std::string columns = array.shape.size() > 1 ? Cat(" ", array.shape[1]) : "";
    return Header<uint16_t>({"\x93NUMPY\x01\x00", 8},
                            Cat("{'descr': '", array.type.npy, "', 'fortran_order': False, 'shape': (",
                                array.shape[0], ",", columns, "), }"),
                            "\n");
  }

  static std::string TensorHeader(const std::string& prefix, const ArraySpec& array) {
    nlohmann::json header;
    header[Cat(prefix, array.role)] = {
        {"dtype", array.type.safetensors}, {"shape", array.shape}, {"data_offsets", {0, array.bytes}}};
    if (!array.type.rowwise.empty()) header["__metadata__"][kRowwiseNote] = array.type.rowwise;
    return Header<uint64_t>("", header.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace), "");
  }

  Status Put(ByteSpan bytes) {
    digest_.Add(AsText(bytes));
    return WriteAll(file_, bytes, path_.native());
  }

  Made& made_;
  std::string name_;
  fs::path path_;
  Fd file_;
  uint64_t left_ = 0;
  FileDigest digest_{EVP_sha256()};
};

// The readers' rules for names decide, so a name that they would change is found now and not in a restore.
Status CheckReadsBack(const fs::path& folder, std::span<const TableEntry> tables, bool is_delta) {
  SHEAF_ASSIGN(const std::vector<InputTable> read,
               TablesInFolder(folder, {.delta = is_delta, .skip = {std::string(kSumsFile)}}));
  for (const TableEntry& table : tables) {
    const auto found = std::ranges::lower_bound(read, table.name, {}, &InputTable::name);
    if (found == read.end() || found->name != table.name || found->shape != table.shape ||
        found->rows != table.rows)
      return Error(Code::kInvalidArgument, "no file can hold a table with the name '", table.name, "'");
  }
  return {};
}

Status WriteRecord(const fs::path& folder, std::string_view name, const std::string& text, Made& made,
                   Digests& digests) {
  made.push_back(folder / name);
  SHEAF_TRY(WriteFile(folder / name, text));
  SHEAF_TRY(SyncPath(folder / name));
  FileDigest digest(EVP_sha256());
  digest.Add(text);
  digests[std::string(name)].digest = digest.Hex();
  return {};
}

Status WriteTable(const fs::path& folder, const TableEntry& table, size_t number, const TableContent& content,
                  Made& made, Digests& digests) {
  const auto list = [](std::string_view role, uint64_t count) {
    return ArraySpec{role, {"<u8", "U64"}, {count}, count * sizeof(uint64_t)};
  };
  ArrayWriter ids(made);
  ArrayWriter vectors(made);
  SHEAF_TRY(ids.Open(folder, table.name, number, list("ids", content.rows)));
  SHEAF_TRY(vectors.Open(folder, table.name, number,
                         {"vectors",
                          NamesOf(table.shape.type),
                          {content.rows, table.shape.columns()},
                          content.rows * table.shape.row_bytes()}));
  SHEAF_TRY(content.fill([&](ByteSpan some_ids, ByteSpan rows) {
    SHEAF_TRY(ids.Append(some_ids));
    return vectors.Append(rows);
  }));
  for (ArrayWriter* array : {&ids, &vectors}) SHEAF_TRY(array->Finish(digests));
  if (!content.fill_deletes) return {};
  ArrayWriter deleted(made);
  SHEAF_TRY(deleted.Open(folder, table.name, number, list("deleted", content.deletes)));
  SHEAF_TRY(content.fill_deletes(
      [&](std::span<const uint64_t> some) { return deleted.Append(std::as_bytes(some)); }));
  return deleted.Finish(digests);
}

Status WriteTables(const fs::path& folder, const Manifest& version, const TableOffer& offer,
                   const ErasedOffer& erased, Made& made) {
  Digests digests;
  if (!version.meta.empty())
    SHEAF_TRY(WriteRecord(folder, kExportMetadata, ExportMetadataText(version.meta), made, digests));
  std::vector<TableEntry> written;
  bool is_delta = false;
  for (const TableEntry& table : version.tables) {
    SHEAF_TRY(offer(table, [&](const TableContent& content) {
      is_delta = content.fill_deletes != nullptr;
      written.push_back({table.name, table.shape, content.rows});
      return WriteTable(folder, table, written.size() - 1, content, made, digests);
    }));
  }
  SHEAF_ASSIGN(const ErasedIds ids, erased ? erased() : ErasedIds());
  if (!ids.empty()) SHEAF_TRY(WriteRecord(folder, kExportErasures, ExportErasuresText(ids), made, digests));
  made.push_back(folder / kSumsFile);
  SHEAF_TRY(WriteSums(folder, {.files = std::move(digests)}, Cat(kExportSumsTitle, version.number, "\n")));
  if (rmdir((folder / kMarker).c_str()) != 0) return ErrnoError(Cat("cannot write ", folder));
  SHEAF_TRY(SyncPath(folder));
  return CheckReadsBack(folder, written, is_delta);
}

}  // namespace

Status WriteVersionFolder(const fs::path& folder, const Manifest& version, const TableOffer& offer,
                          const ErasedOffer& erased) {
  SHEAF_TRY(MakeFolders(folder));
  std::error_code error;
  // Of two exports into one folder, only one can make the marker.
  if (!fs::is_empty(folder, error) || !fs::create_directory(folder / kMarker, error)) {
    return error ? Error(Code::kIoError, "cannot write ", folder, ": ", error.message())
                 : Error(Code::kInvalidArgument, folder, " is not empty; give a new folder");
  }
  Status status = SyncPath(folder);
  Made made;
  if (status.ok()) status = WriteTables(folder, version, offer, erased, made);
  if (status.ok()) return {};
  bool is_gone = true;
  for (const fs::path& own : made | std::views::reverse) {
    fs::remove(own, error);
    is_gone &= !error || error == std::errc::directory_not_empty;
  }
  if (is_gone) fs::remove(folder / kMarker, error);
  return status;
}

}  // namespace sheaf
