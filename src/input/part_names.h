// How the names of files say which part of a table they hold, and whether all the parts are there.
#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace sheaf {

struct PartNumber {
  uint32_t index = 0;
  uint32_t count = 0;  // 0 if the name does not say.

  auto operator<=>(const PartNumber&) const = default;
};

struct PartName {
  std::string stem;
  std::optional<PartNumber> number;
  bool says_part = false;  // By a total, or by a word such as "rank".
};

// Splits a name without its extension: "vectors-00003-of-00008" is part 3 of 8 of "vectors"; "ids_3",
// "ids.3", "ids3" and "ids-part-3" are part 3 of "ids"; "part-3" is part 3 of "".
PartName ParsePartName(std::string_view name);

// Whether the name, as "part-3-of-8", says nothing but that.
bool NamesOneOfSeveralParts(std::string_view name);

// Only by "3-of-8", anywhere in the name: "model-3-of-8.fp16" is part 3 of 8 of "model.fp16", and "model-2"
// may as well be a model's own name.
PartName ParseCountedName(std::string_view name);

// Each number, anywhere in the name, that a word of its own or a total says is a part's: the 1 of
// "rank1.step100" or "model-1-of-2", but not of "pagerank1" or "epoch-1-of-2". The stem, which a series
// shares, is "BEFORE/TOTAL/AFTER".
std::vector<PartName> PartsNamedIn(std::string name);

// If the file's count is not the end of its name, the pattern by which the caller may say that it counts no
// files.
std::optional<std::string> NameToSkipCount(const std::filesystem::path& file);

// False only if each number in the name is plainly something else, as in "step-1000", "v2_fp16" or a date.
bool CouldNumberPart(std::string_view name);

// Whether the number that ends the name may tell one save from another, as in "checkpoint-2" or
// "rank0-step-2".
bool MayNumberSave(std::string_view name);

// Succeeds only if the numbers prove that no part is missing: all N of parts named "of-N" (counted from 0 or
// from 1), or parts 0, 1, 2... in a folder that its writer `marked_finished`. `numbers` is not empty and has
// no repeats.
Status CheckAllPartsPresent(const std::filesystem::path& folder, std::span<const PartNumber> numbers,
                            bool marked_finished);

}  // namespace sheaf
