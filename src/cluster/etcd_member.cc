#include "cluster/etcd_member.h"

#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/clock.h"
#include "base/file.h"
#include "base/log.h"
#include "base/random.h"
#include "base/status.h"
#include "cluster/process_lock.h"
#include "pki/certificates.h"

namespace sheaf {
namespace {

using Arguments = std::vector<std::string>;

constexpr Duration kRejoinPause = 200ms;
constexpr Duration kCatchUpTime = 5s;

// Holds the new cluster's token. Each cluster has its own, so that it refuses a disk from an earlier one.
std::string InvitationPath(const LocalCluster& cluster, const LocalProcess& member) {
  return cluster.RunDir() / (member.name + ".invitation");
}

std::string Url(const LocalCluster& cluster, uint16_t port) {
  return Cat(cluster.options().insecure ? "http://" : "https://", LoopbackAddress(port));
}

Arguments CommandLine(const LocalCluster& cluster, const LocalProcess& member, const Arguments& extra) {
  Arguments arguments = {"etcd",
                         "--name=" + member.name,
                         Cat("--data-dir=", cluster.DataDir(member.name)),
                         "--listen-client-urls=" + Url(cluster, member.port),
                         "--advertise-client-urls=" + Url(cluster, member.port),
                         "--listen-peer-urls=" + Url(cluster, member.extra_port),
                         "--initial-advertise-peer-urls=" + Url(cluster, member.extra_port),
                         "--pre-vote=true",
                         "--snapshot-count=1000",  // It keeps this many writes in memory, and 5,000 more.
                         "--max-wals=2",           // of 64 MB each
                         "--strict-reconfig-check=false",  // It refuses for 5 s after any member starts.
                         "--enable-grpc-gateway=false",
                         "--logger=zap"};
  if (!cluster.options().insecure) {
    const CertificateFiles files = CertificateFilesOf(cluster.CertsDir() / "etcd", "member");
    for (const std::string_view side : {"--", "--peer-"}) {
      arguments.insert(arguments.end(),
                       {Cat(side, "client-cert-auth=true"), Cat(side, "trusted-ca-file=", files.ca),
                        Cat(side, "cert-file=", files.cert), Cat(side, "key-file=", files.key)});
    }
  }
  arguments.insert(arguments.end(), extra.begin(), extra.end());
  return arguments;
}

std::string InitialCluster(const LocalCluster& cluster, const std::vector<LocalProcess>& members) {
  std::string list;
  for (const LocalProcess& member : members) {
    list += Cat(list.empty() ? "" : ",", member.name, "=", Url(cluster, member.extra_port));
  }
  return "--initial-cluster=" + list;
}

Status InviteAll(const LocalCluster& cluster) {
  const std::string token = Uid::New().ToString();
  for (const LocalProcess& member : cluster.WithRole(ProcessRole::kEtcd)) {
    SHEAF_TRY(WriteFile(InvitationPath(cluster, member), token));
  }
  return {};
}

Result<Arguments> Accept(const LocalCluster& cluster, const LocalProcess& member) {
  SHEAF_ASSIGN(const std::string token, ReadFile(InvitationPath(cluster, member)));
  // A member that is erased later has voted, and must not come back under the same identity.
  unlink(InvitationPath(cluster, member).c_str());
  return Arguments{"--initial-cluster-state=new", "--initial-cluster-token=" + token,
                   InitialCluster(cluster, cluster.WithRole(ProcessRole::kEtcd))};
}

// A joining member checks its list against whichever member it asks first, and exits if that one is behind.
// One that does not answer is not waited for, since it may need the new member for a quorum.
void LetCatchUp(const LocalCluster& cluster, const LocalProcess& member,
                const std::vector<EtcdMember>& listed) {
  for (const Time give_up = Now() + kCatchUpTime; Now() < give_up;
       std::this_thread::sleep_for(kRejoinPause)) {
    const Result<std::vector<EtcdMember>> known = ListEtcdMembers(EtcdOptionsFor(cluster, {member}));
    if (!known.ok() || std::ranges::is_permutation(*known, listed, {}, &EtcdMember::id, &EtcdMember::id))
      return;
  }
}

Result<Arguments> Rejoin(const LocalCluster& cluster, const LocalProcess& member) {
  std::vector<LocalProcess> members = cluster.WithRole(ProcessRole::kEtcd);
  std::vector<LocalProcess> others = members;
  std::erase_if(others, [&](const LocalProcess& other) { return other.name == member.name; });
  const std::string turns = cluster.RunDir() / "rejoining";
  SHEAF_TRY(MakeFolders(turns));
  SHEAF_ASSIGN(const Fd turn, LockFolder(turns));
  SHEAF_ASSIGN(const std::vector<EtcdMember> listed,
               ReplaceEtcdMember(EtcdOptionsFor(cluster, others), Url(cluster, member.extra_port)));
  std::erase_if(members, [&](const LocalProcess& other) {
    return std::ranges::find(listed, Url(cluster, other.extra_port), &EtcdMember::peer_url) == listed.end();
  });
  for (const LocalProcess& other : members) {
    if (other.name != member.name) LetCatchUp(cluster, other, listed);
  }
  return Arguments{"--initial-cluster-state=existing", InitialCluster(cluster, members)};
}

// The arguments that say how the member starts, or nullopt if it must rejoin.
Result<std::optional<Arguments>> StartWithoutPeers(const LocalCluster& cluster, const LocalProcess& member) {
  SHEAF_ASSIGN(const Fd lock, LockFolder(cluster.RunDir()));
  switch (ChooseEtcdStart(cluster, member)) {
    case EtcdStart::kResume:
      return std::optional(Arguments{});
    case EtcdStart::kResumeAlone:
      // This cuts the log short, though the store may have applied the rest. With a snapshot at once, those
      // that rejoin get the store and not the log.
      return std::optional(Arguments{"--force-new-cluster", "--snapshot-count=8"});
    case EtcdStart::kRejoin:
      return std::optional<Arguments>();
    case EtcdStart::kFound:
      SHEAF_TRY(InviteAll(cluster));
      break;
    case EtcdStart::kAccept:
      break;
  }
  SHEAF_ASSIGN(Arguments arguments, Accept(cluster, member));
  return std::optional(std::move(arguments));
}

}  // namespace

EtcdOptions EtcdOptionsFor(const LocalCluster& cluster, const std::vector<LocalProcess>& members) {
  const CertificateFiles files = CertificateFilesOf(cluster.CertsDir() / "etcd", "controller");
  EtcdOptions options{{}, cluster.options().insecure, files.ca, files.cert, files.key};
  for (const LocalProcess& member : members) options.endpoints.push_back(member.address());
  return options;
}

bool HasEtcdData(const LocalCluster& cluster, const LocalProcess& member) {
  return PathExists(cluster.DataDir(member.name) / "member/wal");
}

EtcdStart ChooseEtcdStart(const std::vector<EtcdDisk>& disks, size_t member) {
  if (disks[member] == EtcdDisk::kInvited) return EtcdStart::kAccept;
  if (disks[member] == EtcdDisk::kErased) {
    return std::ranges::count(disks, EtcdDisk::kHasData) == 0 ? EtcdStart::kFound : EtcdStart::kRejoin;
  }
  const bool alone = std::ranges::count(disks, EtcdDisk::kErased) == std::ssize(disks) - 1;
  return alone ? EtcdStart::kResumeAlone : EtcdStart::kResume;
}

EtcdStart ChooseEtcdStart(const LocalCluster& cluster, const LocalProcess& member) {
  std::vector<EtcdDisk> disks;
  for (const LocalProcess& each : cluster.WithRole(ProcessRole::kEtcd)) {
    disks.push_back(HasEtcdData(cluster, each)                  ? EtcdDisk::kHasData
                    : PathExists(InvitationPath(cluster, each)) ? EtcdDisk::kInvited
                                                                : EtcdDisk::kErased);
  }
  return ChooseEtcdStart(disks, member.replica.value_or(0));
}

Result<Arguments> PrepareEtcdMember(const LocalCluster& cluster, const LocalProcess& member) {
  for (bool first = true;; first = false) {
    SHEAF_ASSIGN(const std::optional<Arguments> start, StartWithoutPeers(cluster, member));
    if (start) return CommandLine(cluster, member, *start);
    const Result<Arguments> rejoin = Rejoin(cluster, member);
    if (rejoin.ok()) return CommandLine(cluster, member, *rejoin);
    if (first)
      LogWarning("this member has no data, and waits for the others to let it in: ", rejoin.status());
    std::this_thread::sleep_for(kRejoinPause);
  }
}

}  // namespace sheaf
