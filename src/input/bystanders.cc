#include "input/bystanders.h"

#include <algorithm>

#include "input/checkpoint.h"
#include "input/listing.h"
#include "input/not_data.h"
#include "input/part_names.h"
#include "input/recorded_sums.h"
#include "input/tensor_tables.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxFolderDepth = 4;
constexpr std::string_view kIds = "the IDs";
constexpr std::string_view kDeletes = "deletes";
constexpr std::string_view kScales = "the scales";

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

// Integers or strings in a list, or in pairs. A matrix of bytes is a quantised table.
bool IsListOfIds(const ArrayLayout& layout) {
  if (layout.shape.empty() || ElementsOf(layout) == 0) return false;
  if (layout.scalar.kind == ScalarKind::kText) return true;
  return layout.scalar.is_integer() && (layout.shape.size() == 1 || layout.scalar.bytes > 2);
}

std::optional<ArrayLayout> LayoutOf(const ArrayFile& array) {
  return array.opaque ? std::nullopt : std::optional(array.layout);
}

bool IsTablesOwn(const fs::path& file) {
  const std::optional<ArrayRole> role = RoleNamed(ParsePartName(file.stem().string()).stem);
  return file.filename() == "emb_vector" || (file.extension() == ".npy" && role && role != &PartFiles::ids);
}

}  // namespace

void Bystanders::AddNotData(const std::vector<fs::path>& entries) {
  not_data_.insert(not_data_.end(), entries.begin(), entries.end());
  LookIntoSettings(entries);
}

void Bystanders::LookIntoSettings(const std::vector<fs::path>& entries) {
  for (const fs::path& file : entries) {
    if (!IsSettings(file) || MatchesAny(skip_, file.filename().string())) continue;
    if (const Result<std::string> text = ReadSettings(file); text.ok())
      settings_[file.parent_path()][file] = ShortListsIn(*text);
  }
}

bool Bystanders::Skips(const fs::path& entry) {
  if (!MatchesAny(skip_, entry.filename().string())) return false;
  skipped_.push_back(entry);
  return true;
}

bool Bystanders::Skips(const ArrayFile& tensor) {
  if (!MatchesAny(skip_, tensor.tensor)) return false;
  skipped_.emplace_back(tensor.tensor);
  return true;
}

Status Bystanders::Refuse(const fs::path& entry) {
  if (Skips(entry)) return {};
  return Error(
      Code::kInvalidArgument, ExplainFormat(entry).value_or(RefuseUnread(entry)).message(),
      ". Sheaf reads IDs from ids.npy and deletes from deleted.npy. To publish without it, give --skip ",
      entry.filename());
}

void Bystanders::AddTable(const std::string& name) {
  // Scales can look like a table, but own nothing.
  const Words words = TellingWords(name);
  if (!SpeaksOfScales(words)) other_tables_.push_back(words);
}

void Bystanders::AddTensor(const ArrayFile& tensor, bool of_a_table) {
  not_chosen_.emplace_back(tensor.tensor);
  bystanders_.push_back({tensor.Name(), tensor.tensor, WordsOf(tensor.tensor), LayoutOf(tensor), of_a_table});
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
  LookIntoSettings(listing.not_data);
  for (const fs::path& other : listing.files) {
    if (other.filename() != file.filename() && !Skips(other)) LookInto(other, "");
  }
  return {};
}

// `context` has the names of the folders between the input and the file.
void Bystanders::LookInto(const fs::path& file, const std::string& context) {
  const std::string name = file.filename().string();
  const std::string stem = Cat(context, "/", file.stem());
  Bystander whole{file.string(), name, WordsOf(stem)};
  if (file.extension() == ".npy") {
    if (const Result<ArrayFile> array = DescribeNpy(file); array.ok()) whole.layout = array->layout;
    if (whole.layout && whole.layout->columns() > 1 && !IsListOfIds(*whole.layout))
      AddTable(file.stem().string());
  }
  const Result<TensorFile> opened =
      IsTensorFile(file) || IsTorchFile(file) ? DescribeTensors(file) : Error(Code::kNotFound, "");
  if (!opened.ok()) return bystanders_.push_back(std::move(whole));

  const std::vector<Tensor> tensors = NameTensors(opened->arrays);
  const std::set<std::string> tables = TablesAmong(tensors);
  for (const Tensor& tensor : tensors) {
    bystanders_.push_back({tensor.array.Name(), name, WordsOf(Cat(stem, "/", tensor.array.tensor)),
                           LayoutOf(tensor.array), tensor.name.role && tables.contains(tensor.name.table)});
  }
}

void Bystanders::LookIntoFolder(const fs::path& folder, const std::string& context, int depth) {
  const Result<Listing> listing = ListAsItIs(folder);
  const bool is_table = listing.ok() && std::ranges::any_of(listing->files, IsTablesOwn);
  if (is_table || !listing.ok() || depth == kMaxFolderDepth) {
    const std::string top = context.substr(0, context.find('/'));
    if (is_table) AddTable(top);
    return bystanders_.push_back({folder.string(), top, WordsOf(top), std::nullopt, is_table});
  }
  LookIntoSettings(listing->not_data);
  for (const fs::path& file : listing->files) {
    if (!Skips(file)) LookInto(file, context);
  }
  for (const fs::path& inner : listing->folders)
    LookIntoFolder(inner, Cat(context, "/", inner.filename()), depth + 1);
}

bool Bystanders::IsAnotherTables(const Bystander& other, const Words& chosen) const {
  const size_t to_beat = Mentions(other.words, chosen) ? chosen.size() : 0;
  return std::ranges::any_of(other_tables_, [&](const Words& table) {
    // A table that is only the bystander itself excuses nothing.
    return table.size() > to_beat && Mentions(other.words, table) && table != TellingWords(other.name);
  });
}

std::string_view Bystanders::RoleFor(const Bystander& other, const InputTable& table,
                                     const std::string& source, bool delta) {
  const Words own = TellingWords(source);
  const bool inside = Cat(".", other.name).find(Cat(".", source, ".")) != std::string::npos;
  const bool named = inside || Mentions(other.words, own) || Mentions(other.words, TellingWords(table.name));
  // The table may itself be called "user_id".
  Words rest = other.words;
  if (named) std::erase_if(rest, [&](const std::string& word) { return own.contains(word); });
  const bool of_optimizer = HasAnyOf(rest, {"optimizer", "optim", "momentum", "avg", "sum", "step"});
  const bool integers = other.layout && IsListOfIds(*other.layout);

  const bool quantised = table.shape.dim > 0 && ElementBytes(table.shape.type) == 1;
  const bool own_buffer =
      inside && other.layout && !integers && !of_optimizer && !other.name.ends_with(".weight");
  if (SpeaksOfScales(rest) ? named || (quantised && !other.is_table) : quantised && own_buffer)
    return kScales;

  if (other.is_table || (!table.numbered && !delta)) return {};
  const std::string_view role = table.numbered ? kIds : kDeletes;
  if (!other.layout) return role;
  // Transformers keeps these two in its checkpoints.
  if (other.name.ends_with("position_ids") || other.name.ends_with("token_type_ids")) return {};
  const uint64_t elements = ElementsOf(*other.layout);
  if (SpeaksOfIds(rest) && other.layout->columns() == 1 && elements > 1) return role;
  if (!integers || of_optimizer) return {};
  // A counter, or a few sizes, cannot map a table many times as long.
  return delta || named || SpeaksOfIds(rest) || elements >= table.rows / 2 ? role : std::string_view();
}

Status Bystanders::CheckNoneBelongsTo(const InputTable& table, const std::string& source, bool delta) const {
  for (const Bystander& other : bystanders_) {
    const std::string_view role = RoleFor(other, table, source, delta);
    if (role.empty() || IsAnotherTables(other, TellingWords(source))) continue;
    std::string advice =
        Cat("save them as ", role == kDeletes ? "deleted" : "ids",
            ".npy in the table's folder, or as a tensor '", source, role == kDeletes ? ".deleted'" : ".ids'");
    if (role == kScales) advice = "join them to its rows, or publish them as a table too";
    if (other.words.contains("mch")) {
      advice = Cat("it has managed collisions, so save the raw IDs as '", source,
                   ".ids' and their rows, in the same order, as '", source, ".weight'");
    }
    return Error(Code::kInvalidArgument, other.place, " may hold ", role, " of table '", table.name, "'; ",
                 advice, ". To publish without it, give --skip ", other.name);
  }
  return {};
}

Status Bystanders::CheckSettings(const std::string& table, const std::vector<uint64_t>& numbered, bool delta,
                                 const fs::path& folder) const {
  const auto files = settings_.find(folder);
  if (files == settings_.end()) return {};
  for (const auto& [file, lists] : files->second) {
    for (const ShortList& list : lists) {
      const bool could_be_ids =
          std::ranges::any_of(numbered, [&](uint64_t rows) { return list.CouldName(rows); });
      if (!could_be_ids && !(delta && list.of_integers)) continue;
      return Error(Code::kInvalidArgument, file, " has a list of ", list.length,
                   list.key.empty() ? "" : Cat(" under '", list.key, "'"), ", which may hold ",
                   could_be_ids ? kIds : kDeletes, " of table '", table, "'; save them as ",
                   could_be_ids ? "ids" : "deleted",
                   ".npy in the table's folder. To publish without it, give --skip ", file.filename());
    }
  }
  return {};
}

std::set<fs::path> Bystanders::FoldersWithSettings() const {
  std::set<fs::path> folders;
  for (const auto& [folder, files] : settings_) folders.insert(folder);
  return folders;
}

Status Bystanders::CheckSums(const FileWatch& watch) {
  SHEAF_ASSIGN(const std::vector<fs::path> used, CheckRecordedSums(watch.files(), watch.folders(), skip_));
  std::erase_if(not_data_, [&](const fs::path& entry) {
    return IsChecksumFile(entry) && std::ranges::binary_search(used, NormalPath(entry));
  });
  return {};
}

std::vector<std::string> Bystanders::Notices() const {
  std::vector<std::string> notices;
  NotePassedOver(not_data_, "not data", notices);
  NotePassedOver(not_chosen_, "not chosen", notices);
  NotePassedOver(skipped_, "--skip", notices);
  return notices;
}

}  // namespace sheaf
