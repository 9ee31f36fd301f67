// A restore makes a new cluster, so that nothing which was left out of it can pass for a part of it
// (journal/a-restore-makes-a-new-cluster.md).
//
//   sheaf init --restore   draws a founding. The blank catalog in etcd gives way to no other.
//   sheaf restore          writes that founding into each restored folder (shard/restored_folder.h).
//   the nodes start        The leader gets proof as after any loss of etcd, and its first save ends the
//   restore.
#pragma once

#include "control/term.h"

namespace sheaf {

// For the blank term.catalog. A repeat keeps the founding.
void AwaitRestore(Term& term);

// For the first save of a catalog that is just_restored, and was `found` so. The lost history may have ended
// its drafts, given its next numbers and changed any table.
void FinishRestore(Term& term, const Catalog& found, Catalog& catalog);

}  // namespace sheaf
