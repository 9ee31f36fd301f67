// How a local etcd member starts, whatever has happened to its disk and the others'.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cluster/local_cluster.h"
#include "etcd/etcd_client.h"

namespace sheaf {

// How to reach these members of the cluster's etcd, as a controller would.
EtcdOptions EtcdOptionsFor(const LocalCluster& cluster, const std::vector<LocalProcess>& members);

// False from the loss of a member's disk until it has been let in again.
bool HasEtcdData(const LocalCluster& cluster, const LocalProcess& member);

enum class EtcdDisk : uint8_t {
  kHasData,
  kInvited,  // Empty, and named in a new cluster that it has not joined yet.
  kErased,
};

enum class EtcdStart : uint8_t {
  kResume,       // Carry on from the disk.
  kResumeAlone,  // Every other member is erased, so no quorum can return: drop them, and let them rejoin.
  kFound,        // No member has data: invite all three to a new cluster, and start as kInvited.
  kAccept,       // Start as a first member of the new cluster.
  kRejoin,       // Wait for a quorum of the others, and have them replace this member.
};

EtcdStart ChooseEtcdStart(const std::vector<EtcdDisk>& disks, size_t member);

// The same, from what is in the cluster's folder now.
EtcdStart ChooseEtcdStart(const LocalCluster& cluster, const LocalProcess& member);

// Does what must come before the member starts, waiting for a quorum as long as it takes, and returns its
// command line. For the launcher's child, which already holds the member's lock.
Result<std::vector<std::string>> PrepareEtcdMember(const LocalCluster& cluster, const LocalProcess& member);

}  // namespace sheaf
