// Decides about what lies beside the tables and is not read: it is passed over, and named, or it stops the
// publish (journal/input-rule.md). No name excuses a thing that could be what a table lacks.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "input/input.h"
#include "input/listing.h"
#include "input/tensor_tables.h"
#include "input/words.h"

namespace sheaf {

struct ChosenTable {
  const InputTable* table = nullptr;
  std::string source;            // Its name in the files.
  std::filesystem::path folder;  // Its own, if it has one.
  std::set<uint64_t> lengths;    // The row counts of the table and of its parts.
  bool has_scales = false;       // Its files show that, and not only the caller.
  bool may_lack_ids = false;     // It has none, and the caller has not said that it needs none.
};

// Something that is not read.
struct Bystander {
  std::string place;     // For messages.
  std::string name;      // By which --skip knows it.
  std::string own_name;  // The tensor's, or else the file's.
  Words words;
  std::optional<ArrayLayout> layout;  // None if Sheaf cannot look into it.
  // The lengths of the lists of IDs that it could be. None if that could be any.
  std::optional<std::set<uint64_t>> lengths;
  ArrayRole role = nullptr;  // Set if it is part of another table, which has vectors.
};

class Bystanders {
 public:
  // `skip` has the caller's patterns for names of files, folders and tensors that are not data.
  explicit Bystanders(std::set<std::string> skip) : skip_(std::move(skip)) {}

  // What the listing has set aside. If `owner` is a table's own folder, it concerns only that table.
  void AddSetAside(const Listing& listing, const std::filesystem::path& owner = {});
  // The notes in the headers of files that are read. Fails if the parts of one series disagree in one.
  Status AddNotes(std::span<const HeaderNote> notes, const std::filesystem::path& owner = {});
  // The same for all the files of one table, whatever their names, as NormalPath gives them.
  Status CheckNotesAgree(const std::map<std::filesystem::path, FileStamp>& files) const;
  const std::set<std::string>& patterns() const { return skip_; }
  // Whether the caller said to pass it over, which is then noted.
  bool Skips(const std::filesystem::path& entry);
  bool Skips(const ArrayFile& tensor);
  // Notes that the folder or file `place` has a table or a part of this name.
  void Protect(const std::filesystem::path& place, const std::string& name);
  // The flag that skips this name in `place`, and nothing that is protected elsewhere.
  std::string FlagToSkip(const std::filesystem::path& place, const std::string& name) const;
  // For an entry that nothing excuses, as in a table's own folder. Fails unless the caller skips it.
  Status Refuse(const std::filesystem::path& entry);

  // What the caller did not choose.
  void AddTensors(std::span<const Tensor> tensors);
  void AddFile(const std::filesystem::path& file);
  void AddFolder(const std::filesystem::path& folder);
  // The files beside one that is published by itself. They are no part of the input, so none is named, but
  // they could still be what a table lacks.
  Status AddNeighbours(const std::filesystem::path& file);

  // Fails if something could be the IDs of a table that has none, the deletes of a delta, or a table's
  // scales. For the last two, the error has the flags that skip all such things, and nothing in `read`.
  Status CheckNoneBelongsTo(std::span<const ChosenTable> tables, bool delta,
                            const std::set<std::string>& read) const;

  // For a table without IDs, by its name in the files. No flag excuses a map that was seen, even if skipped.
  Status CheckIsNotRemapped(const std::string& source) const;

  // These files, which were set aside, have been read after all.
  void MarkUsed(const std::set<std::filesystem::path>& normal_paths);

  std::vector<std::string> Notices() const;

 private:
  // `top` is the folder of the input in which the file lies, at any depth, or empty.
  void LookInto(const std::filesystem::path& file, const std::string& top, bool among_vectors = false);
  void LookIntoFolder(const std::filesystem::path& folder, const std::string& top, int depth);
  void NoteIfItRemaps(const ArrayFile& tensor);

  std::set<std::string> skip_;
  std::map<std::string, std::set<std::filesystem::path>> protected_;
  std::map<std::string, std::string, std::less<>> remappings_;  // Their places, by TableRemappedBy.
  std::vector<Bystander> common_;
  std::map<std::filesystem::path, std::vector<Bystander>> by_owner_;
  std::map<std::pair<std::filesystem::path, std::string>, HeaderNote> first_notes_;  // By series and key.
  std::map<std::filesystem::path, std::vector<HeaderNote>> notes_;
  std::vector<std::filesystem::path> not_data_;
  std::vector<std::filesystem::path> skipped_;
  std::vector<std::filesystem::path> not_chosen_;
};

}  // namespace sheaf
