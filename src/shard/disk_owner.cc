#include "shard/disk_owner.h"

#include <utility>

#include "shard/disk_traces.h"

namespace sheaf {

void DiskOwner::Search() {
  if (owner_ || std::exchange(searching_, true)) return;
  context_.host.Compute(
      Lane::kCatalog, [&env = env_] { return DiskTraces::Read(env); },
      [this](const DiskTraces& traces) {
        searching_ = false;
        owner_ = traces.owner;
      });
}

bool DiskOwner::IsOurs() const {
  const ClusterId ours{context_.options.cluster_name, catalogs_.known().stamp.cluster};
  const bool can_tell = owner_ && (!ours.founding.empty() || (!ours.name.empty() && !owner_->name.empty()));
  return can_tell && !owner_->Contradicts(ours);
}

}  // namespace sheaf
