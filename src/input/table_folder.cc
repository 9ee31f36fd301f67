#include "input/table_folder.h"

#include <algorithm>
#include <map>
#include <set>

#include "input/checkpoint.h"
#include "input/listing.h"
#include "input/not_data.h"
#include "input/part_names.h"
#include "input/recorded_sums.h"
#include "input/tensor_tables.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

constexpr Scalar kHugeCtrKey{.kind = ScalarKind::kSigned, .bytes = 8};
constexpr Scalar kHugeCtrValue{.kind = ScalarKind::kFloat, .bytes = 4};

class PartFinder {
 public:
  PartFinder(fs::path folder, std::string name, uint32_t dim, FileWatch& watch, Bystanders& bystanders)
      : folder_(std::move(folder)),
        name_(std::move(name)),
        dim_(dim),
        watch_(watch),
        bystanders_(bystanders) {}

  Result<std::vector<PartFiles>> Find(bool marked_finished) {
    SHEAF_ASSIGN(const Listing listing, ListFolder(folder_, watch_));
    for (const fs::path& subfolder : listing.folders) {
      if (IsPartsFolder(subfolder)) bystanders_.Protect(subfolder.parent_path(), subfolder.filename());
    }
    SHEAF_TRY(AddFiles(listing, std::nullopt));
    for (const fs::path& subfolder : listing.folders) SHEAF_TRY(AddPartFolder(subfolder));
    if (parts_.empty()) return NoData(folder_, listing);

    marked_finished = marked_finished || listing.marked_finished;
    if (counts_differ_) series_["/*"] = counted_in_folders_;
    for (const auto& [name, numbers] : series_) {
      SHEAF_TRY(CheckAllPartsPresent(folder_, std::vector(numbers.begin(), numbers.end()), marked_finished));
    }
    // Two complete series, such as of files and of folders, are two exports.
    std::vector<PartNumber> all;
    for (const auto& [number, part] : parts_) {
      if (number) all.push_back(*number);
    }
    if (!all.empty()) SHEAF_TRY(CheckAllPartsPresent(folder_, all, /*marked_finished=*/true));
    SHEAF_TRY(CheckAllFilesPresent(own_files_, bystanders_.patterns()));
    SHEAF_TRY(CheckFilesOwnNumbers());
    SHEAF_TRY(CheckWholeOrParts());
    SHEAF_TRY(CheckNamesFit());
    SHEAF_TRY(CheckNoTraceOfLostFiles());
    for (const fs::path& file : unread_) SHEAF_TRY(bystanders_.Refuse(file));
    std::vector<PartFiles> ordered;
    for (auto& [number, part] : parts_) ordered.push_back(std::move(part));
    SHEAF_TRY(CheckSplitByRow(ordered, /*declared=*/true));
    return ordered;
  }

 private:
  using Number = std::optional<PartNumber>;

  static Status NoData(const fs::path& folder, const Listing& listing) {
    for (const fs::path& file : listing.files) {
      if (std::optional<Status> refusal = ExplainFormat(file)) return *refusal;
    }
    return Error(Code::kInvalidArgument, folder,
                 " has no vectors.npy, deleted.npy, .npz or .safetensors file, or key and emb_vector pair");
  }

  Status AddPartFolder(const fs::path& subfolder) {
    if (bystanders_.Skips(subfolder)) return {};
    SHEAF_ASSIGN(const Listing listing, ListFolder(subfolder, watch_));
    const size_t before = arrays_;
    const PartName name = ParsePartName(subfolder.filename().string());
    if (IsPartsFolder(subfolder)) {
      series_["/"].insert(*name.number);
      SHEAF_TRY(AddFiles(listing, name.number));
      unread_.insert(unread_.end(), listing.folders.begin(), listing.folders.end());
      return arrays_ > before ? Status() : NoData(subfolder, listing);
    }
    for (const fs::path& file : listing.files) {
      if (std::optional<Status> refusal = ExplainFormat(file)) return *refusal;
    }
    return Error(
        Code::kInvalidArgument, subfolder,
        " is not a part of its table, which would be named like part-3-of-8. To publish without it, give ",
        bystanders_.FlagToSkip(folder_, subfolder.filename()));
  }

  // `enclosing` is the number of the part's own folder, if the files are in one.
  Status AddFiles(const Listing& listing, const Number& enclosing) {
    bystanders_.AddSetAside(listing, folder_);
    markers_.insert(markers_.end(), listing.not_data.begin(), listing.not_data.end());
    std::vector<fs::path> files = listing.files;
    std::erase_if(files, [&](const fs::path& file) { return bystanders_.Skips(file); });
    const bool has_raw_vectors =
        std::ranges::any_of(files, [](const fs::path& file) { return file.filename() == "emb_vector"; });
    // Anywhere else, a PyTorch file is the trainer's own copy of the tables.
    const bool reads_torch = enclosing && std::ranges::none_of(files, IsTablesOwnFile) &&
                             std::ranges::none_of(files, IsCheckpointFile);
    const auto is_read = reads_torch ? IsTorchCheckpointFile : IsCheckpointFile;
    for (const fs::path& file : files) {
      if (file.extension() == ".npy") {
        SHEAF_TRY(AddNpy(file, enclosing));
      } else if (file.filename() == "emb_vector") {
        SHEAF_TRY(AddHugeCtr(file, enclosing));
      } else if (!is_read(file) && !(has_raw_vectors && file.filename() == "key")) {
        unread_.push_back(file);
      }
    }
    // Inside a part's folder, the files of one checkpoint are a series of their own.
    if (enclosing) SHEAF_TRY(CheckOwnSeries(files, *enclosing));
    if (!enclosing) own_files_ = files;
    const bool alone = files.size() == 1 && listing.folders.empty();
    std::erase_if(files, std::not_fn(is_read));
    SHEAF_ASSIGN(Checkpoint checkpoint, ReadCheckpoint(files, bystanders_.patterns(), watch_));
    SHEAF_TRY(bystanders_.AddNotes(checkpoint.notes, folder_));
    for (ArrayFile& tensor : checkpoint.arrays) SHEAF_TRY(AddTensor(std::move(tensor), enclosing, alone));
    return {};
  }

  // A lone file that has its folder's number may count across the folders, or have lost its fellows.
  Status CheckOwnSeries(const std::vector<fs::path>& files, PartNumber enclosing) {
    Status whole = CheckAllFilesPresent(files, bystanders_.patterns());
    if (whole.ok() || files.size() != 1) return whole;
    const Number own = ParsePartName(files[0].stem().string()).number;
    if (!own || own->index != enclosing.index) return whole;
    if (!NamesRecord(bystanders_.patterns(), Cat(files[0].filename(), ":count")))
      return Error(whole.code(), whole.message(), ". If the total counts across the parts' folders, give ",
                   "--skip '*", files[0].extension(), ":count'");
    series_["//"].insert(*own);
    return {};
  }

  // An array with any other name is refused, not skipped: without "id.npy", rows would get the wrong IDs.
  Status AddNpy(const fs::path& file, const Number& enclosing) {
    const PartName name = ParsePartName(file.stem().string());
    const std::optional<ArrayRole> role = RoleNamed(name.stem);
    if (!role) {
      return Error(Code::kInvalidArgument, file,
                   " is none of ids.npy, vectors.npy and deleted.npy; rename it, or give ",
                   SkipFlag(file.filename().string()));
    }
    SHEAF_ASSIGN(ArrayFile array, DescribeNpy(file));
    if (enclosing && name.number && name.number->count > 1) {
      counted_in_folders_.insert(*name.number);
      counts_differ_ |= name.number != enclosing;
    }
    return Add(*role, std::move(array), NumberOf(name, enclosing));
  }

  // `alone` says that nothing else in its file's folder could be data.
  Status AddTensor(ArrayFile tensor, const Number& enclosing, bool alone) {
    const std::string stem = tensor.path.stem().string();
    const PartName name = ParsePartName(stem);
    const bool is_part = !alone || CouldNumberPart(stem);
    const Number number = NumberOf(is_part ? name : PartName(), enclosing);
    const std::optional<ArrayRole> role = ParseTensorName(tensor).role;
    // The folder names the table, so another name for just the same vectors adds nothing.
    const bool repeats = !tensor.tied_to.empty() && tensor.objection.empty() && role == &PartFiles::vectors;
    if (repeats || bystanders_.Skips(tensor)) return {};
    if (!role || tensor.needs_skip || (!tensor.tied_to.empty() && !tensor.objection.empty())) {
      return Error(Code::kInvalidArgument, tensor.Name(),
                   role && !tensor.needs_skip ? " is tied to another tensor, and may be only a slice of it"
                   : tensor.objection.empty() ? " is neither vectors nor named ids or deleted"
                                              : Cat(" ", tensor.objection),
                   ". To publish without it, give ", bystanders_.FlagToSkip(tensor.path, tensor.tensor));
    }
    return Add(*role, std::move(tensor), number);
  }

  Status AddHugeCtr(const fs::path& vectors_file, const Number& enclosing) {
    if (dim_ == 0) {
      return Error(Code::kInvalidArgument, vectors_file,
                   " has no header, and a guessed dimension could hide truncation: give --dim");
    }
    SHEAF_ASSIGN(ArrayFile keys, DescribeRaw(vectors_file.parent_path() / "key", kHugeCtrKey, 0));
    SHEAF_ASSIGN(ArrayFile vectors, DescribeRaw(vectors_file, kHugeCtrValue, dim_));
    SHEAF_TRY(Add(&PartFiles::ids, std::move(keys), enclosing));
    return Add(&PartFiles::vectors, std::move(vectors), enclosing);
  }

  Number NumberOf(const PartName& name, const Number& enclosing) {
    if (enclosing) return enclosing;
    if (name.number) series_[name.stem].insert(*name.number);
    return name.number;
  }

  Status Add(ArrayRole role, ArrayFile array, const Number& number) {
    ++arrays_;
    return AddToPart(parts_[number], role, std::move(array));
  }

  static Number NumberInName(const std::optional<ArrayFile>& array) {
    if (!array || array->path.extension() != ".npy") return std::nullopt;
    return ParsePartName(array->path.stem().string()).number;
  }

  // With no total, a number that is too high for a part may be a size, as in "vectors_128".
  bool AreOfDifferentParts(const Number& ids, const Number& vectors, const Number& folder) const {
    if (!ids || !vectors || ids->count == 1 || vectors->count == 1) return false;
    if (ids->count > 0 && vectors->count > 0) return ids != vectors;
    const size_t parts = std::max<size_t>(parts_.size(), folder.value_or(PartNumber()).count);
    return ids->index != vectors->index && std::max(ids->index, vectors->index) <= parts;
  }

  // In parts' folders, files are paired by their folder. Their own numbers must not say otherwise.
  Status CheckFilesOwnNumbers() const {
    const auto number_of = [](const std::optional<ArrayFile>& array) -> Number {
      const Number number = NumberInName(array);
      return number && number->count > 1 ? number : std::nullopt;
    };
    std::map<PartNumber, const ArrayFile*> rows;
    Status repeat;
    std::set<PartNumber> own;
    for (const auto& [folder, part] : parts_) {
      const Number ids = number_of(part.ids);
      const Number vectors = number_of(part.vectors);
      if (part.ids && part.vectors &&
          AreOfDifferentParts(NumberInName(part.ids), NumberInName(part.vectors), folder)) {
        return Error(Code::kInvalidArgument, part.ids->Name(), " and ", part.vectors->Name(),
                     " share a folder, but are named as different parts");
      }
      if (const Number number = vectors ? vectors : ids ? ids : number_of(part.deleted)) own.insert(*number);
      if (vectors && !part.ids && rows.upper_bound(*vectors) != rows.end()) {
        return Error(Code::kInvalidArgument, part.vectors->Name(), " and ", rows.rbegin()->second->Name(),
                     " are numbered in another order than their folders, and no IDs say which comes first");
      }
      if (!vectors || rows.emplace(*vectors, &*part.vectors).second) continue;
      repeat = Error(Code::kInvalidArgument, rows.at(*vectors)->Name(), " and ", part.vectors->Name(),
                     " are both the same part of one table");
      if (!part.ids) return repeat;
    }
    // With IDs, ranks may hold copies of a part, unless a copy has taken another part's place.
    return std::ranges::includes(own, counted_in_folders_) ? Status() : repeat;
  }

  // A whole vectors.npy beside numbered ones is usually left over from an earlier export.
  Status CheckWholeOrParts() const {
    const PartFiles& first = parts_.begin()->second;
    if (parts_.begin()->first || !first.vectors) return {};
    for (const auto& [number, part] : parts_) {
      if (number && part.vectors) {
        return Error(Code::kInvalidArgument, first.vectors->Name(), " is a whole table, but ",
                     part.vectors->Name(), " is a part of one; remove whichever is stale");
      }
    }
    return {};
  }

  // The folder says what the table is, but a name inside it may say otherwise.
  Status CheckNamesFit() const {
    std::set<std::string> tables = {name_, NormalPath(folder_).filename()};
    std::set<std::string> modules;
    for (const auto& [number, part] : parts_) {
      if (!part.vectors || part.vectors->tensor.empty()) continue;
      const TensorName name = ParseTensorName(*part.vectors);
      tables.insert(name.table);
      modules.insert(name.module);
      // With IDs, copies of a row are found as duplicates.
      const fs::path& file = part.vectors->path;
      if (number && !part.ids && std::ranges::count(own_files_, file) > 0 &&
          MayNumberSave(file.stem().string())) {
        return Error(Code::kInvalidArgument, file,
                     " has a step, a checkpoint or a date in its name, which numbers no part, so it may be a "
                     "whole table. Keep one such file, or name parts like rows-3-of-8");
      }
    }
    const auto fits = [&](const ArrayFile& list) {
      if (list.tensor.find('.') == std::string::npos) return true;
      const std::string table = ParseTensorName(list).table;
      const auto lies_in_it = [&](const std::string& inner) { return inner.starts_with(table + "."); };
      return tables.contains(table) || IsOwnName(table) || std::ranges::any_of(modules, lies_in_it);
    };
    for (const auto& [number, part] : parts_) {
      // Skipping them would number the rows instead.
      if (const std::string way_on = part.ids ? part.ids->tensor + ":name" : "";
          part.ids && !fits(*part.ids) && !NamesRecord(bystanders_.patterns(), way_on)) {
        return NamedForAnother(
            *part.ids,
            Cat("Remove it or, if these are its IDs, name the tensor 'ids'. To use them as they are, give ",
                SkipFlag(way_on)));
      }
      if (part.deleted && !fits(*part.deleted)) {
        return NamedForAnother(
            *part.deleted,
            Cat("If these are its deletes, name the tensor 'deleted'. To publish without it, give ",
                bystanders_.FlagToSkip(part.deleted->path, part.deleted->tensor)));
      }
    }
    return {};
  }

  bool IsOwnName(const std::string& table) const { return table == name_ || table.ends_with("." + name_); }

  Status NamedForAnother(const ArrayFile& list, std::string_view advice) const {
    return Error(Code::kInvalidArgument, list.Name(), " is named for another table than '", name_, "'. ",
                 advice);
  }

  // What a copy or a writer leaves for each file, such as ._ids.npy or ids.done, outlasts the file.
  Status CheckNoTraceOfLostFiles() const {
    for (const fs::path& marker : markers_) {
      const std::string name = marker.filename().string();
      const size_t start = std::min(name.find_first_not_of("._"), name.size());
      const std::string word = name.substr(start, name.find_first_of(".-_", start) - start);
      const std::optional<ArrayRole> role = RoleNamed(word);
      if (!role || role == &PartFiles::vectors) continue;
      const auto has_it = [&](const auto& part) { return (part.second.*(*role)).has_value(); };
      if (std::ranges::any_of(parts_, has_it) || bystanders_.Skips(marker)) continue;
      return Error(Code::kInvalidArgument, marker, " is the trace of a file such as ", word,
                   ".npy, which is missing. To publish without that, give ", SkipFlag(name));
    }
    return {};
  }

  fs::path folder_;
  std::string name_;
  uint32_t dim_;
  FileWatch& watch_;
  Bystanders& bystanders_;
  size_t arrays_ = 0;
  std::vector<fs::path> own_files_;  // Those that are in no part's folder.
  std::vector<fs::path> unread_;
  std::vector<fs::path> markers_;
  std::map<Number, PartFiles> parts_;
  // Names that differ only in their number. Each such series must be complete.
  std::map<std::string, std::set<PartNumber>> series_;
  // Of files in parts' folders. They are one series, since a rank may lack a kind, or none if they only
  // repeat the folders' numbers.
  std::set<PartNumber> counted_in_folders_;
  bool counts_differ_ = false;
};

}  // namespace

Result<std::vector<PartFiles>> FindParts(const fs::path& folder, const std::string& name, uint32_t dim,
                                         bool marked_finished, FileWatch& watch, Bystanders& bystanders) {
  return PartFinder(folder, name, dim, watch, bystanders).Find(marked_finished);
}

Result<std::vector<PartFiles>> PartsOfOneArray(const fs::path& file, const std::set<std::string>& skip) {
  const std::optional<std::string> pattern = NameToSkipCount(file);
  if (ParseCountedName(file.stem().string()).number.value_or(PartNumber()).count > 1 &&
      !(pattern && NamesRecord(skip, *pattern))) {
    return Error(Code::kInvalidArgument, file,
                 " is only one part of a table; give the folder of all the parts",
                 pattern ? Cat(". If it is whole, give ", SkipFlag(*pattern)) : "");
  }
  SHEAF_ASSIGN(ArrayFile vectors, DescribeNpy(file));
  return std::vector{PartFiles{.vectors = std::move(vectors)}};
}

bool IsPartsFolder(const fs::path& folder) {
  const PartName name = ParsePartName(folder.filename().string());
  return name.number && name.stem.empty();
}

bool IsTablesOwnFile(const fs::path& file) {
  return file.extension() == ".npy" || file.filename() == "emb_vector";
}

}  // namespace sheaf
