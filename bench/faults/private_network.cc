#include "bench/faults/private_network.h"

#include <fcntl.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <string>

#include "base/file.h"
#include "base/status.h"
#include "base/subprocess.h"

namespace sheaf {
namespace {

// Names the namespace to descendants, so that they can tell it from the machine's own.
constexpr const char* kMarkerVariable = "SHEAF_PRIVATE_NETWORK";

std::string CurrentNamespace() {
  std::error_code ignored;
  return std::filesystem::read_symlink("/proc/thread-self/ns/net", ignored);
}

Status RaiseLoopback() {
  const Fd fd(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  std::string_view("lo").copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_UP | IFF_LOOPBACK;
  if (ioctl(fd.get(), SIOCSIFFLAGS, &request) != 0) return ErrnoError("raise the loopback interface");
  return {};
}

}  // namespace

Status EnterPrivateNetwork() {
  if (unshare(CLONE_NEWNET) != 0) return ErrnoError("create a network namespace (this needs root)");
  setenv(kMarkerVariable, CurrentNamespace().c_str(), 1);
  SHEAF_TRY(RaiseLoopback());
  return SetNetworkParameter("ipv4/tcp_congestion_control", "reno");
}

bool InPrivateNetwork() {
  const char* marked = std::getenv(kMarkerVariable);
  return marked != nullptr && *marked != '\0' && CurrentNamespace() == marked;
}

Status SetLoopback(uint32_t mtu, bool offloads) {
  constexpr uint32_t kLeastMtu = 576, kMostMtu = 65'536, kMostSegments = 65'535;
  if (mtu < kLeastMtu || mtu > kMostMtu)
    return Error(Code::kInvalidArgument, "an MTU is from ", kLeastMtu, " to ", kMostMtu, " bytes");
  if (!InPrivateNetwork())
    return Error(Code::kPermissionDenied, "an MTU needs a network namespace of its own");
  return RunProgram(
             {"ip", "link", "set", "lo", "mtu", Cat(mtu), "gso_max_segs", Cat(offloads ? kMostSegments : 1)})
      .status();
}

Status SetNetworkParameter(const std::string& name, const std::string& value) {
  const std::string path = "/proc/sys/net/" + name;
  const Fd fd(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (!fd.valid() || write(fd.get(), value.data(), value.size()) < 0) return ErrnoError("set " + path);
  return {};
}

}  // namespace sheaf
