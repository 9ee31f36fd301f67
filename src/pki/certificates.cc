#include "pki/certificates.h"

#include <openssl/bn.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <cctype>

#include "base/file.h"
#include "base/random.h"
#include "base/status.h"
#include "model/model_name.h"
#include "pki/pem_files.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;

constexpr std::array<std::string_view, 6> kRights = {"read", "publish", "admin",
                                                     "node", "router",  "controller"};
constexpr std::string_view kClusterField = "cluster:";
// Outlasts the certificates, which are deleted to be renewed.
constexpr std::string_view kClusterNameFile = "cluster-name";
constexpr uint32_t kAuthorityDays = 20 * 365;
constexpr int kSerialBits = 127;
constexpr size_t kMaxNameBytes = 64;  // X.509's limit on a common name.
// A certificate starts a day early, so that a machine whose clock is behind accepts it.
constexpr int kBackdateDays = 1;

bool IsPlainText(std::string_view text, std::string_view punctuation) {
  return !text.empty() && std::ranges::all_of(text, [punctuation](unsigned char c) {
    return std::isalnum(c) != 0 || punctuation.find(static_cast<char>(c)) != std::string_view::npos;
  });
}

bool Names(const CertificateRequest& request, std::string_view right) {
  return std::ranges::find(request.rights, right) != request.rights.end();
}

bool IsForServer(const CertificateRequest& request) {
  return request.for_server || Names(request, "node") || Names(request, "router") ||
         Names(request, "controller");
}

// Sheaf's own clients check no host, and a gRPC caller would take any server that has one for a router.
bool IsDialledByHost(const CertificateRequest& request) {
  return request.for_server || Names(request, "router") || !request.hosts.empty();
}

Status Validate(const CertificateRequest& request) {
  if (!IsPlainText(request.name, "-_.") || request.name.size() > kMaxNameBytes) {
    return Error(Code::kInvalidArgument, "the name '", request.name, "' must be 1 to ", kMaxNameBytes,
                 " letters, digits, '-', '_' or '.'");
  }
  SHEAF_TRY(CheckClusterName(request.cluster).Within("the cluster's name"));
  for (const std::string& pattern : request.models) SHEAF_TRY(ValidateModelPattern(pattern));
  if (!request.models.empty() && IsForServer(request))
    return Error(Code::kInvalidArgument, "a server's certificate covers all models, so it can name none");
  for (const std::string& right : request.rights) {
    if (std::ranges::find(kRights, right) == kRights.end()) {
      return Error(Code::kInvalidArgument, "'", right,
                   "' is not a right: use read, publish, admin, node, router or controller");
    }
  }
  if (IsForServer(request) && (Names(request, "publish") || Names(request, "admin"))) {
    return Error(Code::kInvalidArgument, "a server's certificate cannot have the publish or admin right");
  }
  if (!IsForServer(request) && !request.hosts.empty()) {
    return Error(Code::kInvalidArgument, "only a server's certificate can name hosts");
  }
  for (const std::string& host : request.hosts) {
    const Owned<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> address(a2i_IPADDRESS(host.c_str()));
    if (!address && !IsPlainText(host, "-_.*")) {
      return Error(Code::kInvalidArgument, "'", host, "' is neither a host name nor an IP address");
    }
  }
  if (request.days < 1 || request.days > kAuthorityDays) {
    return Error(Code::kInvalidArgument, "a certificate lasts from 1 to ", kAuthorityDays, " days");
  }
  return {};
}

std::string AlternativeNames(const std::vector<std::string>& hosts) {
  std::string names = "DNS:localhost,IP:127.0.0.1,IP:::1";
  for (const std::string& host : hosts) {
    const Owned<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> address(a2i_IPADDRESS(host.c_str()));
    names += Cat(address ? ",IP:" : ",DNS:", host);
  }
  return names;
}

bool AddNameField(X509* certificate, int field, const std::string& value) {
  return X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), field, MBSTRING_UTF8,
                                    reinterpret_cast<const unsigned char*>(value.c_str()), -1, -1, 0) == 1;
}

bool AddExtensions(X509* certificate, X509* issuer, const CertificateRequest& request) {
  X509V3_CTX context;
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const auto add = [&](int kind, const std::string& value) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()));
    return extension && X509_add_ext(certificate, extension.get(), -1) == 1;
  };
  if (!add(NID_subject_key_identifier, "hash")) return false;
  if (issuer == certificate) {
    return add(NID_basic_constraints, "critical,CA:TRUE,pathlen:0") &&
           add(NID_key_usage, "critical,keyCertSign,cRLSign");
  }
  return add(NID_authority_key_identifier, "keyid") && add(NID_basic_constraints, "critical,CA:FALSE") &&
         add(NID_key_usage, "critical,digitalSignature") &&
         add(NID_ext_key_usage, IsForServer(request) ? "serverAuth,clientAuth" : "clientAuth") &&
         (!IsDialledByHost(request) || add(NID_subject_alt_name, AlternativeNames(request.hosts)));
}

// A new key and its certificate, signed by `authority`, or by itself as a new authority if that is null.
Result<Identity> MakeIdentity(const CertificateRequest& request, const Identity* authority) {
  Identity made{Certificate(X509_new()), Owned<EVP_PKEY, EVP_PKEY_free>(EVP_EC_gen("P-256"))};
  const Owned<BIGNUM, BN_free> serial(BN_new());
  SHEAF_TRY(Checked(made.certificate && made.key && serial, "make a key"));
  const Identity& issuer = authority != nullptr ? *authority : made;
  X509* certificate = made.certificate.get();

  const bool signed_ok =
      X509_set_version(certificate, X509_VERSION_3) == 1 &&
      BN_rand(serial.get(), kSerialBits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1 &&
      BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate)) != nullptr &&
      X509_time_adj_ex(X509_getm_notBefore(certificate), -kBackdateDays, 0, nullptr) != nullptr &&
      X509_time_adj_ex(X509_getm_notAfter(certificate), static_cast<int>(request.days), 0, nullptr) !=
          nullptr &&
      std::ranges::all_of(request.rights,
                          [certificate](const std::string& right) {
                            return AddNameField(certificate, NID_organizationalUnitName, right);
                          }) &&
      std::ranges::all_of(request.models,
                          [certificate](const std::string& pattern) {
                            return AddNameField(certificate, NID_organizationalUnitName, "model:" + pattern);
                          }) &&
      (request.cluster.empty() ||
       AddNameField(certificate, NID_organizationalUnitName, Cat(kClusterField, request.cluster))) &&
      AddNameField(certificate, NID_commonName, request.name) &&
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get())) == 1 &&
      X509_set_pubkey(certificate, made.key.get()) == 1 &&
      AddExtensions(certificate, issuer.certificate.get(), request) &&
      X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0;
  SHEAF_TRY(Checked(signed_ok, Cat("sign the certificate of ", request.name)));
  return made;
}

Status SaveKey(const Identity& identity, const std::string& path) {
  const Owned<BIO, BIO_free> pem(BIO_new(BIO_s_mem()));
  SHEAF_TRY(Checked(pem && PEM_write_bio_PrivateKey(pem.get(), identity.key.get(), nullptr, nullptr, 0,
                                                    nullptr, nullptr) == 1,
                    Cat("encode ", path)));
  return WriteFile(path, Contents(pem.get()), 0600);
}

Status SaveCertificate(const Identity& identity, const std::string& path) {
  const Owned<BIO, BIO_free> pem(BIO_new(BIO_s_mem()));
  SHEAF_TRY(
      Checked(pem && PEM_write_bio_X509(pem.get(), identity.certificate.get()) == 1, Cat("encode ", path)));
  return WriteFile(path, Contents(pem.get()));
}

// An existing certificate is kept, which must not hide that it lacks a host that was asked for.
Status CheckHosts(const std::string& path, const std::vector<std::string>& hosts) {
  SHEAF_ASSIGN(const Certificate certificate, LoadCertificate(path));
  for (const std::string& host : hosts) {
    if (X509_check_ip_asc(certificate.get(), host.c_str(), 0) != 1 &&
        X509_check_host(certificate.get(), host.c_str(), 0, 0, nullptr) != 1) {
      return Error(Code::kConflict, path, " is not valid for ", host, ": delete it and run this again");
    }
  }
  return {};
}

std::vector<CertificateRequest> ClusterSet(const std::vector<std::string>& hosts = {}) {
  return {{"node", {"node"}},   {"controller", {"controller"}},     {"router", {"router"}, hosts},
          {"reader", {"read"}}, {"publisher", {"read", "publish"}}, {"admin", {"read", "publish", "admin"}}};
}

// The cluster that the set in `dir` is for. Empty if it is for any.
Result<std::string> ClusterOfFolder(const fs::path& dir) {
  for (const CertificateRequest& member : ClusterSet()) {
    const std::string path = CertificateFilesOf(dir, member.name).cert;
    if (!PathExists(path)) continue;
    SHEAF_ASSIGN(const Certificate certificate, LoadCertificate(path));
    const X509_NAME* subject = X509_get_subject_name(certificate.get());
    for (int i = X509_NAME_get_index_by_NID(subject, NID_organizationalUnitName, -1); i >= 0;
         i = X509_NAME_get_index_by_NID(subject, NID_organizationalUnitName, i)) {
      const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, i));
      const std::string_view field(reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
                                   static_cast<size_t>(ASN1_STRING_length(value)));
      if (field.starts_with(kClusterField)) return std::string(field.substr(kClusterField.size()));
    }
  }
  if (!PathExists(dir / kClusterNameFile)) return std::string();
  SHEAF_ASSIGN(const std::string text, ReadFile(dir / kClusterNameFile));
  return text.substr(0, text.find('\n'));
}

// Makes the authority and the certificates that `dir` lacks.
Status Complete(const fs::path& dir, const std::vector<CertificateRequest>& requests) {
  for (const CertificateRequest& request : requests) SHEAF_TRY(Validate(request));
  SHEAF_TRY(MakeFolders(dir));
  const CertificateFiles authority_files = CertificateFilesOf(dir, kAuthorityName);
  if (!PathExists(authority_files.cert)) {
    for (const CertificateRequest& request : requests) {
      if (PathExists(CertificateFilesOf(dir, request.name).cert)) {
        return Error(Code::kConflict, dir, " holds certificates but not their authority, ca.pem");
      }
    }
    // The certificate waits under another name until its key is stored, so a run that ends early can be
    // resumed.
    const std::string pending = authority_files.cert + ".pending";
    if (!PathExists(authority_files.key)) {
      // A name of its own makes another cluster's certificate fail as "unknown CA", not as a bad signature.
      const CertificateRequest request{.name = Cat("Sheaf CA ", Uid::New()), .days = kAuthorityDays};
      SHEAF_ASSIGN(const Identity authority, MakeIdentity(request, nullptr));
      SHEAF_TRY(SaveCertificate(authority, pending));
      SHEAF_TRY(SaveKey(authority, authority_files.key));
    } else if (!PathExists(pending)) {
      return Error(
          Code::kConflict, authority_files.key,
          " is an authority's key, and its ca.pem is missing: copy that back from a server's tls_ca, or "
          "make a new set in another folder");
    }
    if (rename(pending.c_str(), authority_files.cert.c_str()) != 0)
      return ErrnoError(Cat("cannot rename ", pending));
  }
  for (const CertificateRequest& request : requests) {
    const std::string path = CertificateFilesOf(dir, request.name).cert;
    SHEAF_TRY(PathExists(path) ? CheckHosts(path, request.hosts) : IssueCertificate(dir, request).status());
  }
  return {};
}

}  // namespace

Status CheckClusterName(std::string_view name) {
  constexpr size_t kMost = 48;
  if (name.empty() || (IsPlainText(name, "-_.") && name.size() <= kMost)) return {};
  return Error(Code::kInvalidArgument, "must be at most ", kMost, " letters, digits, '-', '_' or '.'");
}

CertificateFiles CertificateFilesOf(const fs::path& dir, std::string_view name) {
  return {dir / Cat(kAuthorityName, ".pem"), dir / Cat(name, ".pem"), dir / Cat(name, ".key")};
}

Result<CertificateFiles> IssueCertificate(const fs::path& dir, const CertificateRequest& request) {
  SHEAF_TRY(Validate(request));
  CertificateFiles files = CertificateFilesOf(dir, request.name);
  if (PathExists(files.cert)) return Error(Code::kConflict, files.cert, " already exists");
  SHEAF_ASSIGN(const Identity authority, LoadAuthority(dir));
  CertificateRequest named = request;
  if (named.cluster.empty()) {
    SHEAF_ASSIGN(named.cluster, ClusterOfFolder(dir));
    SHEAF_TRY(CheckClusterName(named.cluster).Within(Cat("the cluster's name in ", dir)));
  }
  SHEAF_ASSIGN(const Identity identity, MakeIdentity(named, &authority));
  SHEAF_TRY(SaveKey(identity, files.key));  // first, so that a certificate which exists has its key
  SHEAF_TRY(SaveCertificate(identity, files.cert));
  return files;
}

// To renew a set, its certificates may all have been deleted, but etcd's key stays.
bool IsNewSet(const fs::path& dir) {
  const auto exists = [&](const CertificateRequest& member) {
    return PathExists(CertificateFilesOf(dir, member.name).cert);
  };
  return !PathExists(dir / kClusterNameFile) && !PathExists(CertificateFilesOf(dir / "etcd", "member").key) &&
         std::ranges::none_of(ClusterSet(), exists);
}

Status MakeClusterCertificates(const fs::path& dir, const std::vector<std::string>& hosts,
                               const std::string& cluster) {
  std::vector<CertificateRequest> requests = ClusterSet(hosts);
  for (CertificateRequest& request : requests) request.cluster = cluster;
  SHEAF_TRY(Complete(dir, requests));
  SHEAF_TRY(WritePlainAuthority(dir));
  SHEAF_ASSIGN(const std::string named, ClusterOfFolder(dir));
  if (!named.empty()) SHEAF_TRY(WriteFile(dir / kClusterNameFile, named + "\n"));
  return Complete(dir / "etcd", {{.name = "member", .hosts = hosts, .for_server = true}, {"controller"}});
}

}  // namespace sheaf
