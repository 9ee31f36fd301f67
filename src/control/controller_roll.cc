#include "control/controller_roll.h"

#include <utility>

#include "model/identity.h"

namespace sheaf {
namespace {

const char kPrefix[] = "/sheaf/controllers/";
constexpr std::chrono::seconds kNoteLease{10};

}  // namespace

Result<std::vector<ControllerNote>> ControllerRoll::Exchange(const ControllerNote& own) {
  SHEAF_ASSIGN(const bool renewed, lease_ == kNoLease ? Result<bool>(false) : kv_.RenewLease(lease_));
  if (!renewed) {
    SHEAF_ASSIGN(lease_, kv_.GrantLease(kNoteLease));
  }
  SHEAF_ASSIGN(const KvRange listed, kv_.List(kPrefix));
  const std::string key = kPrefix + own.name;
  std::vector<ControllerNote> notes = {own};
  bool is_listed = false;
  for (const KvEntry& entry : listed.entries) {
    Result<ControllerNote> note = Decode<ControllerNote>(AsBytes(entry.value));
    if (!note.ok() || entry.lease == kNoLease) continue;
    if (ClusterId{note->cluster_name, {}}.Contradicts({own.cluster_name, {}})) continue;
    if (entry.key == key) {
      is_listed = entry.lease == lease_ && *note == own;
    } else {
      notes.push_back(*std::move(note));
    }
  }
  if (!is_listed) SHEAF_TRY(kv_.Commit({.puts = {{key, std::string(AsText(Encode(own))), lease_}}}).error);
  return notes;
}

}  // namespace sheaf
