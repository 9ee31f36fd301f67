// A tiny workload whose right answers can be worked out by hand.
#pragma once

#include <string>
#include <vector>

#include "base/file.h"
#include "base/status.h"
#include "bench/npy.h"
#include "bench/workload.h"

namespace sheaf::bench {

// Table "dense" has one-byte rows and no ids.npy; table "sparse" has two-byte rows.
//
//        dense                      sparse
//   v1   0:a 1:b 2:c                7:AA  MAX:BB
//   v2   carried over               7:CC  MAX deleted  9:DD     (a delta)
//   v3   0:x                        carried over                (full)
//
// Request 0 is dense {2, 0, 5}, sparse {7, MAX, 9}. Request 1 is dense {}, sparse {7, 7}.
class TestWorkload {
 public:
  TestWorkload() {
    WriteRows("v1/dense", 1, "abc");
    WriteRows("v1/sparse", 2, "AABB");
    WriteIds("v1/sparse/ids.npy", {7, UINT64_MAX});
    WriteRows("v2/sparse", 2, "CCDD");
    WriteIds("v2/sparse/ids.npy", {7, 9});
    WriteIds("v2/sparse/deleted.npy", {UINT64_MAX});
    WriteRows("v3/dense", 1, "x");
    Write<uint32_t>("requests/lengths.npy", "<u4", {2, 2}, {3, 3, 0, 2});
    WriteIds("requests/ids.npy", {2, 0, 5, 7, UINT64_MAX, 9, 7, 7});
  }

  template <class T>
  void Write(const std::string& file, const char* type, const std::vector<uint64_t>& shape,
             const std::vector<T>& values) const {
    SHEAF_CHECK(WriteNpy(path() / file, type, shape, std::as_bytes(std::span(values))).ok());
  }
  void WriteIds(const std::string& file, const std::vector<uint64_t>& ids) const {
    Write(file, "<u8", {ids.size()}, ids);
  }

  std::filesystem::path path() const { return dir_.path(); }
  Result<Workload> Open() const {
    SHEAF_TRY(WriteWorkloadSpec(path(), spec));
    return Workload::Open(path());
  }

  // No machine is slow enough to miss this deadline.
  WorkloadSpec spec{.name = "tiny",
                    .duration_s = 3,
                    .deadline_ms = 30'000,
                    .tables = {{"dense", {1, ElementType::kUint8}}, {"sparse", {2, ElementType::kUint8}}},
                    .versions = {{"v1", false, {}}, {"v2", true, 1}, {"v3", false, 2}}};

 private:
  void WriteRows(const std::string& table, uint64_t dim, const std::string& bytes) const {
    Write(table + "/vectors.npy", "|u1", {bytes.size() / dim, dim},
          std::vector<char>(bytes.begin(), bytes.end()));
  }

  TempDir dir_;
};

}  // namespace sheaf::bench
