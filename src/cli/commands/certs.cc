// sheaf certs
#include <iostream>

#include "base/random.h"
#include "base/status.h"
#include "cli/commands/commands.h"
#include "cli/json.h"
#include "pki/certificates.h"
#include "pki/revoke.h"

namespace sheaf {
namespace {

constexpr uint32_t kDefaultDays = CertificateRequest::kDefaultDays;

struct CertsFlags {
  std::string dir;
  std::vector<std::string> hosts;
  std::string cluster;
  std::string name;
  std::vector<std::string> rights;
  std::vector<std::string> models;
  std::optional<uint32_t> days;
  std::vector<std::string> revoke;
  bool json = false;
};

Result<CertificateFiles> MakeCertificates(const CertsFlags& flags) {
  if (!flags.name.empty()) {
    if (flags.rights.empty()) return Error(Code::kInvalidArgument, "--name needs at least one --right");
    return IssueCertificate(
        flags.dir, {flags.name, flags.rights, flags.hosts, flags.days.value_or(kDefaultDays), flags.cluster,
                    /*for_server=*/false, flags.models});
  }
  if (!flags.rights.empty() || !flags.models.empty() || flags.days)
    return Error(Code::kInvalidArgument, "--right, --model and --days need --name");
  // An older set with no name keeps none, since its servers' files give one.
  const bool draws_name = flags.cluster.empty() && IsNewSet(flags.dir);
  const std::string cluster = draws_name ? "sheaf-" + Uid::New().ToString().substr(0, 12) : flags.cluster;
  SHEAF_TRY(MakeClusterCertificates(flags.dir, flags.hosts, cluster));
  return CertificateFilesOf(flags.dir, "admin");
}

Status Revoke(const CertsFlags& flags) {
  if (!flags.name.empty() || !flags.hosts.empty() || !flags.cluster.empty() || !flags.rights.empty() ||
      !flags.models.empty() || flags.days)
    return Error(Code::kInvalidArgument,
                 "--revoke makes no certificate, so it goes only with --dir and --json");
  SHEAF_TRY(RevokeCertificates(flags.dir, flags.revoke));
  const std::string ca = CertificateFilesOf(flags.dir, "").ca;
  if (flags.json) {
    PrintJson(Json::Object({{"ca", ca}}));
  } else {
    std::cout << "Revoked in " << ca << ". It takes effect on each server and client that gets this file.\n";
  }
  return {};
}

Status RunCerts(const CertsFlags& flags) {
  if (!flags.revoke.empty()) return Revoke(flags);
  SHEAF_ASSIGN(const CertificateFiles files, MakeCertificates(flags));
  if (flags.json) {
    PrintJson(Json::Object({{"ca", files.ca}, {"cert", files.cert}, {"key", files.key}}));
  } else if (flags.name.empty()) {
    std::cout << "Certificates are in '" << flags.dir << "'. Keep ca.key and etcd/ca.key off the servers.\n";
  } else {
    std::cout << "Wrote " << files.cert << " and " << files.key << "\n";
  }
  return {};
}

}  // namespace

void AddCertsCommand(Command& parent) {
  Command& command =
      parent.Add("certs", "Make a cluster's certificates, or with --name one more, or revoke some");
  auto& flags = command.MakeFlags<CertsFlags>();
  command.Required("--dir", &flags.dir, "The folder of the certificates; files already there are kept")
      .Option("--host", &flags.hosts, "A name or IP address of an etcd member or a gRPC router; repeatable")
      .Option("--cluster-name", &flags.cluster,
              "The cluster that they are valid for (default: the folder's, or for a new set a random name)")
      .Option("--name", &flags.name, "Sign one more certificate, as NAME.pem and NAME.key")
      .Option("--right", &flags.rights,
              "With --name: read, publish, admin, node, router or controller; repeatable")
      .Option("--model", &flags.models,
              "With --name: a model that the rights cover, or a prefix and '*'; repeatable")
      .Option("--days", &flags.days, Cat("With --name: how long it is valid (default ", kDefaultDays, ")"))
      .Option("--revoke", &flags.revoke,
              "List the certificate in this file as revoked, in ca.pem; repeatable")
      .Option("--json", &flags.json, "Print JSON")
      .OnRun([&flags] { return RunCerts(flags); });
}

}  // namespace sheaf
