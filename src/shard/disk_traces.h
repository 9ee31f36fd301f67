// What a data folder says of its owner, apart from its catalog.
#pragma once

#include <optional>
#include <vector>

#include "protocol/catalog.h"
#include "store/env.h"

namespace sheaf {

struct DiskTraces {
  // A record that is missing, damaged or unreadable leaves none.
  static DiskTraces Read(Env& env);

  // Whether they say nothing of the owner only because a record could not be read.
  bool AreHidden() const { return !unread.ok() && !is_bound && versions.empty(); }
  // Whether the disk has the data of a cluster other than this catalog's.
  bool RuleOut(const Catalog& catalog) const;

  std::optional<ClusterId> owner;  // by the folder's mark, or else by the witness record
  bool is_bound = false;           // otherwise the witnessed founding may never have come into force
  Status unread;                   // of a record that may yet be read
  std::vector<Uid> versions;       // of the copies; all that an earlier release may have left to go by
  bool has_unknown_rows = false;   // it has segments, and every record of whose they are is damaged
};

// For a folder with no cluster's catalog: whether it surely has no rows, and no record of any version. Then
// its mark protects nothing. A node that is killed as it stores its first catalog leaves such a folder.
bool HasNothingToLose(Env& env);

}  // namespace sheaf
