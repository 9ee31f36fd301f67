#include "pki/certificates.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>

#include "base/file.h"
#include "pki/revoke.h"

namespace sheaf {
namespace {

namespace fs = std::filesystem;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;

Certificate Load(const std::string& path) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> file(BIO_new_file(path.c_str(), "r"), BIO_free);
  return {PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr), X509_free};
}

bool SignedBy(const std::string& cert, const std::string& ca) {
  return X509_verify(Load(cert).get(), X509_get0_pubkey(Load(ca).get())) == 1;
}

std::vector<std::string> RightsOf(const std::string& path) {
  const Certificate certificate = Load(path);
  const X509_NAME* name = X509_get_subject_name(certificate.get());
  std::vector<std::string> rights;
  for (int i = -1; (i = X509_NAME_get_index_by_NID(name, NID_organizationalUnitName, i)) >= 0;) {
    const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(name, i));
    rights.emplace_back(reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
                        ASN1_STRING_length(value));
  }
  return rights;
}

class CertificatesTest : public ::testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(MakeClusterCertificates(dir_, {"etcd1.example", "192.0.2.7"}).ok()); }

  TempDir temp_;
  fs::path dir_ = fs::path(temp_.path()) / "certs";
};

TEST_F(CertificatesTest, EachHolderHasOnlyItsRightsAndCannotSignOthers) {
  EXPECT_THAT(RightsOf(dir_ / "reader.pem"), ElementsAre("read"));
  EXPECT_THAT(RightsOf(dir_ / "publisher.pem"), ElementsAre("read", "publish"));
  EXPECT_THAT(RightsOf(dir_ / "admin.pem"), ElementsAre("read", "publish", "admin"));
  EXPECT_EQ(X509_check_ca(Load(dir_ / "admin.pem").get()), 0);
}

TEST_F(CertificatesTest, OnlyServersCertificatesPassAsServers) {
  for (const char* name : {"reader", "publisher", "admin", "etcd/controller"}) {
    EXPECT_EQ(X509_check_purpose(Load(CertificateFilesOf(dir_, name).cert).get(), X509_PURPOSE_SSL_SERVER, 0),
              0)
        << name;
  }
  EXPECT_EQ(X509_check_purpose(Load(dir_ / "router.pem").get(), X509_PURPOSE_SSL_SERVER, 0), 1);
  EXPECT_FALSE(IssueCertificate(dir_, {.name = "a", .rights = {"read"}, .hosts = {"a.example"}}).ok());
  EXPECT_FALSE(IssueCertificate(dir_, {.name = "b", .rights = {"node", "publish"}}).ok());
}

// A gRPC caller goes by the host, and knows nothing of rights.
TEST_F(CertificatesTest, OfTheClustersServersOnlyRoutersAreValidForLoopback) {
  for (const std::string_view name : {"node", "controller", "router", "etcd/member"}) {
    const Certificate certificate = Load(CertificateFilesOf(dir_, name).cert);
    const int is_dialled_by_host = name == "router" || name == "etcd/member" ? 1 : 0;
    EXPECT_EQ(X509_check_host(certificate.get(), "localhost", 0, 0, nullptr), is_dialled_by_host) << name;
    EXPECT_EQ(X509_check_ip_asc(certificate.get(), "127.0.0.1", 0), is_dialled_by_host) << name;
  }
}

TEST_F(CertificatesTest, EtcdHasItsOwnAuthorityAndNamesItsHosts) {
  EXPECT_TRUE(SignedBy(dir_ / "node.pem", dir_ / "ca.pem"));
  EXPECT_FALSE(SignedBy(dir_ / "node.pem", dir_ / "etcd/ca.pem"));
  EXPECT_TRUE(SignedBy(dir_ / "etcd/controller.pem", dir_ / "etcd/ca.pem"));
  const Certificate member = Load(dir_ / "etcd/member.pem");
  EXPECT_EQ(X509_check_host(member.get(), "etcd1.example", 0, 0, nullptr), 1);
  EXPECT_EQ(X509_check_ip_asc(member.get(), "192.0.2.7", 0), 1);
  EXPECT_EQ(X509_check_ip_asc(member.get(), "192.0.2.8", 0), 0);
}

TEST_F(CertificatesTest, OnlyTheOwnerCanReadKeys) {
  int keys = 0;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(dir_)) {
    if (entry.path().extension() != ".key") continue;
    ++keys;
    EXPECT_EQ(entry.status().permissions(), fs::perms::owner_read | fs::perms::owner_write) << entry.path();
  }
  EXPECT_EQ(keys, 10);
}

TEST_F(CertificatesTest, RunningAgainRemakesOnlyWhatIsMissing) {
  const std::string authority = *ReadFile(dir_ / "ca.key");
  const std::string admin = *ReadFile(dir_ / "admin.pem");
  fs::remove(dir_ / "reader.pem");
  ASSERT_TRUE(MakeClusterCertificates(dir_).ok());
  EXPECT_EQ(*ReadFile(dir_ / "ca.key"), authority);
  EXPECT_EQ(*ReadFile(dir_ / "admin.pem"), admin);
  EXPECT_TRUE(SignedBy(dir_ / "reader.pem", dir_ / "ca.pem"));
  EXPECT_TRUE(MakeClusterCertificates(dir_, {"192.0.2.7"}).ok());
  EXPECT_THAT(MakeClusterCertificates(dir_, {"new.example"}).message(),
              HasSubstr("not valid for new.example"));

  fs::remove(dir_ / "ca.pem");
  EXPECT_EQ(MakeClusterCertificates(dir_).code(), Code::kConflict);
  EXPECT_EQ(*ReadFile(dir_ / "ca.key"), authority);
}

TEST_F(CertificatesTest, RenewedAndAddedCertificatesKeepTheClustersName) {
  const fs::path dir = fs::path(temp_.path()) / "east";
  ASSERT_TRUE(MakeClusterCertificates(dir, {}, "east").ok());
  ASSERT_TRUE(IssueCertificate(dir, {.name = "guest", .rights = {"read"}, .cluster = "west"}).ok());
  EXPECT_THAT(RightsOf(dir / "guest.pem"), ElementsAre("read", "cluster:west"));

  fs::remove(dir / "cluster-name");  // Older folders have none.
  fs::remove(dir / "node.pem");
  ASSERT_TRUE(IssueCertificate(dir, {"ranker", {"read"}}).ok());
  EXPECT_THAT(RightsOf(dir / "ranker.pem"), ElementsAre("read", "cluster:east"));
  ASSERT_TRUE(MakeClusterCertificates(dir).ok());
  EXPECT_THAT(RightsOf(dir / "node.pem"), ElementsAre("node", "cluster:east"));

  for (const char* name : {"node", "controller", "router", "reader", "publisher", "admin", "etcd/controller"})
    fs::remove(CertificateFilesOf(dir, name).cert);
  ASSERT_TRUE(MakeClusterCertificates(dir).ok());
  EXPECT_THAT(RightsOf(dir / "reader.pem"), ElementsAre("read", "cluster:east"));
  EXPECT_THAT(RightsOf(dir / "etcd/controller.pem"), ElementsAre());
}

TEST_F(CertificatesTest, BadRequestsAreRefusedByName) {
  EXPECT_THAT(IssueCertificate(dir_, {"x", {"write"}}).status().message(),
              HasSubstr("'write' is not a right"));
  EXPECT_THAT(IssueCertificate(dir_, {"../x", {"read"}}).status().message(), HasSubstr("../x"));
  EXPECT_THAT(IssueCertificate(dir_, {"x", {"router"}, {"a,DNS:b"}}).status().message(),
              HasSubstr("a,DNS:b"));
  EXPECT_EQ(IssueCertificate(dir_, {"ca", {"read"}}).status().code(), Code::kConflict);
  EXPECT_THAT(IssueCertificate(temp_.path(), {"x", {"read"}}).status().message(), HasSubstr("ca.pem"));
}

TEST_F(CertificatesTest, AnAuthoritysKeyIsNeverOverwritten) {
  for (const fs::path& folder : {dir_ / "etcd", dir_}) {
    const std::string key = *ReadFile(folder / "ca.key");
    for (const fs::path& file : std::vector<fs::path>(fs::directory_iterator(folder), {})) {
      if (file.extension() == ".pem") fs::remove(file);
    }
    EXPECT_THAT(MakeClusterCertificates(dir_).message(), HasSubstr(folder / "ca.key"));
    EXPECT_EQ(*ReadFile(folder / "ca.key"), key);
  }
}

// As OpenSSL's own check does, this reads only one of an authority's lists.
bool IsOnFirstList(const fs::path& ca, const fs::path& certificate) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> file(BIO_new_file(ca.c_str(), "r"), BIO_free);
  const std::unique_ptr<X509_CRL, decltype(&X509_CRL_free)> list(
      PEM_read_bio_X509_CRL(file.get(), nullptr, nullptr, nullptr), X509_CRL_free);
  return list && X509_CRL_get0_by_cert(list.get(), nullptr, Load(certificate).get()) == 1;
}

TEST_F(CertificatesTest, EveryCertificateInAFileIsRevoked) {
  const fs::path joined = dir_ / "stolen.txt";
  ASSERT_TRUE(WriteFile(joined, *ReadFile(dir_ / "reader.pem") + *ReadFile(dir_ / "ca.pem") +
                                    *ReadFile(dir_ / "admin.pem"))
                  .ok());
  ASSERT_TRUE(RevokeCertificates(dir_, {joined}).ok());
  EXPECT_TRUE(IsOnFirstList(dir_ / "ca.pem", dir_ / "reader.pem"));
  EXPECT_TRUE(IsOnFirstList(dir_ / "ca.pem", dir_ / "admin.pem"));
  EXPECT_FALSE(IsOnFirstList(dir_ / "ca.pem", dir_ / "ca.pem"));
}

TEST_F(CertificatesTest, AFileWithAForeignOrDamagedCertificateRevokesNothing) {
  const std::string before = *ReadFile(dir_ / "ca.pem");
  const fs::path joined = dir_ / "stolen.txt";
  for (const std::string& second :
       {*ReadFile(dir_ / "etcd/controller.pem"), ReadFile(dir_ / "admin.pem")->substr(0, 300)}) {
    ASSERT_TRUE(WriteFile(joined, *ReadFile(dir_ / "reader.pem") + second).ok());
    EXPECT_FALSE(RevokeCertificates(dir_, {joined}).ok());
    EXPECT_EQ(*ReadFile(dir_ / "ca.pem"), before);
  }
}

TEST_F(CertificatesTest, AnAuthorityHasOneListAndOtherAuthoritiesKeepTheirs) {
  const fs::path other = fs::path(temp_.path()) / "other";
  ASSERT_TRUE(MakeClusterCertificates(other).ok());
  ASSERT_TRUE(RevokeCertificates(other, {other / "reader.pem"}).ok());
  ASSERT_TRUE(RevokeCertificates(dir_, {dir_ / "reader.pem"}).ok());
  ASSERT_TRUE(RevokeCertificates(dir_, {dir_ / "admin.pem"}).ok());
  EXPECT_TRUE(IsOnFirstList(dir_ / "ca.pem", dir_ / "reader.pem"));
  EXPECT_TRUE(IsOnFirstList(dir_ / "ca.pem", dir_ / "admin.pem"));

  ASSERT_TRUE(WriteFile(dir_ / "ca.pem", *ReadFile(dir_ / "ca.pem") + *ReadFile(other / "ca.pem")).ok());
  ASSERT_TRUE(RevokeCertificates(dir_, {dir_ / "node.pem"}).ok());
  EXPECT_THAT(*ReadFile(dir_ / "ca.pem"), HasSubstr(*ReadFile(other / "ca.pem")));
}

TEST_F(CertificatesTest, GrpcCallersGetTheAuthorityWithNoList) {
  const std::string plain = *ReadFile(dir_ / "ca.pem");
  ASSERT_TRUE(fs::remove(dir_ / "grpc-ca.crt"));  // as in a folder of an earlier release
  ASSERT_TRUE(RevokeCertificates(dir_, {dir_ / "reader.pem"}).ok());
  EXPECT_EQ(*ReadFile(dir_ / "grpc-ca.crt"), plain);
}

TEST_F(CertificatesTest, ARunThatEndedBetweenTheAuthoritysTwoFilesIsResumed) {
  const fs::path again = fs::path(temp_.path()) / "again";
  fs::create_directory(again);
  fs::copy(dir_ / "ca.pem", again / "ca.pem.pending");
  fs::copy(dir_ / "ca.key", again / "ca.key");
  ASSERT_TRUE(MakeClusterCertificates(again).ok());
  EXPECT_TRUE(SignedBy(again / "node.pem", dir_ / "ca.pem"));
}

}  // namespace
}  // namespace sheaf
