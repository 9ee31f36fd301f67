#include "net/security.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <malloc.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <sys/stat.h>

#include <atomic>
#include <deque>
#include <filesystem>
#include <map>
#include <thread>

#include "base/log_hook.h"
#include "base/metrics.h"
#include "base/test_memory_limit.h"
#include "net/keyring.h"
#include "net/rpc_client.h"
#include "net/server.h"

namespace {
std::atomic<time_t> wall_clock_step_s = 0;
}

// In place of the C library's, so that a test can set the wall clock.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" time_t time(time_t* also) noexcept {
  const time_t now =
      std::chrono::system_clock::to_time_t(std::chrono::system_clock::now()) + wall_clock_step_s;
  if (also != nullptr) *also = now;
  return now;
}

namespace sheaf {
namespace {

using ::testing::HasSubstr;
using Names = std::vector<std::string>;

constexpr Duration kPatience = 60s;
constexpr int kDay = 86'400;

// Certificates as a company's own tools might make them, with no limits on their use.
class SecurityTest : public testing::Test {
 protected:
  SecurityTest() {
    Sign("root", "root");
    Sign("ours", "root");
    Sign("sibling", "root");
    Sign("node", "ours", {"node"});
    Sign("reader", "ours", {"read"});
  }

  // With no rights, an authority.
  void Sign(const std::string& name, const std::string& issuer, const std::vector<std::string>& rights = {},
            int seconds = kDay, int type_of_last_unit = 0) {
    Holder& made = holders_[name];
    X509* certificate = made.certificate.get();
    const auto add = [&](const char* field, const std::string& value) {
      X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), field, MBSTRING_ASC,
                                 reinterpret_cast<const uint8_t*>(value.data()),
                                 static_cast<int>(value.size()), -1, 0);
    };
    for (const std::string& right : rights) add("OU", right);
    if (type_of_last_unit != 0) {
      const int last = static_cast<int>(rights.size()) - 1;
      X509_NAME_ENTRY_get_data(X509_NAME_get_entry(X509_get_subject_name(certificate), last))->type =
          type_of_last_unit;
    }
    add("CN", name);
    X509_set_version(certificate, X509_VERSION_3);
    X509_gmtime_adj(X509_getm_notBefore(certificate), -kDay);
    X509_gmtime_adj(X509_getm_notAfter(certificate), seconds);
    X509_set_pubkey(certificate, made.key.get());
    X509_set_issuer_name(certificate, X509_get_subject_name(holders_.at(issuer).certificate.get()));
    BASIC_CONSTRAINTS constraints{.ca = rights.empty() ? 0xff : 0, .pathlen = nullptr};
    X509_add1_ext_i2d(certificate, NID_basic_constraints, &constraints, 1, 0);
    ASSERT_GT(X509_sign(certificate, holders_.at(issuer).key.get(), EVP_sha256()), 0);
  }

  // The same authority and key, with other dates and another serial number.
  void Renew(const std::string& name, const std::string& as, int from_seconds, int to_seconds,
             const std::string& root = "root") {
    Holder& made = holders_[as];
    made.certificate.reset(X509_dup(holders_.at(name).certificate.get()));
    ASN1_INTEGER_set_uint64(X509_get_serialNumber(made.certificate.get()), holders_.size());
    X509_gmtime_adj(X509_getm_notBefore(made.certificate.get()), from_seconds);
    X509_gmtime_adj(X509_getm_notAfter(made.certificate.get()), to_seconds);
    X509_set_issuer_name(made.certificate.get(), X509_get_subject_name(holders_.at(root).certificate.get()));
    ASSERT_GT(X509_sign(made.certificate.get(), holders_.at(root).key.get(), EVP_sha256()), 0);
  }

  // Another certificate of the same authority then fits `name` only if it has the same serial number.
  void NameIssuersSerial(const std::string& name, const std::string& issuer) {
    X509* certificate = holders_.at(name).certificate.get();
    X509V3_CTX pair{};
    X509V3_set_ctx(&pair, holders_.at(issuer).certificate.get(), certificate, nullptr, nullptr, 0);
    const std::unique_ptr<X509_EXTENSION, decltype(&X509_EXTENSION_free)> extension(
        X509V3_EXT_conf_nid(nullptr, &pair, NID_authority_key_identifier, "issuer:always"),
        X509_EXTENSION_free);
    ASSERT_EQ(X509_add_ext(certificate, extension.get(), -1), 1);
    ASSERT_GT(X509_sign(certificate, holders_.at(issuer).key.get(), EVP_sha256()), 0);
  }

  void NameIssuersKey(const std::string& name, const std::string& issuer) {
    X509* certificate = holders_.at(name).certificate.get();
    const std::unique_ptr<AUTHORITY_KEYID, decltype(&AUTHORITY_KEYID_free)> id(AUTHORITY_KEYID_new(),
                                                                               AUTHORITY_KEYID_free);
    id->keyid = ASN1_OCTET_STRING_new();
    ASN1_STRING_set(id->keyid, issuer.data(), static_cast<int>(issuer.size()));
    ASSERT_EQ(X509_add1_ext_i2d(certificate, NID_authority_key_identifier, id.get(), 0, 0), 1);
    ASSERT_GT(X509_sign(certificate, holders_.at(issuer).key.get(), EVP_sha256()), 0);
  }

  void Forget(const std::string& name) { holders_.erase(name); }

  std::string Pem(const std::vector<std::string>& names) {
    std::string path = Cat(dir_.path(), "/", ++files_, ".pem");
    const File file(BIO_new_file(path.c_str(), "w"), BIO_free);
    for (const std::string& name : names) PEM_write_bio_X509(file.get(), holders_.at(name).certificate.get());
    return path;
  }
  Credentials Of(const std::vector<std::string>& chain, const std::vector<std::string>& trusted = {"ours"}) {
    const std::string key = Cat(dir_.path(), "/", chain[0], ".key");
    const File file(BIO_new_file(key.c_str(), "w"), BIO_free);
    PEM_write_bio_PrivateKey(file.get(), holders_.at(chain[0]).key.get(), nullptr, nullptr, 0, nullptr,
                             nullptr);
    return {.ca = Pem(trusted), .cert = Pem(chain), .key = key};
  }

  void AppendList(const std::string& path, const std::string& issuer, const std::string& signer,
                  uint64_t serial, uint64_t count = 1) {
    const std::unique_ptr<X509_CRL, decltype(&X509_CRL_free)> list(X509_CRL_new(), X509_CRL_free);
    X509* authority = holders_.at(issuer).certificate.get();
    X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(authority));
    X509_CRL_set1_lastUpdate(list.get(), X509_get0_notBefore(authority));
    const std::unique_ptr<ASN1_INTEGER, decltype(&ASN1_INTEGER_free)> number(ASN1_INTEGER_new(),
                                                                             ASN1_INTEGER_free);
    while (count-- > 0) {
      ASN1_INTEGER_set_uint64(number.get(), serial + count);
      X509_REVOKED* entry = X509_REVOKED_new();
      X509_REVOKED_set_serialNumber(entry, number.get());
      X509_REVOKED_set_revocationDate(entry, X509_getm_notBefore(authority));
      X509_CRL_add0_revoked(list.get(), entry);
    }
    ASSERT_GT(X509_CRL_sign(list.get(), holders_.at(signer).key.get(), EVP_sha256()), 0);
    const File file(BIO_new_file(path.c_str(), "a"), BIO_free);
    PEM_write_bio_X509_CRL(file.get(), list.get());
  }

  void EncryptKey(const Credentials& files, const std::string& name) {
    const File file(BIO_new_file(files.key.c_str(), "w"), BIO_free);
    std::string passphrase = "a passphrase";
    PEM_write_bio_PrivateKey(file.get(), holders_.at(name).key.get(), EVP_aes_128_cbc(), nullptr, 0, nullptr,
                             passphrase.data());
  }

  // It answers with the caller's rights, or with the patterns of its models.
  std::unique_ptr<Server> Serve(const Security& security) {
    auto server = std::make_unique<Server>(loop_, security);
    server->Handle(kAsk, kAnyRight, [](const Bytes&, const Responder& to) { to.Reply(to.rights()); });
    server->Handle(kAskModels, kAnyRight,
                   [](const Bytes&, const Responder& to) { to.Reply(to.models().patterns); });
    SHEAF_CHECK(server->Listen("127.0.0.1:0").ok());
    return server;
  }
  static Security AsShard(const Credentials& credentials) {
    return *Security::LoadForServer(credentials, Role::kShard, "n");
  }
  static Result<Rights> Ask(BlockingRpc& rpc, const Server& server) {
    return rpc.CallMessage<Rights>(server.address(), kAsk, Empty(), kPatience);
  }
  static Result<Rights> Ask(const Credentials& caller, const Server& server) {
    BlockingRpc rpc(*Security::Load(caller));
    return Ask(rpc, server);
  }
  static Result<Names> AskModels(BlockingRpc& rpc, const Server& server) {
    return rpc.CallMessage<Names>(server.address(), kAskModels, Empty(), kPatience);
  }
  static void AwaitExpiry(const Security& security) {
    while (security.CheckExpiry().ok()) std::this_thread::sleep_for(20ms);
  }

  static constexpr int kBriefSeconds = 4;

 private:
  static constexpr uint16_t kAsk = 50;
  static constexpr uint16_t kAskModels = 51;
  using File = std::unique_ptr<BIO, decltype(&BIO_free)>;
  struct Holder {
    std::unique_ptr<X509, decltype(&X509_free)> certificate{X509_new(), X509_free};
    std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key{EVP_EC_gen("P-256"), EVP_PKEY_free};
  };

  TempDir dir_;
  int files_ = 0;
  std::map<std::string, Holder> holders_;
  EventLoop loop_{"server"};
};

TEST_F(SecurityTest, AnIntermediateAuthorityWorksAndLetsNoSiblingInWithOrWithoutItsRoot) {
  Sign("stranger", "sibling", {"read"});
  Sign("elder", "root", {"read"});
  for (const std::vector<std::string>& trusted : {std::vector<std::string>{"ours"}, {"root", "ours"}}) {
    const Security node = AsShard(Of({"node"}, trusted));
    const auto server = Serve(node);
    EXPECT_TRUE(Ask(Of({"reader"}, trusted), *server).ok());
    EXPECT_TRUE(Ask(Of({"reader", "ours"}, trusted), *server).ok());
    EXPECT_TRUE(node.VerifyClient(*ReadFile(Pem({"reader"}))).ok());
    for (const std::vector<std::string>& chain :
         {std::vector<std::string>{"stranger", "sibling", "root"}, {"elder"}}) {
      EXPECT_EQ(Ask(Of(chain), *server).status().code(), Code::kPermissionDenied) << chain[0];
      EXPECT_FALSE(node.VerifyClient(*ReadFile(Pem(chain))).ok());
    }
  }
}

TEST_F(SecurityTest, ARootLetsNobodyInWhenTheAuthoritiesBelowItAreNotInTheFile) {
  Sign("policy", "root");
  Sign("deep", "policy");
  Sign("deep-node", "deep", {"node"});
  Sign("deep-reader", "deep", {"read"});
  Sign("stranger", "sibling", {"read"});
  Sign("elder", "root", {"read"});
  const Security node = AsShard(Of({"deep-node"}, {"deep", "root"}));
  const auto server = Serve(node);
  EXPECT_TRUE(Ask(Of({"deep-reader"}, {"deep", "root"}), *server).ok());
  for (const Names& chain : {Names{"stranger", "sibling"}, {"elder"}})
    EXPECT_EQ(Ask(Of(chain, {"deep"}), *server).status().code(), Code::kPermissionDenied) << chain[0];
}

TEST_F(SecurityTest, UnderOnlyARootTheAuthorityThatCameWithTheOwnCertificateIsTrustedAndNoOther) {
  Sign("deep", "ours");
  Sign("deep-node", "deep", {"node"});
  Sign("deep-reader", "deep", {"read"});
  Sign("stranger", "sibling", {"read"});
  Sign("elder", "root", {"read"});
  const Security node = AsShard(Of({"deep-node", "deep", "ours", "sibling"}, {"root"}));
  const auto server = Serve(node);
  EXPECT_TRUE(Ask(Of({"deep-reader", "deep", "ours"}, {"root"}), *server).ok());
  EXPECT_TRUE(Ask(Of({"deep-reader"}, {"deep"}), *server).ok());
  for (const Names& chain : {Names{"stranger", "sibling"}, {"reader", "ours"}, {"elder"}}) {
    EXPECT_EQ(Ask(Of(chain, {"deep"}), *server).status().code(), Code::kPermissionDenied) << chain[0];
    EXPECT_FALSE(node.VerifyClient(*ReadFile(Pem(chain))).ok());
  }
}

TEST_F(SecurityTest, ABundledAuthorityIsNotTrustedUnderAnotherRootOrBesideAListedIntermediate) {
  Sign("next", "next");
  for (const Names& trusted : {Names{"next"}, {"root", "sibling"}})
    EXPECT_FALSE(Security::LoadForServer(Of({"node", "ours", "root"}, trusted), Role::kShard, "n").ok());
  Forget("root");
  Sign("root", "root");
  EXPECT_FALSE(Security::LoadForServer(Of({"node", "ours"}, {"root"}), Role::kShard, "n").ok());
}

TEST_F(SecurityTest, ARemovedAuthorityIsNotTrustedThroughItsRoot) {
  Sign("next", "next");
  Sign("next-node", "next", {"node"});
  const auto server = Serve(AsShard(Of({"next-node"}, {"root", "next"})));
  EXPECT_EQ(Ask(Of({"reader", "ours"}, {"next"}), *server).status().code(), Code::kPermissionDenied);
}

TEST_F(SecurityTest, TheAuthorityThatSignedAServerStaysTrustedBesideAnIntermediate) {
  Sign("former", "former");
  Sign("former-node", "former", {"node"});
  Sign("former-reader", "former", {"read"});
  const auto server = Serve(AsShard(Of({"former-node"}, {"former", "ours"})));
  EXPECT_TRUE(Ask(Of({"former-reader"}, {"former"}), *server).ok());
  EXPECT_TRUE(Ask(Of({"reader"}, {"former"}), *server).ok());
}

TEST_F(SecurityTest, AFieldIsReadInAnyStringTypeAndOneThatIsNoTextGrantsNothing) {
  const auto widened = [](std::string_view text, size_t width) {
    std::string wide;
    for (const char letter : text) wide += std::string(width - 1, '\0') + letter;
    return wide;
  };
  const auto server = Serve(AsShard(Of({"node"})));
  for (const auto& [type, width] : {std::pair(V_ASN1_BMPSTRING, 2), {V_ASN1_UNIVERSALSTRING, 4}}) {
    Sign(Cat("wide", width), "ours", {"admin", widened("model:a_*", width)}, kDay, type);
    BlockingRpc rpc(*Security::Load(Of({Cat("wide", width)})));
    EXPECT_EQ(*AskModels(rpc, *server), Names{"a_*"});
  }
  Sign("bits", "ours", {"admin", widened("model:a_*", 2)}, kDay, V_ASN1_BIT_STRING);
  EXPECT_EQ(Ask(Of({"bits"}), *server).status().code(), Code::kPermissionDenied);
}

TEST_F(SecurityTest, TheFirstReleasesServerCertificatesGetOnlyTheirRolesRights) {
  Sign("old", "ours", {"node", "read", "publish"});
  Sign("router", "ours", {"node", "read"});
  const auto server = Serve(AsShard(Of({"old"})));
  EXPECT_EQ(*Ask(Of({"old"}), *server), kNodeRight | kControllerRight | kReadRight);
  EXPECT_EQ(*Ask(Of({"router"}), *server), kRouterRight | kReadRight);
  EXPECT_TRUE(Security::LoadForServer(Of({"router"}), Role::kRouter, "r").ok());
}

TEST_F(SecurityTest, AControllersCertificateIsGoodForNothingElse) {
  Sign("lead", "ours", {"controller", "read", "publish"});
  for (const Role role : {Role::kShard, Role::kRouter})
    EXPECT_THAT(Security::LoadForServer(Of({"lead"}), role, "n").status().message(), HasSubstr("lacks"));
  EXPECT_TRUE(Security::LoadForServer(Of({"lead"}), Role::kController, "c").ok());
  EXPECT_EQ(*Ask(Of({"lead"}), *Serve(AsShard(Of({"node"})))), kControllerRight);
}

TEST_F(SecurityTest, ACertificateHasOnlyTheServersRolesThatItNames) {
  Sign("all", "ours", {"node", "router", "controller"});
  for (const Role role : {Role::kController, Role::kRouter}) {
    EXPECT_THAT(Security::LoadForServer(Of({"node"}), role, "n").status().message(), HasSubstr("lacks"));
    EXPECT_TRUE(Security::LoadForServer(Of({"all"}), role, "n").ok());
  }
  EXPECT_EQ(*Ask(Of({"node"}), *Serve(AsShard(Of({"all"})))), kNodeRight | kReadRight);
}

// An authority that got a new key under its old name may have left it.
TEST_F(SecurityTest, AListThatAnotherKeySignedDoesNotSpoilTheFile) {
  const Credentials files = Of({"node"});
  AppendList(files.ca, "ours", /*signer=*/"sibling", /*serial=*/1234);
  EXPECT_TRUE(Security::LoadForServer(files, Role::kShard, "n").ok());
}

TEST_F(SecurityTest, ALongListTakesLittleMemoryAndAnEmptyOneRevokesNothing) {
  constexpr uint64_t kEntries = 10'000;
  const Credentials files = Of({"node"});
  AppendList(files.ca, "ours", "ours", /*serial=*/0, /*count=*/0);
  ASSERT_TRUE(Security::LoadForServer(files, Role::kShard, "n").ok());
  AppendList(files.ca, "ours", "ours", /*serial=*/1000, kEntries);
  const auto heap = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  const size_t before = heap();
  const Result<Security> loaded = Security::LoadForServer(files, Role::kShard, "n");
  ASSERT_TRUE(loaded.ok());
  EXPECT_LT(heap(), before + (40 * kEntries));
  AppendList(files.ca, "ours", "ours", /*serial=*/0, kEntries);
  EXPECT_THAT(Security::LoadForServer(files, Role::kShard, "n").status().message(), HasSubstr("is revoked"));
}

TEST_F(SecurityTest, AFullServerTakesAShortListAtOnceAndALongOneWhenItHasRoom) {
  const Credentials files = Of({"node"});
  Keyring keyring(files, Role::kShard, *Keys::Load(files, *PemTexts::Read(files), Role::kShard, false));
  Time now = Now();
  const auto takes_its_files = [&] {
    const uint64_t wanted = PemTexts::Read(files)->Checksum();
    const Code before = keyring.trouble().code();
    // A look's read goes on by itself, and is not overdue while `now` stands still.
    for (now += 2s; keyring.current()->checksum != wanted && keyring.trouble().code() == before;)
      keyring.Refresh("", now);
    return keyring.current()->checksum == wanted;
  };
  const TestMemoryLimit full(16, 16);
  AppendList(files.ca, "ours", "ours", /*serial=*/1000);
  EXPECT_TRUE(takes_its_files());
  AppendList(files.ca, "ours", "ours", /*serial=*/1000, /*count=*/5000);
  ASSERT_FALSE(takes_its_files());
  EXPECT_THAT(keyring.trouble().message(), HasSubstr("short of memory"));
  TestMemoryLimit::Set(16);
  EXPECT_TRUE(takes_its_files());
}

TEST_F(SecurityTest, KnownGapAForgedListRevokes) {
  const Credentials files = Of({"node"});
  AppendList(files.ca, "ours", /*signer=*/"sibling", /*serial=*/0);
  const Status loaded = Security::LoadForServer(files, Role::kShard, "n").status();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(loaded.message(), ""), "is revoked");
}

TEST_F(SecurityTest, ARoutersCertificateDoesNotPassAsANodes) {
  Sign("front", "ours", {"router"});
  EXPECT_THAT(Security::LoadForServer(Of({"front"}), Role::kShard, "n").status().message(),
              HasSubstr("node right"));
  const auto router = Serve(*Security::LoadForServer(Of({"front"}), Role::kRouter, "r"));
  BlockingRpc rpc(AsShard(Of({"node"})), {.expected = AnyOf(Role::kShard, Role::kController)});
  EXPECT_THAT(Ask(rpc, *router).status().message(), HasSubstr("wrong role"));
}

TEST_F(SecurityTest, AReadersCertificateWithNoLimitOnItsUseDoesNotPassAsAServers) {
  EXPECT_THAT(Ask(Of({"reader"}), *Serve(*Security::Load(Of({"reader"})))).status().message(),
              HasSubstr("a client's"));
}

TEST_F(SecurityTest, AnOpenConnectionEndsWhenEitherCertificateExpires) {
  Sign("brief-reader", "ours", {"read"}, kBriefSeconds);
  Sign("brief-node", "ours", {"node"}, kBriefSeconds);
  const Security brief_node = AsShard(Of({"brief-node"}));
  const auto brief_server = Serve(brief_node);
  const auto server = Serve(AsShard(Of({"node"})));
  BlockingRpc brief_reader(*Security::Load(Of({"brief-reader"})));
  BlockingRpc reader(*Security::Load(Of({"reader"})));
  ASSERT_TRUE(Ask(brief_reader, *server).ok());
  ASSERT_TRUE(Ask(reader, *brief_server).ok());

  AwaitExpiry(brief_node);
  for (int call = 0; call < 2; ++call) {  // on the old connection, then on a new one
    EXPECT_THAT(Ask(brief_reader, *server).status().message(), HasSubstr("expired"));
    const Status failure = Ask(reader, *brief_server).status();
    EXPECT_THAT(failure.message(), HasSubstr("expired"));
    EXPECT_EQ(failure.code(), Code::kUnavailable);
    std::this_thread::sleep_for(50ms);
  }
  EXPECT_TRUE(Ask(reader, *server).ok());
  EXPECT_GE(FindMetric(RenderMetrics(), "sheaf_expired_certificates_total"), 2);
  EXPECT_THAT(Security::Load(Of({"brief-reader"})).status().message(), HasSubstr("expired"));
}

TEST_F(SecurityTest, AServerExpiresWithItsAuthority) {
  Sign("brief", "root", {}, kBriefSeconds);
  Sign("lasting", "brief", {"node"});
  const Security node = AsShard(Of({"lasting"}, {"brief"}));
  EXPECT_LE(FindMetric(RenderMetrics(), "sheaf_certificate_expiry_timestamp_seconds"),
            time(nullptr) + kBriefSeconds);
  AwaitExpiry(node);
  EXPECT_THAT(node.CheckExpiry().message(), HasSubstr("expired"));
}

void Overwrite(const Credentials& files, const Credentials& with) {
  for (const auto file : {&Credentials::ca, &Credentials::cert, &Credentials::key})
    ASSERT_TRUE(WriteFile(files.*file, *ReadFile(with.*file)).ok());
}

void RefreshUntil(const Security& security, const std::function<bool()>& condition) {
  for (const Time end = Now() + kPatience; !condition(); std::this_thread::sleep_for(20ms)) {
    ASSERT_LT(Now(), end);
    security.Refresh();
  }
}

TEST_F(SecurityTest, BothSidesOutliveTheCertificatesThatTheyStartedWith) {
  Sign("brief-reader", "ours", {"read"}, kBriefSeconds);
  Sign("brief-node", "ours", {"node"}, kBriefSeconds);
  const Credentials node_files = Of({"brief-node"});
  const Credentials reader_files = Of({"brief-reader"});
  const Security node = AsShard(node_files);
  const auto server = Serve(node);
  BlockingRpc reader(*Security::Load(reader_files));
  ASSERT_TRUE(Ask(reader, *server).ok());

  Overwrite(node_files, Of({"node"}));
  Overwrite(reader_files, Of({"reader"}));
  std::this_thread::sleep_for(std::chrono::seconds(kBriefSeconds));
  RefreshUntil(node, [&] { return Ask(reader, *server).ok(); });
  EXPECT_TRUE(node.CheckExpiry().ok());
  EXPECT_GT(FindMetric(RenderMetrics(), "sheaf_certificate_expiry_timestamp_seconds"), time(nullptr) + 3600);
}

TEST_F(SecurityTest, AnAuthorityLastsAsLongAsItsLatestCertificate) {
  const auto lasts = [](const Security& security) {
    return security.keys()->own.expires_unix_s > time(nullptr) + 7200;
  };
  Renew("ours", "old", -kDay, 3600);
  for (const Names& trusted : {Names{"old", "ours"}, Names{"ours", "old"}}) {
    const Security node = AsShard(Of({"node"}, trusted));
    EXPECT_TRUE(lasts(node));
    EXPECT_GT(node.VerifyClient(*ReadFile(Pem({"reader"})))->expires_unix_s, time(nullptr) + 7200);
  }
  Renew("ours", "coming", 2, kDay);
  const Security node = AsShard(Of({"node"}, {"old", "coming"}));
  RefreshUntil(node, [&] { return lasts(node); });
  Renew("ours", "far off", kDay, 2 * kDay);
  EXPECT_FALSE(lasts(AsShard(Of({"node"}, {"far off", "old"}))));
}

TEST_F(SecurityTest, AServerThatCallsAsAClientSharesItsCertificatesAndNotItsIdentity) {
  const Security node = AsShard(Of({"node"}, {"ours"}));
  const Security caller = node.AsClient();
  EXPECT_EQ(caller.keys(), node.keys());
  EXPECT_EQ(caller.identity().cluster().name, node.identity().cluster().name);
  EXPECT_EQ(caller.identity().hello().role, Role::kClient);
  EXPECT_EQ(node.identity().hello().role, Role::kShard);
}

TEST_F(SecurityTest, ARenewedAuthorityLeavesInWhatOnlyItsOldCertificateFits) {
  NameIssuersSerial("node", "ours");
  NameIssuersSerial("reader", "ours");
  Renew("ours", "new", -kDay, 100 * kDay);
  for (const Names& trusted : {Names{"new", "ours"}, Names{"ours", "new"}}) {
    const Result<Security> node = Security::LoadForServer(Of({"node"}, trusted), Role::kShard, "n");
    ASSERT_TRUE(node.ok()) << node.status().message();
    EXPECT_TRUE(node->VerifyClient(*ReadFile(Pem({"reader"}))).ok());
  }
}

TEST_F(SecurityTest, NoProcessStartsUnderARootThatHasExpired) {
  Renew("root", "past root", -kDay, -3600);
  const auto start = [&](const Names& trusted) {
    return Security::LoadForServer(Of({"node"}, trusted), Role::kShard, "n").status();
  };
  EXPECT_THAT(start({"ours", "past root"}).message(), HasSubstr("expired"));
  EXPECT_TRUE(start({"ours", "past root", "root"}).ok());
}

// Two chains are trusted, as while an authority is replaced. The files of those under "ours" lack its root.
class SecondRootTest : public SecurityTest {
 protected:
  SecondRootTest() {
    Sign("next", "next");
    Sign("next-node", "next", {"node"});
    Sign("next-reader", "next", {"read"});
    Renew("root", "past root", -kDay, -3600);
  }

  Credentials Reader() { return Of({"reader"}, {"next"}); }
};

TEST_F(SecondRootTest, ACallerIsRefusedOnceItHasExpired) {
  Renew("root", "coming root", kDay, 2 * kDay);
  const Security node = AsShard(Of({"next-node"}, {"next", "ours", "past root", "coming root"}));
  const auto server = Serve(node);
  for (const Credentials& caller : {Reader(), Of({"reader", "ours", "root"}, {"next"})}) {
    const Status refusal = Ask(caller, *server).status();
    EXPECT_EQ(refusal.code(), Code::kPermissionDenied);
    EXPECT_THAT(refusal.message(), HasSubstr("expired"));
  }
  EXPECT_FALSE(node.VerifyClient(*ReadFile(Pem({"reader"})))->CheckExpiry().ok());
  EXPECT_TRUE(Ask(Of({"next-reader"}, {"next"}), *server).ok());
}

TEST_F(SecondRootTest, SoIsAServer) {
  const auto server = Serve(AsShard(Of({"node"}, {"ours", "root", "next"})));
  const Status refusal = Ask(Of({"next-reader"}, {"next", "ours", "past root"}), *server).status();
  EXPECT_EQ(refusal.code(), Code::kUnavailable);
  EXPECT_THAT(refusal.message(), HasSubstr("expired"));
}

TEST_F(SecondRootTest, AnOpenConnectionEndsWithIt) {
  const Credentials files = Of({"next-node"}, {"next", "ours", "root"});
  const Security node = AsShard(files);
  const auto server = Serve(node);
  BlockingRpc reader(*Security::Load(Reader()));
  ASSERT_TRUE(Ask(reader, *server).ok());

  Renew("root", "brief root", -kDay, kBriefSeconds);
  Overwrite(files, Of({"next-node"}, {"next", "brief root", "ours"}));
  RefreshUntil(node,
               [&] { return Ask(reader, *server).status().message().find("expired") != std::string::npos; });
}

TEST_F(SecondRootTest, ItsRenewalKeepsCallersIn) {
  Renew("ours", "past ours", -kDay, -3600);
  for (const Names& trusted : {Names{"next", "past ours", "ours", "past root", "root"},
                               Names{"root", "past root", "ours", "past ours", "next"}}) {
    const Security node = AsShard(Of({"next-node"}, trusted));
    EXPECT_TRUE(Ask(Reader(), *Serve(node)).ok());
    EXPECT_TRUE(node.VerifyClient(*ReadFile(Pem({"reader"})))->CheckExpiry().ok());
  }
}

TEST_F(SecondRootTest, ItsEndIsExported) {
  Renew("root", "brief root", -kDay, 3600);
  const auto ends_soon = [&](const Names& trusted) {
    AsShard(Of({"next-node"}, trusted));
    return FindMetric(RenderMetrics(), "sheaf_authority_expiry_timestamp_seconds") < time(nullptr) + 7200;
  };
  EXPECT_TRUE(ends_soon({"next", "ours", "brief root"}));
  EXPECT_FALSE(ends_soon({"next", "ours", "brief root", "root"}));
  EXPECT_FALSE(ends_soon({"next", "ours", "past root"}));
}

TEST_F(SecondRootTest, OnceItHasEndedTheNextEndIsExported) {
  Renew("root", "brief root", -kDay, 2);
  const Security node = AsShard(Of({"next-node"}, {"next", "ours", "brief root"}));
  const Time give_up = Now() + 30s;
  while (FindMetric(RenderMetrics(), "sheaf_authority_expiry_timestamp_seconds") < time(nullptr) + 60) {
    ASSERT_LT(Now(), give_up);
    std::this_thread::sleep_for(50ms);
    node.Refresh();
  }
}

// A router whose `tls_cert` has its authority too, for gRPC callers that hold only a root.
class ShownChainTest : public SecondRootTest {
 protected:
  ShownChainTest() {
    Sign("router", "ours", {"router"});
    Renew("ours", "brief ours", -kDay, 3600);
    Renew("ours", "under next", -kDay, kDay, "next");
  }

  Security Router(const Names& trusted) {
    return *Security::LoadForServer(Of({"router", "brief ours"}, trusted), Role::kRouter, "r");
  }
  static X509* Shown(const Security& router) {
    STACK_OF(X509)* shown = nullptr;
    SSL_CTX_get0_chain_certs(router.keys()->context.get(), &shown);
    EXPECT_EQ(sk_X509_num(shown), 1);
    return sk_X509_value(shown, 0);
  }
  static bool ShowsTheRenewal(const Security& router) {
    time_t later = time(nullptr) + 7200;
    return X509_cmp_time(X509_get0_notAfter(Shown(router)), &later) > 0;
  }
  static bool Warns() {
    return FindMetric(RenderMetrics(), "sheaf_certificate_expiry_timestamp_seconds") < time(nullptr) + 7200;
  }
};

TEST_F(ShownChainTest, HasTheRenewalByTheSameRoot) {
  EXPECT_TRUE(ShowsTheRenewal(Router({"brief ours", "ours", "root"})));
  EXPECT_FALSE(Warns());
}

TEST_F(ShownChainTest, HasTheRenewalThatNamesTheSameRootsKey) {
  NameIssuersKey("ours", "root");
  NameIssuersKey("brief ours", "root");
  EXPECT_TRUE(ShowsTheRenewal(Router({"brief ours", "ours"})));
  EXPECT_FALSE(Warns());
}

TEST_F(ShownChainTest, StaysUnderItsRootAndItsEndIsExported) {
  EXPECT_FALSE(ShowsTheRenewal(Router({"brief ours", "under next"})));
  EXPECT_TRUE(Warns());
  AsShard(Of({"node", "brief ours"}, {"brief ours", "under next"}));
  EXPECT_FALSE(Warns()) << "a node's callers trust its signer itself";
}

TEST_F(ShownChainTest, IsNotMovedToAnotherRootOfTheSameName) {
  Renew("root", "first root", -kDay, kDay);
  Forget("root");
  Sign("root", "root");
  Renew("ours", "under its namesake", -kDay, kDay);
  EXPECT_FALSE(ShowsTheRenewal(Router({"brief ours", "first root", "under its namesake", "root"})));
  EXPECT_FALSE(ShowsTheRenewal(Router({"brief ours", "under its namesake"})));
}

TEST_F(ShownChainTest, EndsWithItsRoot) {
  Renew("ours", "brief ours", -kDay, 2 * kDay);
  Renew("root", "brief root", -kDay, 3600);
  const auto shown_issuer = [&](const std::string& root) {
    const Security router = Router({"brief ours", root, "under next", "next"});
    return X509_issuer_name_hash(Shown(router));
  };
  const auto before_the_end = shown_issuer("brief root");
  EXPECT_TRUE(Warns());
  EXPECT_NE(shown_issuer("past root"), before_the_end);
  EXPECT_FALSE(Warns());
}

TEST_F(ShownChainTest, GainsNothingByACrossCertificateThatItLacks) {
  Renew("ours", "brief ours", -kDay, kDay);
  Renew("root", "brief root", -kDay, 3600);
  Renew("root", "crossed", -kDay, kDay, "next");
  Router({"brief ours", "brief root", "crossed", "next"});
  EXPECT_TRUE(Warns());
}

TEST_F(ShownChainTest, HasAnyRenewalOnceItEnds) {
  Renew("ours", "brief ours", -kDay, 2 * kBriefSeconds);
  for (const Security& router : {Router({"brief ours", "under next"}), Router({"brief ours", "ours"})})
    RefreshUntil(router, [&] { return ShowsTheRenewal(router); });
  EXPECT_FALSE(Warns());
}

TEST_F(SecondRootTest, ARenewalAlsoReplacesWhatIsBundledWithACertificate) {
  Renew("ours", "past ours", -kDay, -3600);
  for (const Names& bundle : {Names{"reader", "past ours"}, Names{"reader", "ours", "past root"}})
    EXPECT_EQ(Security::Load(Of(bundle, {"ours", "root"})).status().message(), "");
  EXPECT_FALSE(Security::Load(Of({"reader", "past ours"}, {"next"})).ok());
}

TEST_F(SecurityTest, ALoopNeedsNoMemoryForItsFirstUseOfOpenSsl) {
  const Security node = AsShard(Of({"node"}, {"ours"}));
  bool needs_none = false;
  // Threads that earlier tests left may allocate too.
  for (int tries = 0; tries < 10 && !needs_none; ++tries) {
    EventLoop("new").Call([&] {
      const size_t before = mallinfo2().uordblks;
      ERR_clear_error();
      needs_none = mallinfo2().uordblks == before;
    });
  }
  EXPECT_TRUE(needs_none);
}

TEST_F(SecurityTest, ACertificateEndsWithTheRootAboveItsAuthority) {
  Renew("root", "brief root", -kDay, 3600);
  const auto ends_soon = [&](const Names& chain, const Names& trusted) {
    const int64_t end_unix_s = AsShard(Of(chain, trusted)).keys()->own.expires_unix_s;
    EXPECT_EQ(FindMetric(RenderMetrics(), "sheaf_certificate_expiry_timestamp_seconds"), end_unix_s);
    return end_unix_s < time(nullptr) + 7200;
  };
  EXPECT_TRUE(ends_soon({"node"}, {"ours", "brief root"}));
  EXPECT_TRUE(ends_soon({"node", "ours", "brief root"}, {"ours"}));
  EXPECT_FALSE(ends_soon({"node"}, {"brief root", "ours", "root"}));
  Sign("stranger", "stranger", {}, 3600);
  EXPECT_FALSE(ends_soon({"node"}, {"stranger", "ours", "root"}));
}

TEST_F(SecurityTest, AClientsLogIsToldOnceThatItsCertificateEndsSoon) {
  Names lines;
  const ThreadLogHook hook = [&](std::string_view /*level*/, std::string_view text) {
    lines.emplace_back(text);
  };
  Renew("ours", "lasting", -kDay, 100 * kDay);
  Sign("patient", "ours", {"read"}, 15 * kDay);
  for (const char* holder : {"patient", "reader"}) {
    const Credentials files = Of({holder}, {"lasting"});
    Keyring keyring(files, Role::kClient, *Keys::Load(files, *PemTexts::Read(files), Role::kClient, false));
    thread_log_hook = &hook;
    for (int look = 0; look < 3; ++look) keyring.Refresh("", Now() + (look * 2s));
    thread_log_hook = nullptr;
  }
  EXPECT_THAT(lines,
              testing::ElementsAre(HasSubstr("the certificate of reader, or its authority's, expires in")));
}

TEST_F(SecurityTest, AClientPrintsNothingOfARenewal) {
  Sign("first-reader", "ours", {"read"}, 3600);
  const Credentials files = Of({"first-reader"});
  const Security reader = *Security::Load(files);
  const auto first = reader.keys();
  testing::internal::CaptureStderr();
  Overwrite(files, Of({"reader"}));
  RefreshUntil(reader, [&] { return reader.keys() != first; });
  EXPECT_EQ(testing::internal::GetCapturedStderr(), "");
}

TEST_F(SecurityTest, OpenConnectionsDoNotOutliveARenewalThatEndsSooner) {
  const Credentials files = Of({"node"});
  const Security node = AsShard(files);
  const auto server = Serve(node);
  BlockingRpc reader(*Security::Load(Of({"reader"})));
  ASSERT_TRUE(Ask(reader, *server).ok());

  Forget("node");
  Sign("node", "ours", {"node"}, 2 * kBriefSeconds);
  Overwrite(files, Of({"node"}));
  RefreshUntil(node,
               [&] { return Ask(reader, *server).status().message().find("expired") != std::string::npos; });
}

TEST_F(SecurityTest, ARenewalThatWouldNotWorkIsReportedAndNotTaken) {
  Sign("outsider", "sibling", {"node"});
  Sign("next", "ours", {"node"});
  const Credentials files = Of({"node"});
  const Security node = AsShard(files);
  const auto server = Serve(node);
  Credentials half_copied = Of({"next"});
  half_copied.key = Of({"reader"}).key;
  for (const auto& [renewal, why] :
       {std::pair(half_copied, "mismatch"), {Of({"reader"}), "lacks"}, {Of({"outsider"}), "not valid"}}) {
    Overwrite(files, renewal);
    RefreshUntil(node, [&] { return node.CheckFiles().message().find(why) != std::string::npos; });
    EXPECT_TRUE(Ask(Of({"reader"}), *server).ok());
  }
  Overwrite(files, Of({"next"}));
  RefreshUntil(node, [&] { return node.CheckFiles().ok(); });
}

TEST_F(SecurityTest, AKeyWithAPassphraseIsRefusedWithoutAskingForIt) {
  const Credentials files = Of({"node"});
  EncryptKey(files, "node");
  EXPECT_THAT(Security::Load(files).status().message(), HasSubstr("must have no passphrase"));
}

TEST_F(SecurityTest, AReadThatHangsStopsNobodyAndIsReported) {
  Sign("next", "ours", {"node"});
  const Credentials files = Of({"node"});
  const Security node = AsShard(files);
  const auto server = Serve(node);
  const std::string pipe = files.ca + ".pipe";
  ASSERT_EQ(mkfifo(pipe.c_str(), 0600), 0);
  std::filesystem::remove(files.ca);
  std::filesystem::create_symlink(pipe, files.ca);
  RefreshUntil(node, [&] { return node.CheckFiles().message().find("hangs") != std::string::npos; });
  EXPECT_TRUE(Ask(Of({"reader"}), *server).ok());

  std::filesystem::remove(files.ca);
  Overwrite(files, Of({"next"}));
  ASSERT_TRUE(Fd(open(pipe.c_str(), O_WRONLY | O_CLOEXEC)).valid());  // Ends the read.
  RefreshUntil(node, [&] { return node.CheckFiles().ok(); });
}

TEST_F(SecurityTest, ARenewalForOtherModelsReplacesOpenConnections) {
  Sign("team", "ours", {"read", "model:a"});
  const Credentials files = Of({"team"});
  const auto server = Serve(AsShard(Of({"node"})));
  const Security reader = *Security::Load(files);
  BlockingRpc rpc(reader);
  ASSERT_EQ(*AskModels(rpc, *server), Names{"a"});

  Forget("team");
  Sign("team", "ours", {"read", "model:b"});
  Overwrite(files, Of({"team"}));
  RefreshUntil(reader, [&] {
    const Result<Names> models = AskModels(rpc, *server);
    return models.ok() && *models == Names{"b"};
  });
}

TEST_F(SecurityTest, RemovingAnAuthorityEndsItsCallersOpenConnections) {
  Sign("leaked", "sibling", {"read"});
  const Credentials files = Of({"node"}, {"ours", "sibling"});
  const Security node = AsShard(files);
  const auto server = Serve(node);
  BlockingRpc leaked(*Security::Load(Of({"leaked"})));
  BlockingRpc reader(*Security::Load(Of({"reader"})));
  ASSERT_TRUE(Ask(leaked, *server).ok());

  ASSERT_TRUE(WriteFile(files.ca, *ReadFile(Pem({"ours"}))).ok());
  RefreshUntil(node, [&] {
    EXPECT_TRUE(Ask(reader, *server).ok());
    return Ask(leaked, *server).status().code() == Code::kPermissionDenied;
  });
}

// It makes so many calls that the server stops taking them, and then sends nothing.
TEST_F(SecurityTest, ASilentCallerThatIsNoLongerTrustedGetsNoReplyAndItsWaitingCallsAreNotServed) {
  constexpr uint16_t kHeld = 52;
  constexpr size_t kCalls = 2100;
  constexpr size_t kTakenCalls = 2049;
  Sign("leaked", "sibling", {"read"});
  const Credentials files = Of({"node"}, {"ours", "sibling"});
  const Security node = AsShard(files);
  EventLoop loop("node");
  Server server(loop, node);
  std::vector<Responder> held;
  std::atomic<size_t> served = 0;
  server.Handle(kHeld, kAnyRight, [&](const Bytes&, const Responder& to) {
    held.push_back(to);
    ++served;
  });
  ASSERT_TRUE(server.Listen("127.0.0.1:0").ok());
  std::atomic<size_t> answered = 0;
  std::atomic<size_t> ended = 0;
  BlockingRpc asker(*Security::Load(Of({"leaked"})));
  BlockingRpc flooder(*Security::Load(Of({"leaked"})));
  const auto call = [&](BlockingRpc& rpc) {
    rpc.async().Call(server.address(), kHeld, Bytes(), kPatience, [&](const Result<Bytes>& reply) {
      answered += reply.ok() ? 1 : 0;
      ++ended;
    });
  };
  call(asker);
  RefreshUntil(node, [&] { return served == 1; });
  for (size_t i = 0; i < kCalls; ++i) call(flooder);
  RefreshUntil(node, [&] { return served == 1 + kTakenCalls; });

  ASSERT_TRUE(WriteFile(files.ca, *ReadFile(Pem({"ours"}))).ok());
  RefreshUntil(node, [&] { return node.keys()->authorities.size() == 1; });
  std::this_thread::sleep_for(10s);  // the longest that a review is good for
  loop.Call([&] { std::exchange(held, {}).front().Reply(Empty()); });
  RefreshUntil(node, [&] { return ended == 1 + kCalls || served > 1 + kTakenCalls; });
  EXPECT_EQ(answered, 0);
  EXPECT_EQ(served, 1 + kTakenCalls);
  loop.Call([&] { held.clear(); });
}

TEST_F(SecurityTest, AFullServerKeepsAFewPlacesForAdministrators) {
  Sign("admin", "ours", {"admin"});
  const auto server = Serve(AsShard(Of({"node"})));
  const TestMemoryLimit limit(/*mebibytes=*/128, /*used_mebibytes=*/125);
  // Each is a caller of its own, so none gives way.
  std::array<ConnectionQuota::Place, 64> rankers;
  for (size_t i = 0; i < rankers.size(); ++i)
    ASSERT_TRUE(ConnectionQuota::OfProcess().Admit(rankers[i], Fd(), "ranker", Cat(i)).ok());
  EXPECT_THAT(Ask(Of({"reader"}), *server).status().message(), HasSubstr("no more than"));
  const Security admin = *Security::Load(Of({"admin"}));
  std::deque<BlockingRpc> commands;
  for (int i = 0; i < 5; ++i) EXPECT_EQ(Ask(commands.emplace_back(admin), *server).ok(), i < 4);
  commands.pop_front();
  RefreshUntil(admin, [&] { return Ask(commands.back(), *server).ok(); });
}

TEST_F(SecurityTest, AClockThatIsSetBackPutsOffNoReview) {
  Sign("leaked", "sibling", {"read"});
  const Credentials files = Of({"node"}, {"ours", "sibling"});
  const Security node = AsShard(files);
  const auto server = Serve(node);
  BlockingRpc leaked(*Security::Load(Of({"leaked"})));
  ASSERT_TRUE(Ask(leaked, *server).ok());

  wall_clock_step_s = -3600;
  EXPECT_TRUE(WriteFile(files.ca, *ReadFile(Pem({"ours"}))).ok());
  RefreshUntil(node, [&] { return Ask(leaked, *server).status().code() == Code::kPermissionDenied; });
  wall_clock_step_s = 0;
}

TEST_F(SecurityTest, ARootThatCrossSignedTheBundledChainLetsNobodyIn) {
  Sign("old-root", "old-root");
  Renew("root", "crossed", -kDay, kDay, "old-root");
  Sign("elder", "old-root", {"admin"});
  for (const Names& chain : {Names{"node", "ours", "crossed"},
                             {"node", "ours", "root", "crossed"},
                             {"node", "ours", "sibling", "crossed"}}) {
    const Security node = AsShard(Of(chain, {"old-root", "root"}));
    EXPECT_TRUE(Ask(Of({"reader"}), *Serve(node)).ok());
    EXPECT_FALSE(node.VerifyClient(*ReadFile(Pem({"elder"}))).ok()) << chain[2];
  }
}

TEST_F(SecurityTest, RootsThatSignedEachOtherLeaveTheOwnIssuerTrusted) {
  Sign("old-root", "old-root");
  Renew("root", "crossed", -kDay, kDay, "old-root");
  Renew("old-root", "crossed-back", -kDay, kDay, "root");
  Sign("direct-node", "root", {"node"});
  Sign("direct-reader", "root", {"read"});
  Sign("elder", "old-root", {"admin"});
  const Security node = AsShard(Of({"direct-node", "crossed", "crossed-back"}, {"old-root", "root"}));
  EXPECT_TRUE(node.VerifyClient(*ReadFile(Pem({"direct-reader"}))).ok());
  EXPECT_FALSE(node.VerifyClient(*ReadFile(Pem({"elder"}))).ok());
}

TEST_F(SecurityTest, AClientThatListsOnlyTheServersAuthorityTakesItsRenewal) {
  Sign("first", "sibling", {"read"});
  Sign("second", "sibling", {"read"});
  const Credentials files = Of({"first"}, {"ours"});
  const Security client = *Security::Load(files);
  Overwrite(files, Of({"second"}, {"ours"}));
  RefreshUntil(client, [&] { return client.keys()->own.holder == "second"; });
}

TEST_F(SecurityTest, AClientThatListsItsOwnAuthorityTakesNoRenewalFromAnother) {
  Sign("outsider", "sibling", {"read"});
  const Credentials files = Of({"reader"});
  const Security client = *Security::Load(files);
  Overwrite(files, Of({"outsider"}));
  RefreshUntil(client, [&] { return client.CheckFiles().message().find("not valid") != std::string::npos; });
  EXPECT_EQ(client.keys()->own.holder, "reader");
}

TEST_F(SecurityTest, AStarAloneCoversAllModels) {
  Sign("every", "ours", {"admin", "model:*"});
  Sign("every-reader", "ours", {"read", "model:*"});
  Sign("some", "ours", {"admin", "model:a*"});
  const Security node = AsShard(Of({"node"}));
  const auto covers_all = [&](const char* name) {
    return node.VerifyClient(*ReadFile(Pem({name})))->models.all();
  };
  EXPECT_TRUE(covers_all("every"));
  EXPECT_TRUE(covers_all("every-reader"));
  EXPECT_FALSE(covers_all("some"));
  EXPECT_FALSE(covers_all("reader"));
}

}  // namespace
}  // namespace sheaf
