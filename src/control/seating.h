// Which node should have a seat, judged by what the fleet reports now. placement.h has the rules on machines
// and zones.
#pragma once

#include <optional>
#include <string>

#include "control/term.h"

namespace sheaf {

// Whether the node is up, has a sound disk, and has the memory for the shard's retained versions.
bool IsFitFor(const Term& term, const Catalog& catalog, const std::string& name, uint32_t shard);

// Every choice of a node for a seat ranks sound spares alike: first those with the memory to rebuild the
// shard, then to hold it twice, then once.

// The best fit spare other than `except`. About as much memory as the replicas have is one more rank. Within
// a rank, those that already hold the shard come first.
std::optional<std::string> ChooseSuccessor(const Term& term, Seat seat, const std::string& except = "");

// Fills vacant seats with live spares, the sound ones first.
void FillSeats(const Term& term, Catalog& catalog);

// The same for a plan that has more shards, sized for the draft's largest new shard and for the other models,
// which may follow it. Returns how many stay vacant.
uint32_t FillNewSeats(const Term& term, const DraftRecord& draft, Catalog& catalog);

void Reseat(Term& term, Seat seat, const std::string& spare, std::string_view why);

// Whether all of the shard's seats have moved so lately that a reader may know of none of its replicas.
bool HasJustMoved(const Term& term, uint32_t shard);

// Whether the node knows that it has taken over a seat, but a restart would make it forget. Of an older
// release's node, only the leader that moved the seat can tell.
bool IsStoringSeat(const Term& term, const std::string& name);

// Moves the seats of replicas that stay silent, stay sick or are too small. If the shard is `settled`, it
// also moves one that shares a machine or a zone.
void ImproveSeats(Term& term, uint32_t shard, bool settled);

}  // namespace sheaf
