// Which versions stay, and when the others are retired.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "control/term.h"
#include "protocol/admin_messages.h"

namespace sheaf {

// kNotFound if it is retired or does not exist.
Result<VersionRecord*> FindRetained(Catalog& catalog, uint64_t number);

// The numbers of the newest version of each model's last few contents, of held and pinned versions, of those
// that drafts build on, and of those that are kept by their age or for a reader. It keeps the catalog's
// `keep_versions` contents, or the leader's `configured` count if that is higher.
std::set<uint64_t> KeptVersions(const Catalog& catalog, uint32_t configured);

// For a full catalog: retires the model's oldest version in its grace period, or else its oldest that is not
// current, held, pinned or needed by a draft. Returns its number, if there is one.
std::optional<uint64_t> RetireLeastNeeded(Catalog& catalog, const std::string& model);

// For a full catalog too: retires the model's oldest version that only its age keeps.
std::optional<uint64_t> RetireOldestKeptByAge(Catalog& catalog, const std::string& model);

bool MayAwaitRoom(const Catalog& catalog, const DraftRecord& draft);
// The versions that may go to make room for the draft, in the order in which they should: those that are
// waiting to retire, or are kept only by their age or for a reader, and with `retire_early` those that its
// commit would displace. Empty if it would not fit even without them all.
std::vector<uint64_t> ListVersionsInTheWay(const Term& term, const DraftRecord& draft);
// Retires the first of them, and more while the draft surely does not fit, but none that is about to retire
// anyway. Returns whether there are any.
bool MakeRoomFor(Term& term, const DraftRecord& draft);

// For when the model's current version is about to be replaced.
void KeepCurrentIfDue(Catalog& catalog, const std::string& model, int64_t unix_s);

KeepVersions DescribeKeeping(const Term& term, const std::string& model);
// An administrator's request, which is the only way to lower the count.
Status ChangeKeepVersions(Term& term, const KeepVersions& request);

class Retention {
 public:
  // Retires the versions that have not been kept for the grace period, which counts from the save
  // that displaced them. One stays longer while no later version of its model has a live copy of every shard.
  void Tick(Term& term);

 private:
  void RelieveFullNodes(Term& term);

  std::map<uint64_t, Time> unkept_since_;
  Time next_relief_;
};

}  // namespace sheaf
