// A local cluster for one test, driven as a user would drive it.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/status.h"
#include "base/subprocess.h"
#include "cluster/local_cluster.h"
#include "etcd/etcd_client.h"

#define ASSERT_OK(expression) ASSERT_EQ(::sheaf::StatusOf(expression).ToString(), "ok")

namespace sheaf {

using Arguments = std::vector<std::string>;

// Runs the `sheaf` program.
ProgramOutput Sheaf(Arguments arguments, std::string_view input = {});

void PrintTo(const ProgramOutput& output, std::ostream* stream);

MATCHER_P(Prints, text, "") { return arg.exit_code == 0 && arg.out.find(text) != std::string::npos; }
MATCHER(Succeeds, "") { return arg.exit_code == 0; }
MATCHER_P(FailsWith, text, "") { return arg.exit_code == 1 && arg.err.find(text) != std::string::npos; }

// Polls until `condition` holds. False if it still does not after a time that only a hang would take.
bool Eventually(const std::function<bool()>& condition);

// Laid out but not started. The destructor stops it, prints its logs if the test failed, and removes it.
class TestCluster {
 public:
  explicit TestCluster(const LocalClusterOptions& options);
  TestCluster(const TestCluster&) = delete;
  TestCluster& operator=(const TestCluster&) = delete;
  ~TestCluster();

  LocalCluster* operator->() { return &cluster_; }
  std::string dir() const { return cluster_.dir(); }

  // sheaf COMMAND --cluster DIR --json ARGUMENTS
  ProgramOutput Run(const std::string& command, Arguments arguments = {}, std::string_view input = {}) const;
  // sheaf cluster COMMAND --dir DIR ARGUMENTS
  ProgramOutput Control(const std::string& command, Arguments arguments = {}) const;

  // A version folder with the table "t": the IDs 0 to rows - 1, where ID i has the two bytes {mark, i % 256}.
  std::string WriteVersion(uint8_t mark, uint32_t rows = 256) const;
  // Whether a lookup of all those IDs gives exactly those rows, under this version number.
  ::testing::AssertionResult Serves(uint64_t version, uint8_t mark, Arguments flags = {},
                                    uint32_t rows = 256) const;

  // Kills the processes and erases their data folders.
  void Wipe(const std::vector<std::string>& names);
  std::vector<std::string> Names(ProcessRole role) const { return NamesOf(cluster_.WithRole(role)); }
  EtcdOptions Etcd() const;

 private:
  TempDir temp_;
  LocalCluster cluster_;
};

}  // namespace sheaf
