// An answer in memory that NumPy can view.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "bindings.h"
#include "long_calls.h"
#include "query.h"
#include "sheaf/client.h"

namespace sheaf::python {

// All rows, then one status for each ID, and for each bag if the rows are bags'. Any thread may fill or
// destroy one, without the GIL.
class Reply {
 public:
  // With `out`, the rows go there, and the reply holds only the statuses.
  void Fill(const Query& query, const Answer& answer, std::span<const Destination> out);
  // Likewise, but it only checks `out`, and keeps the rows for WriteTo().
  void Stage(const Query& query, const Answer& answer, std::span<const Destination> out);
  void WriteTo(std::span<const Destination> out) const;
  const Status& status() const { return status_; }
  uint64_t version() const { return version_; }

  // Adds the class, and the base of LookupResult, to the module.
  static void Bind(nb::module_& module);

 private:
  struct Feature {
    TableShape shape;
    uint32_t ids;
    size_t rows_at;
    size_t statuses_at;
    uint32_t rows;
    size_t row_statuses_at;
  };

  Status Copy(const Request& request, const Answer& answer, std::span<const Destination> out);
  Status Pool(const Query& query, const Answer& answer);
  // The fields of sheaf.Timing, or None.
  nb::object Timing() const;

  // These make views that keep `self` alive. NumPy has no bfloat16, so those rows are given as int16.
  static nb::object Rows(nb::handle_t<Reply> self, size_t feature);
  nb::object Dequantized(size_t feature, const python::Rows& rows) const;
  static nb::object Statuses(nb::handle_t<Reply> self, size_t feature);
  static nb::object RowStatuses(nb::handle_t<Reply> self, size_t feature);
  // Every feature's rows under its name; empty if a name repeats or a table is bfloat16.
  static nb::dict RowsByName(nb::handle_t<Reply> self, const nb::tuple& names);

  Status status_;
  uint64_t version_ = 0;
  bool complete_ = false;
  bool in_doubt_ = false;
  LookupStats stats_;
  std::optional<LookupTiming> timing_;
  Bytes data_;
  std::vector<Feature> features_;
};

}  // namespace sheaf::python
