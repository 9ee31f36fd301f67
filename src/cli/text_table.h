// Output for people.
#pragma once

#include <string>
#include <vector>

namespace sheaf {

// Rows of cells in aligned columns. Control characters are shown as '?', so a label cannot drive the
// terminal.
class TextTable {
 public:
  explicit TextTable(std::vector<std::string> headings) { Add(std::move(headings)); }

  void Add(std::vector<std::string> cells);
  bool empty() const { return rows_.size() == 1; }
  std::string ToString() const;

 private:
  std::vector<std::vector<std::string>> rows_;
  std::vector<size_t> widths_;
};

}  // namespace sheaf
