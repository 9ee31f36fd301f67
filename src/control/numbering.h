// Keeps a number from naming two versions when the cluster may have gone back in time, as at any cold start
// or accepted loss. The disks cannot say which numbers the lost history gave, so the clock does
// (journal/cold-starts.md).
#pragma once

#include "control/outsiders.h"
#include "control/term.h"

namespace sheaf {

// So many numbers, or epochs, that two histories which each skip some are unlikely ever to meet.
uint64_t DrawSkip(Term& term);

// A number above `next` that no other history has reached: the live nodes' median clock, in Unix
// milliseconds. If that is unknown, absurd or not ahead, a drawn one.
uint64_t FreshNumber(Term& term, uint64_t next);

// Moves the catalog's next number to a fresh one, and records those in between as skipped. Drafts go on.
void SkipToFreshNumber(Term& term, Catalog& catalog);

// The same after a restore, which may have taken the nodes' clocks back with their disks.
void SkipPastRestoredClocks(Term& term, Catalog& catalog);

// Machines that resume from snapshots of their memory make no cold start, but their clocks leap once they are
// set. So it skips too when those of most witnesses have.
void SkipAfterClocksLeap(Term& term);

// A reader or a node that names a skipped number shows that versions were lost. Deltas to tables that have
// not changed since then need their base. Nobody can check such a claim, so it has no other effect, but for
// one: a local cluster keeps its first number, 1, through a cold start only if no reader has had a version.
void GuardDeltasAfterLostVersions(Term& term, const Outsiders& outsiders);

}  // namespace sheaf
