// Decides about what lies beside the tables and is not read: it is passed over, and named, or it stops the
// publish (journal/input-rule.md).
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "input/array_file.h"
#include "input/input.h"
#include "input/short_lists.h"
#include "input/words.h"

namespace sheaf {

class Bystanders {
 public:
  // `skip` has the caller's patterns for names of files, folders and tensors that are not data.
  explicit Bystanders(std::set<std::string> skip) : skip_(std::move(skip)) {}

  void AddNotData(const std::vector<std::filesystem::path>& entries);
  // Whether the caller said to pass it over, which is then noted.
  bool Skips(const std::filesystem::path& entry);
  bool Skips(const ArrayFile& tensor);
  // For an entry that nothing excuses, as in a table's own folder. Fails unless the caller skips it.
  Status Refuse(const std::filesystem::path& entry);

  // What the caller did not choose.
  void AddTable(const std::string& name);
  void AddTensor(const ArrayFile& tensor, bool of_a_table);
  void AddFile(const std::filesystem::path& file);
  void AddFolder(const std::filesystem::path& folder);
  // The files beside one that is published by itself. They are no part of the input, so none is named, but
  // they could still be what a table lacks.
  Status AddNeighbours(const std::filesystem::path& file);

  // Fails if something that was not chosen could be the IDs, the deletes or the scales of `table`, which the
  // files call `source`.
  Status CheckNoneBelongsTo(const InputTable& table, const std::string& source, bool delta) const;

  // The same for the lists in one folder's files of settings. `numbered` has the row counts of the table and
  // of its parts, if they have no IDs.
  Status CheckSettings(const std::string& table, const std::vector<uint64_t>& numbered, bool delta,
                       const std::filesystem::path& folder) const;
  std::set<std::filesystem::path> FoldersWithSettings() const;
  // Holds the watched files to the checksums beside them, which then no longer count as passed over.
  Status CheckSums(const FileWatch& watch);

  std::vector<std::string> Notices() const;

 private:
  struct Bystander {
    std::string place;  // For messages.
    std::string name;   // The tensor's, or else the file's.
    Words words;
    std::optional<ArrayLayout> layout;  // None for a file that Sheaf cannot look into.
    bool is_table = false;              // Another table's folder, vectors, IDs or deletes.
  };

  void LookIntoSettings(const std::vector<std::filesystem::path>& entries);
  void LookInto(const std::filesystem::path& file, const std::string& context);
  void LookIntoFolder(const std::filesystem::path& folder, const std::string& context, int depth);
  // Whether the name fits some table that was not chosen better than the one with these words.
  bool IsAnotherTables(const Bystander& other, const Words& chosen) const;
  // What it could be to the table, or nothing.
  static std::string_view RoleFor(const Bystander& other, const InputTable& table, const std::string& source,
                                  bool delta);

  std::set<std::string> skip_;
  std::vector<Bystander> bystanders_;
  // By folder, and then by file.
  std::map<std::filesystem::path, std::map<std::filesystem::path, std::vector<ShortList>>> settings_;
  std::vector<Words> other_tables_;
  std::vector<std::filesystem::path> not_data_;
  std::vector<std::filesystem::path> skipped_;
  std::vector<std::filesystem::path> not_chosen_;
};

}  // namespace sheaf
