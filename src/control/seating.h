// Which node should have a seat, judged by what the fleet reports now. deal.h has the rules on machines and
// zones.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "control/placement.h"
#include "control/term.h"

namespace sheaf {

// The one test for any new duty: a seat, a parked or hosted copy, or a vote. The node is up, has a sound
// disk, answers at its address, is neither draining nor reserved, and has not just failed at another. Whether
// it has the room depends on the duty.
bool MayTakeDuty(const Term& term, const std::string& name);
// Whether it may, has failed at no duty since it started, and is not hidden from the routers.
bool IsFirstChoice(const Term& term, const std::string& name);

// The limit of a live node.
uint64_t MemoryOf(const Term& term, const std::string& name);
// The same, or what its disk could hold if that is less. That is rounded down, so that it seldom changes.
uint64_t RoomOf(const Term& term, const std::string& name);
// The least with which a node can hold the shard, and rebuild it if its replicas can.
uint64_t MemoryAsGoodAsReplicas(const Term& term, uint32_t shard);
// What the shard takes while it is rebuilt beside its retained versions.
uint64_t MemoryToRebuild(const Term& term, uint32_t shard);

// Whether the node is sound, and has the memory for the shard's retained versions.
bool IsFitFor(const Term& term, const Catalog& catalog, const std::string& name, uint32_t shard);

// Every choice of a node for a seat ranks sound spares alike: first those with the memory to rebuild the
// shard, then to hold it twice, then once.

// The best fit spare other than `except`, with room beside what it parks. Of those that spread the shard
// equally, one about as large as the replicas comes first, and then one that already holds it.
std::optional<std::string> ChooseSuccessor(const Term& term, Seat seat, const std::string& except = "");

// Fills vacant seats with live spares, the sound ones first. Shards that hold nothing yet are then dealt
// afresh.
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

// Empty if the replica may stay: it has not stayed silent, sick or stalled, and is not too small.
std::string_view WhyUnfit(const Term& term, const std::string& name, uint32_t shard);

// Gives the seats of unfit replicas to spares.
void ReplaceUnfit(Term& term);

}  // namespace sheaf
