#include "input/bystanders.h"

#include <algorithm>

#include "input/checkpoint.h"
#include "input/not_data.h"
#include "input/part_names.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxFolderDepth = 4;
constexpr size_t kMostFlagsNamed = 50;

// The words that tell a table from the others: "user" of "module.user_embedding".
Words TellingWords(std::string_view table) {
  Words words = WordsOf(table);
  for (const char* common : {"module", "model", "orig", "mod", "sparse", "ebc", "emb", "embed", "embedding",
                             "bag", "table", "weight", "vector", "factor"}) {
    words.erase(common);
  }
  return words;
}

bool Mentions(const Words& name, const Words& table) {
  return !table.empty() && std::ranges::includes(name, table);
}

uint64_t ElementsOf(const ArrayLayout& layout) {
  uint64_t elements = 1;
  for (const uint64_t extent : layout.shape) elements *= extent;
  return elements;
}

// A list, a single column or row, or one value.
bool IsFlat(const ArrayLayout& layout) {
  return std::ranges::count_if(layout.shape, [](uint64_t extent) { return extent > 1; }) <= 1;
}

// Not float64, which is what a list of integers becomes in NumPy and pandas, unless it is just one.
bool HoldsWeights(const ArrayLayout& layout) {
  const Scalar& scalar = layout.scalar;
  return scalar.kind == ScalarKind::kBrainFloat ||
         (scalar.kind == ScalarKind::kFloat && (scalar.bytes <= 4 || layout.shape.empty()));
}

// IDs may be a list, or a column or a row of any matrix but one of weights.
std::set<uint64_t> LengthsOf(const ArrayLayout& layout) {
  if (layout.shape.empty()) return {};
  if (IsFlat(layout)) return {ElementsOf(layout)};
  if (HoldsWeights(layout)) return {};
  std::set<uint64_t> lengths(layout.shape.begin(), layout.shape.end());
  lengths.insert(ElementsOf(layout));
  return lengths;
}

struct Doubt {
  std::string text;  // What it could be, and how to have it read.
  bool is_of_ids = false;
};

// What bystanders could be to one table.
class Suspicion {
 public:
  Suspicion(const ChosenTable& chosen, bool delta)
      : chosen_(chosen),
        table_(*chosen.table),
        delta_(delta),
        own_(TellingWords(chosen.source)),
        served_(TellingWords(table_.name)),
        ids_(chosen.source + ".ids."),
        deleted_(chosen.source + ".deleted.") {}

  // If it could belong to the table.
  std::optional<Doubt> About(const Bystander& other) const {
    const bool quantised =
        table_.shape.dim > 0 && ElementBytes(table_.shape.type) == 1 && !chosen_.has_scales;
    const std::string& source = chosen_.source;
    if (other.own_name.starts_with(ids_) || other.own_name.starts_with(deleted_))
      return Doubt{Cat(other.place, " is a piece of a list of table '", table_.name,
                       "'; save the list as one tensor")};
    if (!quantised && !chosen_.may_lack_ids && !delta_ && !SpeaksOfScales(other.words)) return std::nullopt;

    const bool inside =
        Cat(".", other.name, "/.", other.own_name).find(Cat(".", source, ".")) != std::string::npos;
    const bool named = inside || Mentions(other.words, own_) || Mentions(other.words, served_);
    // The table may itself be called "user_id".
    Words rest = other.words;
    if (named) std::erase_if(rest, [&](const std::string& word) { return own_.contains(word); });

    const auto says = [&](std::string_view role, std::string_view advice) {
      return Cat(other.place, " may hold ", role, " of table '", table_.name, "'; ", advice);
    };
    const auto save_as = [&](std::string_view list) {
      return Cat("save them as ", list, ".npy in the table's folder, or as a tensor '", source, ".", list,
                 "'");
    };
    const auto scales = [&] {
      return Doubt{
          says("the scales",
               "pooling would leave them out, so apply them and publish floats, or pack them into the rows")};
    };
    if (SpeaksOfScales(rest) && (named || quantised)) return scales();
    const bool is_empty = other.layout && ElementsOf(*other.layout) == 0;
    if (chosen_.may_lack_ids && !is_empty && CouldBeIds(other, rest, named))
      return Doubt{says("the IDs", save_as("ids")), /*is_of_ids=*/true};
    if (delta_ && !is_empty && CouldBeDeletes(other, rest, inside))
      return Doubt{says("deletes", save_as("deleted"))};
    if (quantised && CouldDecode(other, inside)) return scales();
    return std::nullopt;
  }

 private:
  bool HasValueForEachRow(const ArrayLayout& layout) const {
    return !layout.shape.empty() && IsFlat(layout) && chosen_.lengths.contains(ElementsOf(layout));
  }

  // It takes one for each row, or for all but a row of padding, unless the name says that it is this table's
  // IDs, or a first row's number.
  bool CouldBeIds(const Bystander& other, const Words& words, bool named) const {
    if (other.role == &PartFiles::vectors) return other.layout && HasValueForEachRow(*other.layout);
    if (!other.lengths) return true;
    const auto fits = [&](uint64_t padding) {
      return std::ranges::any_of(*other.lengths,
                                 [&](uint64_t each) { return chosen_.lengths.contains(each + padding); });
    };
    if (fits(0)) return true;
    if (other.role != nullptr || (other.layout && !IsFlat(*other.layout) && HoldsWeights(*other.layout)))
      return false;
    if (fits(1) && !(other.layout && HoldsWeights(*other.layout))) return true;
    return SpeaksOfOffsets(words) ||
           (!other.lengths->empty() && SpeaksOfIds(words) && (named || words.size() == 1));
  }

  // They may be of any number.
  bool CouldBeDeletes(const Bystander& other, const Words& words, bool inside) const {
    // It is the table's own, in another file or under a longer name. Or the table has lost its rows.
    if (other.role == &PartFiles::ids || other.role == &PartFiles::deleted)
      return (inside && other.role == &PartFiles::deleted) || table_.shape.dim == 0;
    if (!other.layout) return other.role == nullptr;
    const ArrayLayout& layout = *other.layout;
    if (layout.shape.empty()) return other.lengths != std::set<uint64_t>() || SpeaksOfIds(words);
    if (other.role == nullptr && !HoldsWeights(layout)) return true;
    return IsFlat(layout) &&
           (layout.shape.size() == 1 || (layout.scalar.is_integer() && layout.columns() == 1) ||
            HasValueForEachRow(layout) || SpeaksOfIds(words));
  }

  bool CouldDecode(const Bystander& other, bool inside) const {
    if (!other.layout) return other.role == nullptr;
    if (inside && !other.own_name.ends_with(".weight")) return true;
    const ArrayLayout& layout = *other.layout;
    if (layout.shape.empty()) return HoldsWeights(layout);  // One scale for the whole table.
    if (layout.scalar.is_integer()) return false;
    const bool has_pair_for_each_row =
        layout.shape.size() == 2 && layout.shape[1] == 2 && chosen_.lengths.contains(layout.shape[0]);
    const bool has_value_for_each_column = IsFlat(layout) && ElementsOf(layout) == table_.shape.dim;
    return ElementsOf(layout) == 1 || HasValueForEachRow(layout) || has_pair_for_each_row ||
           has_value_for_each_column;
  }

  const ChosenTable& chosen_;
  const InputTable& table_;
  bool delta_;
  Words own_;
  Words served_;
  std::string ids_;  // How the names of the items start, if a Python container has this role.
  std::string deleted_;
};

// Names that start alike, as in an optimizer's state, share a pattern, if it matches nothing that is read.
std::string FlagsFor(const std::set<std::string>& names, const std::set<std::string>& read) {
  const auto starts = [](const std::set<std::string>& all, auto at, const std::string& start) {
    return at != all.end() && at->starts_with(start);
  };
  std::string flags;
  size_t count = 0;
  for (auto name = names.begin(); name != names.end();) {
    if (count++ == kMostFlagsNamed) return Cat(flags, ", and so on");
    std::string start;
    for (size_t dot = name->find('.'); dot != std::string::npos && start.empty();
         dot = name->find('.', dot + 1)) {
      const std::string each = name->substr(0, dot + 1);
      if (dot > 0 && !starts(read, read.lower_bound(each), each) && starts(names, std::next(name), each))
        start = each;
    }
    flags += Cat(" ", start.empty() ? SkipFlag(*name) : SkipFlag(start, /*and_longer=*/true));
    ++name;
    while (!start.empty() && starts(names, name, start)) ++name;
  }
  return flags;
}

Bystander Closed(const fs::path& entry, const std::string& top = "") {
  return {entry.string(), top.empty() ? entry.filename().string() : top, entry.filename().string(),
          WordsOf(Cat(top, "/", entry.stem()))};
}

// A table that is named for IDs or for deletes, and one of values that Sheaf does not store, owns nothing.
bool CouldBeTable(const std::string& name, const ArrayLayout& vectors) {
  return vectors.shape.size() == 2 && (IsStored(vectors.scalar) || NeedsDeclaration(vectors.scalar)) &&
         !SpeaksOfIds(WordsOf(name));
}

// With `file`, they lie in a file that is not read, and go by its name.
void AddEach(std::span<const Tensor> tensors, const Bystander* file, std::vector<Bystander>& bystanders) {
  std::set<std::string> tables;
  for (const auto& [name, array, part, has_namesake, named_after_file] : tensors) {
    if (name.role == &PartFiles::vectors && CouldBeTable(name.table, array.layout)) tables.insert(name.table);
  }
  for (const auto& [name, array, part, has_namesake, named_after_file] : tensors) {
    Bystander& added = bystanders.emplace_back(Bystander{
        array.Name(), file != nullptr ? file->name : array.tensor, array.tensor, WordsOf(array.tensor)});
    if (file != nullptr) added.words.insert(file->words.begin(), file->words.end());
    std::set<uint64_t> lengths = array.lengths;
    if (!array.opaque) {
      added.layout = array.layout;
      lengths.merge(LengthsOf(array.layout));
    }
    if (!array.opaque || !lengths.empty()) added.lengths = std::move(lengths);
    if (name.role && tables.contains(name.table)) added.role = *name.role;
  }
}

// By its name alone, what a file would be in a table's folder.
ArrayRole RoleOfFile(const fs::path& file) {
  if (file.filename() == "emb_vector") return &PartFiles::vectors;
  if (file.filename() == "key") return &PartFiles::ids;
  if (file.extension() != ".npy") return nullptr;
  return RoleNamed(ParsePartName(file.stem().string()).stem).value_or(nullptr);
}

std::string NameWithin(const fs::path& place, const std::string& name) {
  return Cat(NormalPath(place).filename(), "/", name);
}

// `place` is the folder or the file that has something of this name.
bool Matches(const std::string& pattern, const fs::path& place, const std::string& name) {
  return MatchesAny({pattern}, name) ||
         (pattern.find('/') != std::string::npos && MatchesAny({pattern}, NameWithin(place, name)));
}

Status CheckAgree(const HeaderNote& one, const HeaderNote& other) {
  if (one.value == other.value) return {};
  return Error(Code::kInvalidArgument, one.file, " and ", other.file, " differ in the note '", one.key,
               "', so they may be of different saves. If they are of one, give ",
               SkipFlag(NameToSkipNote(one.key)));
}

}  // namespace

void Bystanders::AddSetAside(const Listing& listing, const fs::path& owner) {
  not_data_.insert(not_data_.end(), listing.not_data.begin(), listing.not_data.end());
  for (const fs::path& entry : listing.by_products) {
    if (Skips(entry)) continue;
    not_data_.push_back(entry);
    (owner.empty() ? common_ : by_owner_[owner]).push_back(Closed(entry));
  }
}

Status Bystanders::AddNotes(std::span<const HeaderNote> notes, const fs::path& owner) {
  for (const HeaderNote& note : notes) {
    const auto& [file, key, value] = note;
    if (SkipsNote(skip_, key)) continue;
    const std::string name = NameToSkipNote(key);
    const fs::path series =
        owner.empty() ? file.parent_path() / ParseCountedName(file.stem().string()).stem : owner;
    const auto [first, is_new] = first_notes_.try_emplace({series, key}, note);
    SHEAF_TRY(CheckAgree(first->second, note));
    notes_[NormalPath(file)].push_back(note);
    if (!is_new) continue;
    (owner.empty() ? common_ : by_owner_[owner])
        .push_back({.place = Cat("the note '", key, "' in the header of ", file),
                    .name = name,
                    .own_name = key,
                    .words = WordsOf(key),
                    .lengths = std::set<uint64_t>()});
  }
  return {};
}

Status Bystanders::CheckNotesAgree(const std::map<fs::path, FileStamp>& files) const {
  std::map<std::string, const HeaderNote*> first;
  for (const auto& [file, stamp] : files) {
    if (!notes_.contains(file)) continue;
    for (const HeaderNote& note : notes_.at(file))
      SHEAF_TRY(CheckAgree(*first.try_emplace(note.key, &note).first->second, note));
  }
  return {};
}

bool Bystanders::Skips(const fs::path& entry) {
  // "*.json" is meant for settings and "model.*" for tensors. Neither may take an index's checks with it.
  const auto skips = [&](const std::string& pattern) {
    const bool spares_it = IsIndexOfFiles(entry) && pattern.find("index") == std::string::npos;
    return !spares_it && Matches(pattern, entry.parent_path(), entry.filename());
  };
  if (std::ranges::none_of(skip_, skips)) return false;
  skipped_.push_back(entry);
  return true;
}

void Bystanders::NoteIfItRemaps(const ArrayFile& tensor) {
  if (const std::optional<std::string> table = TableRemappedBy(tensor.tensor))
    remappings_.try_emplace(*table, tensor.Name());
}

Status Bystanders::CheckIsNotRemapped(const std::string& source) const {
  const auto map = remappings_.find(LastStepOf(source));
  if (map == remappings_.end()) return {};
  return Error(Code::kInvalidArgument, map->second, " shows that TorchRec maps the IDs of table '", source,
               "' to other rows, as for managed collisions, so row i is not ID i. Save the rows that are in "
               "use as '",
               source, ".weight', and their raw IDs, in the same order, as '", source, ".ids'");
}

bool Bystanders::Skips(const ArrayFile& tensor) {
  NoteIfItRemaps(tensor);
  const auto skips = [&](const std::string& pattern) { return Matches(pattern, tensor.path, tensor.tensor); };
  if (std::ranges::none_of(skip_, skips)) return false;
  skipped_.emplace_back(tensor.tensor);
  return true;
}

void Bystanders::Protect(const fs::path& place, const std::string& name) { protected_[name].insert(place); }

std::string Bystanders::FlagToSkip(const fs::path& place, const std::string& name) const {
  const auto others = protected_.find(name);
  const bool clashes = others != protected_.end() && others->second != std::set{place};
  return SkipFlag(clashes ? NameWithin(place, name) : name);
}

Status Bystanders::Refuse(const fs::path& entry) {
  if (Skips(entry)) return {};
  return Error(Code::kInvalidArgument, ExplainFormat(entry).value_or(RefuseUnread(entry)).message(),
               ". Sheaf reads IDs from ids.npy and deletes from deleted.npy. To publish without it, give ",
               FlagToSkip(entry.parent_path(), entry.filename()));
}

void Bystanders::AddTensors(std::span<const Tensor> tensors) {
  for (const Tensor& tensor : tensors) not_chosen_.emplace_back(tensor.array.tensor);
  AddEach(tensors, nullptr, common_);
}

void Bystanders::AddFile(const fs::path& file) {
  not_chosen_.push_back(file);
  LookInto(file, "");
}

void Bystanders::AddFolder(const fs::path& folder) {
  not_chosen_.push_back(folder);
  LookIntoFolder(folder, folder.filename().string(), 0);
}

Status Bystanders::AddNeighbours(const fs::path& file) {
  SHEAF_ASSIGN(const Listing listing, ListAsItIs(file.has_parent_path() ? file.parent_path() : "."));
  for (const auto* others : {&listing.files, &listing.by_products}) {
    for (const fs::path& other : *others) {
      if (other.filename() != file.filename() && InputIsFile(other) && !Skips(other)) LookInto(other, "");
    }
  }
  return {};
}

void Bystanders::LookInto(const fs::path& file, const std::string& top, bool among_vectors) {
  Bystander whole = Closed(file, top);
  if (among_vectors) whole.role = RoleOfFile(file);
  if (file.extension() == ".npy") {
    if (const Result<ArrayFile> array = DescribeNpy(file); array.ok()) {
      whole.layout = array->layout;
      whole.lengths = LengthsOf(array->layout);
    }
    if (!among_vectors && whole.layout && CouldBeTable(file.stem().string(), *whole.layout))
      whole.role = &PartFiles::vectors;
  }
  Result<TensorFile> opened =
      IsTensorFile(file) || IsTorchFile(file) ? DescribeTensors(file) : Error(Code::kNotFound, "");
  if (!opened.ok()) return common_.push_back(std::move(whole));
  for (const ArrayFile& array : opened->arrays) NoteIfItRemaps(array);
  std::erase_if(opened->arrays, [&](const ArrayFile& array) { return MatchesAny(skip_, array.tensor); });
  AddEach(NameTensors(opened->arrays), &whole, common_);
}

void Bystanders::LookIntoFolder(const fs::path& folder, const std::string& top, int depth) {
  const Result<Listing> listing = ListAsItIs(folder);
  if (!listing.ok() || depth == kMaxFolderDepth) return common_.push_back(Closed(folder, top));
  const bool is_table =
      !SpeaksOfIds(WordsOf(top)) && std::ranges::any_of(listing->files, [](const fs::path& file) {
        return RoleOfFile(file) == &PartFiles::vectors;
      });
  for (const fs::path& file : listing->files) {
    if (!Skips(file)) LookInto(file, top, is_table);
  }
  for (const fs::path& entry : listing->by_products) {
    if (!is_table && !Skips(entry)) common_.push_back(Closed(entry, top));
  }
  for (const fs::path& inner : listing->folders) LookIntoFolder(inner, top, depth + 1);
}

Status Bystanders::CheckNoneBelongsTo(std::span<const ChosenTable> tables, bool delta,
                                      const std::set<std::string>& read) const {
  std::string first;
  std::string unskippable;
  std::set<std::string> names;
  for (const ChosenTable& chosen : tables) {
    const Suspicion suspicion(chosen, delta);
    const auto look_at = [&](const std::vector<Bystander>& others) -> Status {
      for (const Bystander& other : others) {
        if (names.contains(other.name)) continue;
        const std::optional<Doubt> doubt = suspicion.About(other);
        if (!doubt) continue;
        if (doubt->is_of_ids)
          return Error(Code::kInvalidArgument, doubt->text, ". If row i has the ID i, give --numbered");
        if (read.contains(other.name)) unskippable = doubt->text;
        if (names.empty()) first = doubt->text;
        names.insert(other.name);
      }
      return {};
    };
    if (const auto own = by_owner_.find(chosen.folder); own != by_owner_.end())
      SHEAF_TRY(look_at(own->second));
    SHEAF_TRY(look_at(common_));
  }
  if (names.empty()) return {};
  if (!unskippable.empty()) {
    return Error(Code::kInvalidArgument, unskippable,
                 ". To publish without it, rename or remove it: something that is read has the same name");
  }
  return Error(Code::kInvalidArgument, first, ". To publish without it",
               names.size() > 1 ? Cat(" and ", names.size() - 1, " more that Sheaf cannot rule out") : "",
               ", give", FlagsFor(names, read));
}

void Bystanders::MarkUsed(const std::set<fs::path>& normal_paths) {
  std::erase_if(not_data_, [&](const fs::path& entry) { return normal_paths.contains(NormalPath(entry)); });
}

std::vector<std::string> Bystanders::Notices() const {
  std::vector<std::string> notices;
  NotePassedOver(not_data_, "not data", notices);
  NotePassedOver(not_chosen_, "not chosen", notices);
  NotePassedOver(skipped_, "--skip", notices);
  return notices;
}

}  // namespace sheaf
