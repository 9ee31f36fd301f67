#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "sheaf/status.h"

namespace sheaf {

// The three PEM files that one party needs for mutual TLS.
struct CertificateFiles {
  std::string ca;
  std::string cert;
  std::string key;
};

// Makes `dir` hold a cluster's certificates. Whatever is already there is kept, so it is safe to run again.
//
//   ca.{pem,key}                the cluster's authority
//   grpc-ca.crt                 follows ca.pem, but has no revocation lists
//   node.{pem,key}              shard nodes: right node
//   controller.{pem,key}        right controller
//   router.{pem,key}            right router; valid for loopback and `hosts`
//   reader.{pem,key}            right read
//   publisher.{pem,key}         rights read, publish
//   admin.{pem,key}             rights read, publish, admin
//   etcd/ca.{pem,key}           a second authority, the only one that etcd trusts
//   etcd/member.{pem,key}       etcd members; valid for loopback and `hosts`
//   etcd/controller.{pem,key}   controllers, as etcd's clients
//   cluster-name                the cluster that the set names, if any
//
// Each of the first six names `cluster`, or by default the cluster that the folder's set has named so far.
// Keys are ECDSA P-256, in files of mode 0600.
Status MakeClusterCertificates(const std::filesystem::path& dir, const std::vector<std::string>& hosts = {},
                               const std::string& cluster = "");

// Whether MakeClusterCertificates has yet to make a set in `dir`, which may hold an authority of the user's.
bool IsNewSet(const std::filesystem::path& dir);

// Whether a certificate's subject can hold it. It may be empty.
Status CheckClusterName(std::string_view name);

// The files of `name` under the authority in `dir`: (dir, "reader") or (dir / "etcd", "controller").
CertificateFiles CertificateFilesOf(const std::filesystem::path& dir, std::string_view name);

struct CertificateRequest {
  static constexpr uint32_t kDefaultDays = 3650;

  std::string name;                 // The common name, and the stem of the two files.
  std::vector<std::string> rights;  // One OU field each, such as "read".
  std::vector<std::string> hosts;   // DNS names and IP addresses, for peers that check them.
  uint32_t days = kDefaultDays;
  std::string cluster;  // One more OU field, "cluster:NAME". By default that of the folder's set, if any.
  // Only a server's certificate has hosts, or passes as a server's with any TLS library. The rights node and
  // controller make one too, but it is not valid for loopback unless it has other hosts.
  bool for_server = false;          // The right router implies it.
  std::vector<std::string> models;  // Names, or prefixes with a '*'. One OU field each: "model:PATTERN".
};

// Signs one more certificate with the authority in `dir`. Refuses to replace an existing one.
Result<CertificateFiles> IssueCertificate(const std::filesystem::path& dir,
                                          const CertificateRequest& request);

}  // namespace sheaf
