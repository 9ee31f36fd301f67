// Keeps the catalog's nodes, seats and holders in step with the fleet. Every move is the same two steps: a
// node takes a seat and so becomes a holder, and former holders are released once the shard's replicas have
// their copies.
#pragma once

#include "control/term.h"
#include "protocol/admin_messages.h"

namespace sheaf {

// Registers new nodes, routers and addresses, fills and frees seats, and replaces replicas that stay silent.
void MaintainMembers(Term& term);

// Makes every replica a holder of its shard's versions and candidates, and releases the other holders when
// safe.
void MaintainHolders(Term& term);

// All that a leader without proof may do to a catalog: it brings addresses up to date, and adds holders,
// among them a spare for each replica that stays silent.
void AddRepairs(Term& term, Catalog& catalog);

void RegisterNodes(const Term& term, Catalog& catalog);
// For a cluster that is not founded yet.
void DealAllSeats(const Term& term, Catalog& catalog);

Status ApplyNodeChange(Term& term, const ChangeNode& request);

}  // namespace sheaf
