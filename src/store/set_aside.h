// What a node keeps on its disk although it cannot serve it.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "store/env.h"
#include "store/list_file.h"

namespace sheaf {

// Two things are set aside:
// - Copies that could not be loaded, or that the store's owner has rejected. They stay in the list of copies.
//   The file `copies.rejected` repeats the rejected ones, so that a restart does not serve them.
// - A list of copies that could not be read. It is renamed to `copies.lost-N`, and may name any segment below
// N.
class SetAside {
 public:
  explicit SetAside(Env& env) : env_(env) {}

  // At a start, with the names in the folder.
  void Recover(std::span<const std::string> names);

  const Records& copies() const { return copies_; }
  bool IsRejected(const CopyRecord& record) const;

  void Add(const RecordHandle& record) { copies_[record->key] = record; }
  void Reject(const RecordHandle& record);

  // The copy has been loaded, replaced or dropped. Returns whether it was set aside.
  bool Remove(const CopyKey& key);

  // Durably sets aside the list of copies, or notes its absence. `number` is above every segment's.
  Status AddList(uint64_t number, bool unread);

  // The lists that can be read again, by their numbers.
  std::map<uint64_t, CopyList> ReadLists();
  void RemoveList(uint64_t number);
  const std::set<uint64_t>& lists() const { return lists_; }

  // Whether one of them was last found unreadable rather than damaged, or has not been tried.
  bool has_unread_list() const { return !unread_lists_.empty(); }

  // Segments up to this number may belong to a lost list.
  uint64_t last_unlisted_segment() const { return lists_.empty() ? 0 : *lists_.rbegin(); }

 private:
  void WriteRejected();

  Env& env_;
  Records copies_;
  std::map<CopyKey, std::vector<CopyTable>> rejected_;
  std::set<uint64_t> lists_;
  std::set<uint64_t> unread_lists_;
};

}  // namespace sheaf
