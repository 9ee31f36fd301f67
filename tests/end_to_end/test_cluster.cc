#include "test_cluster.h"

#include <filesystem>
#include <iostream>
#include <thread>

#include "base/clock.h"
#include "cluster/etcd_member.h"

namespace sheaf {
namespace {

constexpr size_t kShownBytes = 1500;

std::string HexByte(uint32_t byte) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  return {kDigits[byte >> 4 & 0xf], kDigits[byte & 0xf]};
}

LocalCluster CreateIn(const TempDir& temp, const LocalClusterOptions& options) {
  // The odd name checks that no path passes through a shell or into a file unquoted.
  Result<LocalCluster> cluster =
      LocalCluster::Create(temp.path() + "/it's a \"$cluster\"", options, SHEAF_PROGRAM);
  EXPECT_EQ(cluster.status().ToString(), "ok");
  return *std::move(cluster);
}

}  // namespace

ProgramOutput Sheaf(Arguments arguments, std::string_view input) {
  arguments.insert(arguments.begin(), SHEAF_PROGRAM);
  return *RunAndCapture(arguments, input);
}

void PrintTo(const ProgramOutput& output, std::ostream* stream) {
  *stream << "exit code " << output.exit_code << "\nstdout: " << output.out.substr(0, kShownBytes)
          << "\nstderr: " << output.err.substr(0, kShownBytes);
}

bool Eventually(const std::function<bool()>& condition) {
  for (const Time give_up = Now() + 90s; Now() < give_up; std::this_thread::sleep_for(50ms)) {
    if (condition()) return true;
  }
  return false;
}

TestCluster::TestCluster(const LocalClusterOptions& options) : cluster_(CreateIn(temp_, options)) {}

TestCluster::~TestCluster() {
  EXPECT_EQ(cluster_.Down().ToString(), "ok");
  for (const LocalProcess& process : cluster_.processes()) {
    const Result<std::string> log = ReadFile(cluster_.LogPath(process.name));
    if (!log.ok()) continue;
    for (const char* report : {"Sanitizer:", "runtime error:"}) {
      EXPECT_THAT(*log, ::testing::Not(::testing::HasSubstr(report))) << process.name;
    }
    if (::testing::Test::HasFailure() && process.role != ProcessRole::kEtcd) {
      std::cerr << "---- " << process.name << "\n"
                << log->substr(log->size() - std::min(log->size(), kShownBytes));
    }
  }
}

ProgramOutput TestCluster::Run(const std::string& command, Arguments arguments,
                               std::string_view input) const {
  arguments.insert(arguments.begin(), {command, "--cluster", dir(), "--json"});
  return Sheaf(std::move(arguments), input);
}

ProgramOutput TestCluster::Control(const std::string& command, Arguments arguments) const {
  arguments.insert(arguments.begin(), {"cluster", command, "--dir", dir()});
  return Sheaf(std::move(arguments));
}

std::string TestCluster::WriteVersion(uint8_t mark, uint32_t rows) const {
  const std::string header = Cat("{'descr': '|u1', 'fortran_order': False, 'shape': (", rows, ", 2), }\n");
  std::string file = Cat("\x93NUMPY\x01", '\0', static_cast<char>(header.size()), '\0', header);
  for (uint32_t id = 0; id < rows; ++id) file += {static_cast<char>(mark), static_cast<char>(id)};
  std::string folder = Cat(temp_.path(), "/version-", uint32_t{mark});
  EXPECT_TRUE(MakeFolders(folder + "/t").ok());
  EXPECT_TRUE(WriteFile(folder + "/t/vectors.npy", file).ok());
  return folder;
}

::testing::AssertionResult TestCluster::Serves(uint64_t version, uint8_t mark, Arguments flags,
                                               uint32_t rows) const {
  std::string ids;
  std::string expected;
  for (uint32_t id = 0; id < rows; ++id) {
    ids += Cat(id, "\n");
    expected += Cat(id == 0 ? "" : ", ", R"({"id": ")", id, R"(", "status": "found", "hex": ")",
                    HexByte(mark), HexByte(id), "\"}");
  }
  flags.emplace_back("t=@-");
  const ProgramOutput output = Run("lookup", std::move(flags), ids);
  for (const char* in_doubt : {"false", "true"}) {  // Survivors serve too.
    const std::string head = Cat(R"({"version": )", version, R"(, "complete": true, "in_doubt": )", in_doubt);
    if (output.exit_code == 0 && output.out == Cat(head, R"(, "tables": {"t": [)", expected, "]}}\n"))
      return ::testing::AssertionSuccess();
  }
  return ::testing::AssertionFailure() << ::testing::PrintToString(output);
}

void TestCluster::Wipe(const std::vector<std::string>& names) {
  ASSERT_OK(cluster_.Kill(names));
  for (const std::string& name : names) std::filesystem::remove_all(cluster_.DataDir(name));
}

EtcdOptions TestCluster::Etcd() const {
  return EtcdOptionsFor(cluster_, cluster_.WithRole(ProcessRole::kEtcd));
}

}  // namespace sheaf
