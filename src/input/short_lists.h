// The lists in a file of settings. They are too short to stop a publish by themselves (not_data.h), but one
// can still be a small table's IDs, or a delta's deletes.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace sheaf {

struct ShortList {
  std::string key;
  uint64_t length = 0;
  bool of_integers = false;

  // Whether it has about one entry for each of so many rows.
  bool CouldName(uint64_t rows) const;
};

// From JSON, or else from text such as YAML, TOML or INI. A map that numbers its keys counts as a list.
// Lists whose keys say that they are sizes are left out.
std::vector<ShortList> ShortListsIn(const std::string& text);

}  // namespace sheaf
