// The contract of KvStore, held against both the fake and a real etcd; then etcd through faults.
#include <openssl/crypto.h>

#include <csignal>
#include <filesystem>
#include <thread>

#include "base/clock.h"
#include "etcd/fake_kv_store.h"
#include "pki/certificates.h"
#include "test_cluster.h"

namespace sheaf {
namespace {

KvTransaction Put(const std::string& key, const std::string& value) { return {.puts = {{key, value}}}; }

// A three-member etcd with mutual TLS, and nothing else running.
struct Etcd {
  Etcd() {
    EXPECT_EQ(cluster->Start(cluster.Names(ProcessRole::kEtcd)).ToString(), "ok");
    EXPECT_TRUE(Writes("first"));
  }

  bool Writes(const std::string& key) const {
    return Eventually([&] { return store->Commit(Put(key, "1")).outcome == KvOutcome::kCommitted; });
  }

  // Whether the member itself, with a quorum behind it, has the key.
  bool MemberHas(size_t member, const std::string& key) const {
    EtcdOptions options = cluster.Etcd();
    options.endpoints = {options.endpoints[member]};
    const auto alone = *ConnectToEtcd(options);
    bool has = false;
    EXPECT_TRUE(Eventually([&] {
      const auto entry = alone->Get(key);
      has = entry.ok() && entry->has_value();
      return entry.ok();
    }));
    return has;
  }

  TestCluster cluster{{.shards = 1, .replicas = 1, .routers = 0}};
  std::unique_ptr<KvStore> store = *ConnectToEtcd(cluster.Etcd());
};

void CheckTransactions(KvStore& store) {
  const KvTransaction create{.conditions = {{"k/a", 0}},
                             .puts = {{"k/a", {"\0\xff", 2}}, {"k/b", ""}, {"k0", "x"}}};
  const KvCommit created = store.Commit(create);
  ASSERT_EQ(created.outcome, KvOutcome::kCommitted);
  EXPECT_EQ(store.Commit(create).outcome, KvOutcome::kConflict);

  const KvRange range = *store.List("k/");
  ASSERT_EQ(range.entries.size(), 2U);
  EXPECT_EQ(range.revision, created.revision);
  EXPECT_EQ(range.entries[0].value, std::string("\0\xff", 2));
  EXPECT_EQ(range.entries[1].mod_revision, created.revision);

  const KvTransaction swap{
      .conditions = {{"k/a", created.revision}}, .puts = {{"k/a", "2"}}, .deletes = {"k/b"}};
  EXPECT_EQ(store.Commit(swap).revision, created.revision + 1);
  EXPECT_EQ(store.Commit(swap).outcome, KvOutcome::kConflict);
  EXPECT_FALSE(store.Get("k/b")->has_value());

  ASSERT_OK(store.Compact(created.revision + 1));
  ASSERT_OK(store.Compact(created.revision));
  EXPECT_FALSE(store.Compact(created.revision + 100).ok());
  EXPECT_EQ(store.Get("k/a")->value().value, "2");
}

void CheckLimits(KvStore& store) {
  EXPECT_EQ(store.Commit({.puts = {{"d", "1"}}, .deletes = {"d"}}).outcome, KvOutcome::kFailed);
  EXPECT_EQ(store.Commit(Put("big", std::string(kMaxTransactionBytes, 'x'))).error.code(), Code::kTooLarge);
  // Together these are more than gRPC receives by default.
  for (const char* key : {"big/1", "big/2", "big/3", "big/4"}) {
    EXPECT_EQ(store.Commit(Put(key, std::string(kMaxTransactionBytes - 5, 'x'))).outcome,
              KvOutcome::kCommitted);
  }
  EXPECT_EQ(store.List("big/")->entries.size(), 4U);
}

void CheckLeases(KvStore& store, const std::function<void()>& pass_time) {
  const LeaseId revoked = *store.GrantLease(600s);
  ASSERT_EQ(store.Commit({.puts = {{"held", "", revoked}}}).outcome, KvOutcome::kCommitted);
  EXPECT_EQ(store.Get("held")->value().lease, revoked);
  EXPECT_TRUE(*store.RenewLease(revoked));
  EXPECT_FALSE(*store.IsLeaseOverdue(revoked));
  ASSERT_OK(store.RevokeLease(revoked));
  ASSERT_OK(store.RevokeLease(revoked));
  EXPECT_FALSE(store.Get("held")->has_value());
  EXPECT_FALSE(*store.RenewLease(revoked));
  EXPECT_TRUE(*store.IsLeaseOverdue(revoked));
  EXPECT_EQ(store.Commit({.puts = {{"held", "", revoked}}}).outcome, KvOutcome::kFailed);

  ASSERT_EQ(store.Commit({.puts = {{"held", "", *store.GrantLease(2s)}}}).outcome, KvOutcome::kCommitted);
  EXPECT_TRUE(Eventually([&] {
    pass_time();
    return !store.Get("held")->has_value();
  }));
}

[[noreturn]] void ExitAndTellIfOpenSslIsTornDown() {
  OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CRYPTO_STRINGS, nullptr);
  OPENSSL_atexit([] { _Exit(1); });
  std::exit(0);
}

TEST(GrpcDeathTest, OpenSslStaysUsableWhileTheProgramExits) {
  EXPECT_EXIT(ExitAndTellIfOpenSslIsTornDown(), ::testing::ExitedWithCode(0), "");
}

TEST(KvStoreTest, TheFakeKeepsTheContract) {
  FakeKvStore store;
  CheckTransactions(store);
  CheckLimits(store);
  CheckLeases(store, [&] { store.AdvanceTime(1s); });
}

TEST(KvStoreTest, EtcdKeepsTheContract) {
  const Etcd etcd;
  CheckTransactions(*etcd.store);
  CheckLimits(*etcd.store);
  CheckLeases(*etcd.store, [] {});
}

// This takes a new connection.
void WriteWithoutEachMember(Etcd& etcd) {
  for (const std::string& member : etcd.cluster.Names(ProcessRole::kEtcd)) {
    ASSERT_OK(etcd.cluster->Signal(member, SIGSTOP));
    EXPECT_TRUE(etcd.Writes("without " + member));
    ASSERT_OK(etcd.cluster->Signal(member, SIGCONT));
    if (testing::Test::HasFailure()) return;
  }
}

TEST(EtcdTest, WritesGoOnWithAnyOneMemberPausedAndFailForCertainWithoutAQuorum) {
  Etcd etcd;
  WriteWithoutEachMember(etcd);
  ASSERT_OK(etcd.cluster->Kill({"etcd-0", "etcd-1"}));
  EXPECT_EQ(etcd.store->Commit(Put("never", "")).outcome, KvOutcome::kFailed);
  ASSERT_OK(etcd.cluster->Start({"etcd-0"}));
  EXPECT_FALSE(etcd.MemberHas(2, "never"));
}

TEST(EtcdTest, ErasedMembersRejoinAndKeepTheDataWhileOneDiskSurvives) {
  Etcd etcd;
  etcd.cluster.Wipe({"etcd-1"});
  ASSERT_OK(etcd.cluster->Start({"etcd-1"}));
  EXPECT_TRUE(etcd.MemberHas(1, "first"));

  // Started while the rest is down, it waits for them.
  ASSERT_OK(etcd.cluster->Down());
  etcd.cluster.Wipe({"etcd-0"});
  for (const std::string& member : etcd.cluster.Names(ProcessRole::kEtcd))
    ASSERT_OK(etcd.cluster->Start({member}));
  EXPECT_TRUE(etcd.MemberHas(0, "first"));

  etcd.cluster.Wipe({"etcd-1", "etcd-2"});
  ASSERT_OK(etcd.cluster->Start({"etcd-1", "etcd-2"}));
  EXPECT_TRUE(etcd.MemberHas(1, "first"));
  EXPECT_TRUE(etcd.MemberHas(2, "first"));

  etcd.cluster.Wipe({"etcd-0", "etcd-1"});  // The survivor is the last that each asks.
  ASSERT_OK(etcd.cluster->Start({"etcd-0", "etcd-1"}));
  EXPECT_TRUE(etcd.MemberHas(0, "first"));
  EXPECT_TRUE(etcd.MemberHas(1, "first"));

  etcd.cluster.Wipe(etcd.cluster.Names(ProcessRole::kEtcd));
  for (const std::string& member : etcd.cluster.Names(ProcessRole::kEtcd))
    ASSERT_OK(etcd.cluster->Start({member}));
  EXPECT_TRUE(etcd.Writes("anew"));
  EXPECT_FALSE(etcd.MemberHas(2, "first"));
}

TEST(EtcdTest, NoMemberIsAddedWhileAnotherHasNotStarted) {
  Etcd etcd;
  EtcdOptions options = etcd.cluster.Etcd();
  options.endpoints.resize(1);
  const auto add_at_port_of = [&](const std::string& idle) {
    return ReplaceEtcdMember(options, "https://" + etcd.cluster->Find(idle)->address());
  };
  ASSERT_TRUE(Eventually([&] { return add_at_port_of("controller-0").ok(); }));
  EXPECT_TRUE(
      Eventually([&] { return add_at_port_of("controller-1").status().message().ends_with("is joining"); }));
  EXPECT_EQ(ListEtcdMembers(options)->size(), 4U);
}

TEST(EtcdTest, OnlyAControllersCertificateIsLetIn) {
  Etcd etcd;
  const TempDir other;
  ASSERT_OK(MakeClusterCertificates(other.path()));
  const CertificateFiles admin = CertificateFilesOf(etcd.cluster->CertsDir(), "admin");
  const CertificateFiles stranger = CertificateFilesOf(other.path() + "/etcd", "controller");
  const EtcdOptions good = etcd.cluster.Etcd();
  const std::vector<EtcdOptions> refused = {
      {.endpoints = good.endpoints, .insecure = true},
      {good.endpoints, false, good.ca_path, "/dev/null", "/dev/null"},  // no certificate
      {good.endpoints, false, good.ca_path, admin.cert, admin.key},
      {good.endpoints, false, good.ca_path, stranger.cert, stranger.key}};
  {
    std::vector<std::jthread> callers;  // Each keeps trying for a few seconds.
    for (const EtcdOptions& options : refused) {
      callers.emplace_back(
          [&] { EXPECT_FALSE((*ConnectToEtcd(options))->Get("first").ok()) << options.cert_path; });
    }
  }
  EXPECT_TRUE(etcd.MemberHas(0, "first"));
}

void Overwrite(const std::string& path, const std::string& with) {
  std::filesystem::copy_file(with, path, std::filesystem::copy_options::overwrite_existing);
}

TEST(EtcdTest, HalfOfARenewedPairIsNotTaken) {
  Etcd etcd;
  // After a round of failures the client would go back to the old pair anyway, so no round may end.
  EtcdOptions options = etcd.cluster.Etcd();
  for (size_t i = 0; i < 300'000; ++i) options.endpoints.push_back(options.endpoints[i]);
  etcd.store = *ConnectToEtcd(options);
  Overwrite(etcd.cluster.Etcd().key_path, CertificateFilesOf(etcd.cluster->CertsDir(), "controller").key);
  WriteWithoutEachMember(etcd);
}

TEST(EtcdTest, APairThatEtcdRefusesIsReportedAndGivesWayToTheLastThatWorked) {
  Etcd etcd;
  for (const std::string& trouble : InspectEtcd(etcd.cluster.Etcd()).troubles)
    EXPECT_EQ(trouble.find("etcd_cert"), std::string::npos);
  const CertificateFiles wrong = CertificateFilesOf(etcd.cluster->CertsDir(), "controller");
  Overwrite(etcd.cluster.Etcd().key_path, wrong.key);
  Overwrite(etcd.cluster.Etcd().cert_path, wrong.cert);
  WriteWithoutEachMember(etcd);
  EXPECT_TRUE(Eventually([&] {
    const std::vector<std::string> findings = InspectEtcd(etcd.cluster.Etcd()).troubles;
    return !findings.empty() && findings.back().find("etcd_cert") != std::string::npos;
  }));
}

TEST(EtcdTest, AnAuthorityThatWasRemovedIsNotFallenBackOn) {
  Etcd etcd;
  Overwrite(etcd.cluster.Etcd().ca_path + ".own", etcd.cluster.Etcd().ca_path);
  EtcdOptions options = etcd.cluster.Etcd();
  options.ca_path += ".own";
  const std::unique_ptr<KvStore> store = *ConnectToEtcd(options);
  ASSERT_TRUE(Eventually([&] { return store->Get("first").ok(); }));
  Overwrite(options.ca_path, etcd.cluster->CertsDir() / "ca.pem");
  ASSERT_OK(etcd.cluster->Kill(etcd.cluster.Names(ProcessRole::kEtcd)));
  EXPECT_FALSE(store->Get("first").ok());
  ASSERT_OK(etcd.cluster->Start(etcd.cluster.Names(ProcessRole::kEtcd)));
  ASSERT_TRUE(etcd.Writes("second"));
  EXPECT_FALSE(store->Get("first").ok());
}

TEST(EtcdRelease, ThoseBelowTheMakersAdviceAreUnsafe) {
  for (const char* release : {"3.3.27", "3.4.3", "3.4.21", "3.5.0", "3.5.5"})
    EXPECT_TRUE(IsUnsafeEtcdRelease(release));
  for (const char* release : {"3.4.22", "3.5.6", "3.5.11", "3.6.0"})
    EXPECT_FALSE(IsUnsafeEtcdRelease(release));
}

}  // namespace
}  // namespace sheaf
