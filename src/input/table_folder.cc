#include "input/table_folder.h"

#include <algorithm>
#include <cctype>
#include <map>
#include <set>

#include "input/listing.h"
#include "input/part_names.h"
#include "input/tensor_tables.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

constexpr Scalar kHugeCtrKey{.kind = ScalarKind::kSigned, .bytes = 8};
constexpr Scalar kHugeCtrValue{.kind = ScalarKind::kFloat, .bytes = 4};

// The role that a file in some other format, such as "ids.csv", seems meant to have.
std::optional<ArrayRole> IntendedRole(const fs::path& file) {
  std::string name = file.filename().string();
  if (SuggestsIds(name)) return &PartFiles::ids;
  std::ranges::transform(name, name.begin(), [](unsigned char c) { return std::tolower(c); });
  return RoleNamed(ParsePartName(name.substr(0, name.find('.'))).stem);
}

class PartFinder {
 public:
  PartFinder(fs::path folder, uint32_t dim, Input& input)
      : folder_(std::move(folder)), dim_(dim), input_(input) {}

  Result<std::vector<PartFiles>> Find(bool marked_finished) {
    SHEAF_ASSIGN(const Listing listing, ListFolder(folder_, input_.watch));
    SHEAF_TRY(AddFiles(listing, std::nullopt));
    for (const fs::path& subfolder : listing.folders) SHEAF_TRY(AddPartFolder(subfolder));
    if (parts_.empty()) return NoData(folder_, listing);

    for (const auto& [name, numbers] : series_) {
      SHEAF_TRY(CheckAllPartsPresent(folder_, std::vector(numbers.begin(), numbers.end()),
                                     marked_finished || listing.marked_finished));
    }
    SHEAF_TRY(CheckWholeOrParts());
    SHEAF_TRY(CheckSkippedAreSpare());
    std::vector<PartFiles> ordered;
    for (auto& [number, part] : parts_) ordered.push_back(std::move(part));
    return ordered;
  }

 private:
  using Number = std::optional<PartNumber>;

  static Status NoData(const fs::path& folder, const Listing& listing) {
    for (const fs::path& file : listing.files) {
      if (std::optional<Status> refusal = ExplainUnreadable(file)) return *refusal;
    }
    return Error(Code::kInvalidArgument, folder,
                 " has no vectors.npy, deleted.npy, .npz or .safetensors file, or key and emb_vector pair");
  }

  Status AddPartFolder(const fs::path& subfolder) {
    SHEAF_ASSIGN(const Listing listing, ListFolder(subfolder, input_.watch));
    const size_t before = arrays_;
    const PartName name = ParsePartName(subfolder.filename().string());
    if (name.number && name.stem.empty()) {
      series_["/"].insert(*name.number);
      SHEAF_TRY(AddFiles(listing, name.number));
      return arrays_ > before ? Status() : NoData(subfolder, listing);
    }
    for (const fs::path& file : listing.files) {
      if (std::optional<Status> refusal = ExplainUnreadable(file)) return *refusal;
    }
    return Error(Code::kInvalidArgument, subfolder,
                 " is not a part of its table, which would be named like part-3-of-8");
  }

  // `enclosing` is the number of the part's own folder, if the files are in one.
  Status AddFiles(const Listing& listing, const Number& enclosing) {
    const std::vector<fs::path> tensor_files = TensorFilesIn(listing);
    for (const fs::path& file : listing.files) {
      if (file.extension() == ".npy") {
        SHEAF_TRY(AddNpy(file, enclosing));
      } else if (std::ranges::binary_search(tensor_files, file)) {
        SHEAF_TRY(AddTensors(file, enclosing));
      } else if (file.filename() == "emb_vector") {
        SHEAF_TRY(AddHugeCtr(file, enclosing));
      } else {
        skipped_.push_back(file);
      }
    }
    return {};
  }

  // An array with any other name is refused, not skipped: without "id.npy", rows would get the wrong IDs.
  Status AddNpy(const fs::path& file, const Number& enclosing) {
    const PartName name = ParsePartName(file.stem().string());
    const std::optional<ArrayRole> role = RoleNamed(name.stem);
    if (!role) {
      return Error(Code::kInvalidArgument, file,
                   " is none of ids.npy, vectors.npy and deleted.npy; rename or remove it");
    }
    SHEAF_ASSIGN(ArrayFile array, DescribeNpy(file));
    return Add(*role, std::move(array), NumberOf(name, enclosing));
  }

  Status AddTensors(const fs::path& file, const Number& enclosing) {
    SHEAF_ASSIGN(std::vector<ArrayFile> tensors, DescribeTensors(file));
    const Number number = NumberOf(ParsePartName(file.stem().string()), enclosing);
    for (ArrayFile& tensor : tensors) {
      const std::optional<ArrayRole> role = ParseTensorName(tensor).role;
      if (!role)
        return Error(Code::kInvalidArgument, tensor.Name(), " is neither vectors nor named ids or deleted");
      SHEAF_TRY(Add(*role, std::move(tensor), number));
    }
    return {};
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

  // Skipping "ids.csv" is harmless only if the IDs are also in a file that was read.
  Status CheckSkippedAreSpare() const {
    for (const fs::path& file : skipped_) {
      const std::optional<ArrayRole> role = IntendedRole(file);
      const auto has_role = [&](const auto& numbered) { return (numbered.second.**role).has_value(); };
      if (!role || std::ranges::any_of(parts_, has_role)) continue;
      return Error(Code::kInvalidArgument, file,
                   " seems to belong to its table, but is not in a format that Sheaf reads; save it as ",
                   *role == &PartFiles::ids ? "ids" : "", ".npy, or remove it");
    }
    return {};
  }

  fs::path folder_;
  uint32_t dim_;
  Input& input_;
  size_t arrays_ = 0;
  std::vector<fs::path> skipped_;
  std::map<Number, PartFiles> parts_;
  // Names that differ only in their number. Each such series must be complete.
  std::map<std::string, std::set<PartNumber>> series_;
};

}  // namespace

Result<std::vector<PartFiles>> FindParts(const fs::path& folder, uint32_t dim, bool marked_finished,
                                         Input& input) {
  return PartFinder(folder, dim, input).Find(marked_finished);
}

Result<std::vector<PartFiles>> PartsOfOneArray(const fs::path& file) {
  if (ParsePartName(file.stem().string()).number.value_or(PartNumber()).count > 1) {
    return Error(Code::kInvalidArgument, file,
                 " is only one part of a table; give the folder of all the parts");
  }
  std::error_code error;
  const fs::path folder = file.has_parent_path() ? file.parent_path() : ".";
  for (fs::directory_iterator entry(folder, error), end; !error && entry != end; entry.increment(error)) {
    const fs::path& other = entry->path();
    if (other.extension() != ".npy" || other.filename() == file.filename()) continue;
    if (!SuggestsIds(other.filename().string())) continue;
    return Error(Code::kInvalidArgument, other, " may hold the IDs of ", file,
                 "; put them in a folder, as ids.npy and vectors.npy");
  }
  SHEAF_ASSIGN(ArrayFile vectors, DescribeNpy(file));
  return std::vector{PartFiles{.vectors = std::move(vectors)}};
}

}  // namespace sheaf
