#include "input/part_names.h"

#include <algorithm>
#include <charconv>
#include <vector>

#include "input/words.h"

namespace sheaf {
namespace {

void DropSeparator(std::string_view& name) {
  if (name.ends_with('-') || name.ends_with('_') || name.ends_with('.')) name.remove_suffix(1);
}

// These remove something from the end of `name`, with the separator before it, or leave `name` alone.
bool TakeWord(std::string_view& name, std::string_view word) {
  if (!name.ends_with(word)) return false;
  name.remove_suffix(word.size());
  DropSeparator(name);
  return true;
}

std::optional<uint32_t> TakeNumber(std::string_view& name) {
  const std::string_view digits = name.substr(name.find_last_not_of("0123456789") + 1);
  uint32_t number = 0;
  if (std::from_chars(digits.data(), digits.data() + digits.size(), number).ec != std::errc())
    return std::nullopt;
  TakeWord(name, digits);
  return number;
}

// The length of the date, as 2027-01-07 or 20270107, with which `text` starts, or 0.
size_t DateLength(std::string_view text) {
  if (!text.starts_with("20")) return 0;
  std::string form(text);
  std::ranges::replace_if(form, [](char c) { return c >= '0' && c <= '9'; }, '#');
  std::ranges::replace(form, '_', '-');
  for (const std::string_view date : {"####-##-##", "########"}) {
    if (form.starts_with(date) && !form.substr(date.size()).starts_with('#')) return date.size();
  }
  return 0;
}

// The words of what stands just before a number.
Words LabelOf(std::string_view before) {
  DropSeparator(before);
  return WordsOf(before.substr(before.find_last_of("-_. ") + 1));
}

bool CountsSaves(const Words& label) {
  return HasAnyOf(label, {"step", "epoch", "iter", "iteration", "day", "v", "version"});
}

// What the parts of a series have in common before their numbers: all but where each ran, as in
// "host1_rank1".
std::string SharedStart(std::string_view before) {
  std::string shared;
  for (const char c : before) {
    if (c < '0' || c > '9' || !HasAnyOf(LabelOf(shared), {"host", "node", "gpu", "worker"})) shared += c;
  }
  return shared;
}

// What the parts of a series have in common after their numbers. Other digits may differ, as in "rank1_gpu1",
// but not those that go on as a version's do, as in "rank-1.0.3".
std::string SharedEnding(const std::string& after) {
  const size_t end = std::min(after.find_first_not_of(".0123456789"), after.size());
  return after.substr(0, end) + WithoutDigits(after.substr(end));
}

// As after the number of "rank_7d" or "rank_10k.npz".
bool StartsWithUnit(std::string_view after) {
  const std::string_view word = after.substr(0, after.find_first_of("-_."));
  return word.size() == 1 && word.find_first_of("dhkmw") == 0;
}

}  // namespace

bool CouldNumberPart(std::string_view name) {
  constexpr std::string_view kDigits = "0123456789";
  for (size_t at = name.find_first_of(kDigits); at != std::string_view::npos;
       at = name.find_first_of(kDigits)) {
    const Words label = LabelOf(name.substr(0, at));
    name.remove_prefix(at);
    if (const size_t date = DateLength(name); date > 0) {
      name.remove_prefix(date);
      continue;
    }
    if (!CountsSaves(label) && !HasAnyOf(label, {"dim", "fp", "bf", "float", "bfloat", "int", "uint"}))
      return true;
    name.remove_prefix(std::min(name.find_first_not_of(kDigits), name.size()));
  }
  return false;
}

bool MayNumberSave(std::string_view name) {
  const PartName part = ParsePartName(name);
  if (part.says_part) return false;
  const Words label = LabelOf(part.stem);
  return !CouldNumberPart(name) || CountsSaves(label) ||
         HasAnyOf(label, {"checkpoint", "ckpt", "chkpt", "snapshot", "save", "backup"});
}

PartName ParsePartName(std::string_view name) {
  const std::optional<uint32_t> last = TakeNumber(name);
  if (!last) return {.stem = std::string(name)};
  PartNumber number{.index = *last};
  if (std::string_view rest = name; *last > 0 && TakeWord(rest, "of")) {
    if (const std::optional<uint32_t> index = TakeNumber(rest)) {
      number = {.index = *index, .count = *last};
      name = rest;
    }
  }
  const bool has_word = TakeWord(name, "part") || TakeWord(name, "rank") || TakeWord(name, "shard");
  return {.stem = std::string(name), .number = number, .says_part = has_word || number.count > 0};
}

bool NamesOneOfSeveralParts(std::string_view name) {
  const PartName part = ParsePartName(name);
  return part.stem.empty() && part.number && part.number->count > 1;
}

PartName ParseCountedName(std::string_view name) {
  for (size_t end = name.size(); end > 0; --end) {
    if (end < name.size() && IsInteger(name.substr(end, 1))) continue;
    PartName part = ParsePartName(name.substr(0, end));
    if (part.number.value_or(PartNumber()).count == 0) continue;
    part.stem += name.substr(end);
    return part;
  }
  return {.stem = std::string(name)};
}

std::vector<PartName> PartsNamedIn(std::string name) {
  std::ranges::replace(name, '=', '-');
  std::vector<PartName> parts;
  for (size_t end = name.size(); end > 0; --end) {
    if (IsInteger(name.substr(end, 1))) continue;
    const std::string start = name.substr(0, end);
    PartName part = ParsePartName(start);
    const std::string after = name.substr(end);
    if (!part.says_part || (part.number->count == 0 && StartsWithUnit(after))) continue;
    const std::string numbering = start.substr(part.stem.size());
    const bool has_word = HasAnyOf(WordsOf(numbering), {"part", "rank", "shard"}) &&
                          HasAnyOf(WordsOf(start), {"part", "rank", "shard"});
    const bool counts_wholes =
        MayNumberSave(Cat(part.stem, "-", part.number->index)) ||
        HasAnyOf(LabelOf(part.stem), {"fold", "trial", "run", "seed", "round", "stage", "phase", "attempt"});
    if (has_word ? !CouldNumberPart(numbering) : part.number->count < 2 || counts_wholes) continue;
    part.stem = Cat(SharedStart(part.stem), "/", part.number->count, "/",
                    part.number->count > 0 ? WithoutDigits(after) : SharedEnding(after));
    parts.push_back(std::move(part));
  }
  return parts;
}

std::optional<std::string> NameToSkipCount(const std::filesystem::path& file) {
  if (ParsePartName(file.stem().string()).number.value_or(PartNumber()).count > 0) return std::nullopt;
  return Cat(file.filename(), ":count");
}

Status CheckAllPartsPresent(const std::filesystem::path& folder, std::span<const PartNumber> numbers,
                            bool marked_finished) {
  std::vector<PartNumber> sorted(numbers.begin(), numbers.end());
  std::ranges::sort(sorted);
  const std::string where = folder.string();
  const uint32_t count = sorted.front().count;
  if (std::ranges::any_of(sorted, [count](const PartNumber& part) { return part.count != count; })) {
    return Error(Code::kInvalidArgument, where, " mixes parts that disagree on how many parts there are");
  }

  const uint32_t lowest = sorted.front().index;
  const uint32_t highest = sorted.back().index;
  const uint32_t first = count > 0 && highest == count && lowest > 0 ? 1 : 0;
  if (count > 0 && highest - first >= count) {
    return Error(Code::kInvalidArgument, where, " has a part ", highest,
                 ", but their names say that there are ", count, " parts");
  }
  uint32_t present = 0;  // How many parts there are before the first gap.
  while (present < sorted.size() && sorted[present].index == first + present) ++present;

  if (count > 0 && present == 0 && first == 0 && lowest == 1) {
    // Nothing shows whether the parts count from 0 or from 1, so name one that is missing either way.
    while (present < sorted.size() && sorted[present].index == present + 1) ++present;
    if (present + 1 == count)
      return Error(Code::kInvalidArgument, where, " lacks part 0 (or part ", count, ") of ", count);
    return Error(Code::kInvalidArgument, where, " lacks part ", present + 1, " of ", count);
  }
  if (present < count)
    return Error(Code::kInvalidArgument, where, " lacks part ", first + present, " of ", count);
  if (present < sorted.size()) return Error(Code::kInvalidArgument, where, " lacks part ", present);
  if (count == 0 && !marked_finished) {
    return Error(Code::kInvalidArgument, where, " has parts 0 to ", highest, ", and nothing shows that part ",
                 highest + 1,
                 " is not missing: name the parts like vectors-3-of-8.npy, or seal the folder or create a "
                 "file _SUCCESS there "
                 "once all are written");
  }
  return {};
}

}  // namespace sheaf
