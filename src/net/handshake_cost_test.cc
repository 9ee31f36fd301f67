// What a handshake is spared, and that it judges peers just as it would otherwise.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include "base/file.h"
#include "base/status.h"
#include "net/keyring.h"
#include "net/tls_stream.h"
#include "pki/certificates.h"

namespace sheaf {
namespace {

using testing::HasSubstr;

class HandshakeCostTest : public testing::Test {
 protected:
  HandshakeCostTest() { SHEAF_CHECK(MakeClusterCertificates(folder_.path()).ok()); }

  // It trusts the cluster's authority, whoever has signed it.
  Security As(const std::string& name, const std::string& folder = "") const {
    const CertificateFiles files = CertificateFilesOf(folder.empty() ? folder_.path() : folder, name);
    return *Security::Load(
        {.ca = CertificateFilesOf(folder_.path(), name).ca, .cert = files.cert, .key = files.key});
  }

  // The names of the client and the server, as the other has learnt them, or the first refusal.
  static std::string Shake(const Security& client, const Security& server) {
    const std::array sides = {*TlsStream::Start(client.keys()->context.get(), /*is_server=*/false),
                              *TlsStream::Start(server.keys()->context.get(), /*is_server=*/true)};
    for (size_t flight = 0; flight < 4; ++flight) {
      TlsStream& side = *sides[flight % 2];
      side.Feed(sides[1 - (flight % 2)]->TakeOutput());
      const Result<bool> done = side.Handshake();
      if (!done.ok()) return done.status().ToString();
      EXPECT_EQ(*done, flight >= 2);
    }
    return Cat(sides[1]->peer().holder, " to ", sides[0]->peer().holder);
  }

  // Of certificates, by X509_verify_cert.
  static void CountChecks(const Security& security) {
    SSL_CTX* context = security.keys()->context.get();
    SSL_CTX_set_verify(context, SSL_CTX_get_verify_mode(context), [](int is_sound, X509_STORE_CTX* check) {
      checks += X509_STORE_CTX_get_error_depth(check) == 0 ? 1 : 0;
      return is_sound;
    });
  }

  // An authority that is also its only holder.
  Security WithKey(EVP_PKEY* made, const EVP_MD* digest) const {
    const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(made, EVP_PKEY_free);
    const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
    X509_NAME* name = X509_get_subject_name(certificate.get());
    X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, reinterpret_cast<const uint8_t*>("one"), -1, -1, 0);
    X509_set_issuer_name(certificate.get(), name);
    X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -60);
    X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3600);
    X509_set_pubkey(certificate.get(), key.get());
    EXPECT_GT(X509_sign(certificate.get(), key.get(), digest), 0);
    const Credentials files{.ca = folder_.path() + "/one.pem",
                            .cert = folder_.path() + "/one.pem",
                            .key = folder_.path() + "/one.key"};
    using File = std::unique_ptr<BIO, decltype(&BIO_free)>;
    PEM_write_bio_X509(File(BIO_new_file(files.cert.c_str(), "w"), BIO_free).get(), certificate.get());
    PEM_write_bio_PrivateKey(File(BIO_new_file(files.key.c_str(), "w"), BIO_free).get(), key.get(), nullptr,
                             nullptr, 0, nullptr, nullptr);
    return *Security::Load(files);
  }

  static inline int checks = 0;
  TempDir folder_;
};

TEST_F(HandshakeCostTest, EachCertificateIsCheckedAgainstItsAuthorityOnce) {
  const Security node = As("node");
  CountChecks(node);
  checks = 0;
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(Shake(As("reader"), node), "reader to node");
    EXPECT_EQ(Shake(As("admin"), node), "admin to node");
  }
  EXPECT_EQ(checks, 2);
}

TEST_F(HandshakeCostTest, ANamesakeUnderAnotherAuthorityIsRefusedEachTime) {
  const TempDir other;
  ASSERT_TRUE(MakeClusterCertificates(other.path()).ok());
  const Security node = As("node");
  EXPECT_EQ(Shake(As("reader"), node), "reader to node");
  for (int round = 0; round < 2; ++round)
    EXPECT_THAT(Shake(As("reader", other.path()), node), HasSubstr("permission_denied"));
}

TEST_F(HandshakeCostTest, ACertificateThatHasPassedAsAClientsIsCheckedAgainAsAServers) {
  const Security node = As("node");
  EXPECT_EQ(Shake(As("reader"), node), "reader to node");
  EXPECT_THAT(Shake(node, As("reader")), HasSubstr("purpose"));
}

TEST_F(HandshakeCostTest, FewAlgorithmsAreSearchedToReadACertificate) {
  const Security node = As("node");
  const std::unique_ptr<SSL, decltype(&SSL_free)> ssl(SSL_new(node.keys()->context.get()), SSL_free);
  // Only a cipher that the context's library has can be chosen.
  const bool has_all = SSL_set_cipher_list(ssl.get(), "ARIA") == 1;
  ERR_clear_error();
  EXPECT_EQ(has_all, OPENSSL_version_minor() > 0);
}

TEST_F(HandshakeCostTest, EveryKindOfKeyThatCanSignAHandshakeIsRead) {
  EVP_PKEY* pss = nullptr;
  const std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)> maker(
      EVP_PKEY_CTX_new_from_name(nullptr, "RSA-PSS", nullptr), EVP_PKEY_CTX_free);
  ASSERT_TRUE(EVP_PKEY_keygen_init(maker.get()) == 1 && EVP_PKEY_generate(maker.get(), &pss) == 1);
  const std::vector<std::pair<EVP_PKEY*, const EVP_MD*>> keys = {
      {pss, EVP_sha256()},
      {EVP_RSA_gen(2048), EVP_sha256()},
      {EVP_EC_gen("P-384"), EVP_sha384()},
      {EVP_EC_gen("P-521"), EVP_sha512()},
      {EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"), nullptr},
      {EVP_PKEY_Q_keygen(nullptr, nullptr, "ED448"), nullptr}};
  for (const auto& [key, digest] : keys) {
    const std::string kind = EVP_PKEY_get0_type_name(key);
    const Security security = WithKey(key, digest);
    EXPECT_EQ(Shake(security, security), "one to one") << kind;
  }
}

}  // namespace
}  // namespace sheaf
