// Who is let in, and to do what. etcd's side of this is in etcd_test.cc.
#include "net/server.h"
#include "pki/certificates.h"
#include "test_cluster.h"

namespace sheaf {
namespace {

// Runs a command with the cluster's addresses and these security settings.
ProgramOutput RunAs(TestCluster& cluster, const std::string& security, const std::string& command,
                    Arguments arguments) {
  const std::string admin = *ReadFile(cluster->ClientConfigPath());
  const std::string path = cluster.dir() + "/caller.toml";
  EXPECT_TRUE(WriteFile(path, admin.substr(0, admin.find("tls_ca")) + security).ok());
  arguments.insert(arguments.begin(), {command, "--cluster", path, "--json"});
  return Sheaf(std::move(arguments));
}

std::string Holder(const std::string& stem) {
  return Cat("tls_ca = 'certs/ca.pem'\ntls_cert = '", stem, ".pem'\ntls_key = '", stem, ".key'\n");
}

TEST(RightsTest, EachCommandNeedsItsRight) {
  TestCluster cluster({.shards = 1, .routers = 1});
  ASSERT_OK(cluster->Up());
  const std::string reader = Holder("certs/reader");
  const std::string publisher = Holder("certs/publisher");
  const std::string version = cluster.WriteVersion(0xa1);

  EXPECT_THAT(RunAs(cluster, reader, "publish", {version}), FailsWith("permission_denied"));
  EXPECT_THAT(RunAs(cluster, publisher, "init", {"--if-new"}), FailsWith("permission_denied"));
  EXPECT_THAT(RunAs(cluster, Holder("certs/router"), "publish", {version}), FailsWith("permission_denied"));
  EXPECT_THAT(RunAs(cluster, Holder("certs/node"), "publish", {version}), FailsWith("permission_denied"));
  ASSERT_THAT(RunAs(cluster, publisher, "publish", {version}), Prints(R"({"version": 1})"));
  EXPECT_THAT(RunAs(cluster, reader, "lookup", {"t=1"}), Prints("a101"));
  EXPECT_THAT(RunAs(cluster, reader, "lookup", {"--direct", "t=1"}), Prints("a101"));
  EXPECT_THAT(RunAs(cluster, reader, "rollback", {"--to", "1"}), FailsWith("permission_denied"));
  EXPECT_THAT(RunAs(cluster, publisher, "rebalance", {}), FailsWith("permission_denied"));
  EXPECT_THAT(RunAs(cluster, publisher, "drain", {"shard-0-0"}), FailsWith("permission_denied"));

  ASSERT_THAT(Sheaf({"certs", "--dir", cluster->CertsDir(), "--name", "blind", "--right", "publish"}),
              Succeeds());
  EXPECT_THAT(RunAs(cluster, Holder("certs/blind"), "lookup", {"t=1"}), FailsWith("permission_denied"));
  EXPECT_THAT(RunAs(cluster, Holder("certs/blind"), "lookup", {"--direct", "t=1"}),
              FailsWith("permission_denied"));
  EXPECT_THAT(RunAs(cluster, reader, "status", {}), Prints(R"({"version": 1,)"));
}

TEST(RightsTest, OnlyAnAdministratorErasesAndNoReaderSeesWhat) {
  TestCluster cluster({.shards = 1, .routers = 0});
  ASSERT_OK(cluster->Up());
  const std::string reader = Holder("certs/reader");
  const std::string publisher = Holder("certs/publisher");
  const std::string version = cluster.WriteVersion(0xa1);
  ASSERT_THAT(cluster.Run("publish", {version}), Succeeds());
  EXPECT_THAT(RunAs(cluster, publisher, "erase", {"t=1"}), FailsWith("permission_denied"));
  ASSERT_THAT(cluster.Run("erase", {"t=1"}), Succeeds());
  EXPECT_THAT(RunAs(cluster, publisher, "erase", {"--lift", "t=1"}), FailsWith("permission_denied"));
  EXPECT_THAT(RunAs(cluster, publisher, "verify", {version}), Prints(R"("erased": 1)"));
  EXPECT_THAT(RunAs(cluster, reader, "verify", {version}).err, testing::HasSubstr("cannot tell whether"));

  // An export's list is news only to another model.
  const std::string out = cluster.dir() + "/out";
  ASSERT_THAT(RunAs(cluster, publisher, "export", {out}), Succeeds());
  EXPECT_THAT(RunAs(cluster, publisher, "publish", {out}), Succeeds());
  ASSERT_THAT(cluster.Run("erase", {"--lift", "t=1"}), Succeeds());
  EXPECT_THAT(RunAs(cluster, publisher, "publish", {out}), FailsWith("needs the admin right"));
}

TEST(RightsTest, TheAdminRightAloneChangesNoVersionOrDraft) {
  TestCluster cluster({.shards = 1, .routers = 0});
  ASSERT_OK(cluster->Up());
  ASSERT_THAT(cluster.Run("publish", {cluster.WriteVersion(0xa1)}), Succeeds());
  ASSERT_THAT(cluster.Run("publish", {"--hold", cluster.WriteVersion(0xb2)}), Succeeds());
  ASSERT_THAT(Sheaf({"certs", "--dir", cluster->CertsDir(), "--name", "operator", "--right", "admin"}),
              Succeeds());
  const std::string admin = Holder("certs/operator");
  EXPECT_THAT(RunAs(cluster, admin, "discard", {"--version", "2"}), FailsWith("permission_denied"));
  EXPECT_THAT(RunAs(cluster, admin, "rebalance", {}), FailsWith("permission_denied"));
  EXPECT_THAT(cluster.Run("status"), Prints(R"("drafts": [])"));
}

TEST(RightsTest, WithNoLeaderStatusDoesNotTakeARefusalOfItsCallerForAnOutage) {
  TestCluster cluster({.shards = 1, .routers = 0});
  ASSERT_OK(cluster->Up());
  ASSERT_THAT(cluster.Run("publish", {cluster.WriteVersion(0xa1)}), Succeeds());
  ASSERT_THAT(Sheaf({"certs", "--dir", cluster->CertsDir(), "--name", "operator", "--right", "admin"}),
              Succeeds());
  ASSERT_OK(cluster->Stop({"controller-0", "controller-1", "controller-2"}));
  const ProgramOutput status = RunAs(cluster, Holder("certs/operator"), "status", {});
  EXPECT_THAT(status, Prints(R"("unavailable": 0)"));
  EXPECT_THAT(status, Prints("its copies were not checked"));

  const std::string wrong = cluster.dir() + "/wrong";
  ASSERT_THAT(Sheaf({"certs", "--dir", wrong, "--cluster-name", cluster->name()}), Succeeds());
  ASSERT_OK(cluster->Stop({"shard-0-2"}));
  EventLoop loop("stranger");
  Server stranger(loop,
                  *Security::LoadForServer(
                      {.ca = wrong + "/ca.pem", .cert = wrong + "/node.pem", .key = wrong + "/node.key"},
                      Role::kShard, "shard-0-2"));
  ASSERT_OK(stranger.Listen(cluster->Find("shard-0-2")->address()));
  EXPECT_THAT(RunAs(cluster, Holder("certs/operator"), "status", {}), Prints(R"("under_replicated": 1)"));
}

TEST(RightsTest, WithNoLeaderStatusShowsJustTheModelsThatItsCallerHasRightsTo) {
  TestCluster cluster({.shards = 1, .routers = 0});
  ASSERT_OK(cluster->Up());
  for (const char* model : {"ctr-1", "secret"})
    ASSERT_THAT(cluster.Run("publish", {"--model", model, cluster.WriteVersion(0xa1)}), Succeeds());
  ASSERT_THAT(
      Sheaf({"certs", "--dir", cluster->CertsDir(), "--name", "team", "--right", "read", "--model", "ctr-*"}),
      Succeeds());
  ASSERT_OK(cluster->Stop({"controller-0", "controller-1", "controller-2"}));
  const ProgramOutput status = RunAs(cluster, Holder("certs/team"), "status", {});
  EXPECT_THAT(status, Prints("ctr-1"));
  EXPECT_THAT(status, testing::Not(Prints("secret")));
}

TEST(RightsTest, ClientsWorksForAnyModelAndHidesOthersErrors) {
  TestCluster cluster({.shards = 1, .routers = 0});
  ASSERT_OK(cluster->Up());
  ASSERT_THAT(cluster.Run("publish", {cluster.WriteVersion(0xa1)}), Succeeds());
  ASSERT_THAT(Sheaf({"certs", "--dir", cluster->CertsDir(), "--name", "search", "--right", "read", "--model",
                     "search-*"}),
              Succeeds());
  ASSERT_THAT(cluster.Run("limit", {"reader", "--ids-per-s", "0"}), Succeeds());
  ASSERT_TRUE(Eventually([&] {
    std::ignore = RunAs(cluster, Holder("certs/reader"), "lookup", {"t=1"});
    return testing::Value(cluster.Run("clients"), Prints(R"("last_error": {)"));
  }));
  EXPECT_THAT(RunAs(cluster, Holder("certs/search"), "clients", {}), Prints("needs rights to all models"));
}

TEST(RightsTest, ACallerWithoutThisClustersCertificateIsRefused) {
  TestCluster cluster({.shards = 1, .routers = 1});
  ASSERT_OK(cluster->Up());
  const std::string version = cluster.WriteVersion(0xa1);
  ASSERT_THAT(cluster.Run("publish", {version}), Succeeds());
  ASSERT_THAT(Sheaf({"certs", "--dir", cluster.dir() + "/other", "--cluster-name", cluster->name()}),
              Succeeds());

  for (const std::string& caller :
       {std::string("insecure = true\n"), Holder("other/admin"), Holder("certs/etcd/controller")}) {
    SCOPED_TRACE(caller);
    EXPECT_THAT(RunAs(cluster, caller, "lookup", {"t=1"}), FailsWith("permission_denied"));
    EXPECT_THAT(RunAs(cluster, caller, "lookup", {"--direct", "t=1"}), FailsWith("permission_denied"));
    EXPECT_THAT(RunAs(cluster, caller, "publish", {version}), FailsWith("permission_denied"));
    EXPECT_THAT(RunAs(cluster, caller, "status", {}), FailsWith("permission_denied"));
  }
  EXPECT_TRUE(cluster.Serves(1, 0xa1));
}

TEST(RightsTest, OldAndNewCertificatesMixWhileBothAuthoritiesAreTrusted) {
  TestCluster cluster({.shards = 1, .routers = 1});
  const std::string certs = cluster->CertsDir();
  const std::string fresh = cluster.dir() + "/fresh";
  ASSERT_OK(MakeClusterCertificates(fresh));
  const std::string new_authority = *ReadFile(fresh + "/ca.pem");
  ASSERT_OK(WriteFile(certs + "/ca.pem", *ReadFile(certs + "/ca.pem") + new_authority));
  ASSERT_OK(cluster->Up());
  ASSERT_THAT(cluster.Run("publish", {cluster.WriteVersion(0xa1)}), Succeeds());

  for (const char* file : {"/router.pem", "/router.key"})
    ASSERT_OK(WriteFile(certs + file, *ReadFile(fresh + file)));
  ASSERT_OK(cluster->Stop({"router-0"}));
  ASSERT_OK(cluster->Up());
  EXPECT_THAT(RunAs(cluster, Holder("certs/reader"), "lookup", {"t=1"}), Prints("a101"));
  EXPECT_THAT(RunAs(cluster, Holder("fresh/reader"), "lookup", {"t=1"}), Prints("a101"));

  ASSERT_OK(cluster->Down());
  for (const char* file : {"/ca.pem", "/node.pem", "/node.key", "/admin.pem", "/admin.key"}) {
    ASSERT_OK(WriteFile(certs + file, *ReadFile(fresh + file)));
  }
  ASSERT_OK(cluster->Start({"shard-0-0", "router-0"}));
  EXPECT_THAT(RunAs(cluster, Holder("fresh/reader"), "lookup", {"t=1"}), Prints("a101"));
  EXPECT_THAT(RunAs(cluster, Holder("certs/reader"), "lookup", {"t=1"}), FailsWith("permission_denied"));
}

}  // namespace
}  // namespace sheaf
