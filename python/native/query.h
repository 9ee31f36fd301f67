// A Python request in the form that the client takes.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "bindings.h"
#include "sheaf/client.h"

namespace sheaf::python {

// Holds nothing of Python's, so any thread may use and destroy it.
struct Query {
  std::shared_ptr<const std::vector<std::string>> tables;
  std::vector<uint32_t> lengths;
  std::span<const uint64_t> ids;  // in `own_ids`, or borrowed
  Buffer own_ids;
  std::chrono::microseconds deadline{};
  uint64_t min_version = 0;
  bool allow_partial = false;
  bool timing = false;
  bool pooled = false;
  std::vector<PooledFeature> pooled_features;
  std::vector<uint32_t> bag_lengths;
  std::vector<float> weights;

  Request request() const {
    return {*tables, lengths, ids, deadline, min_version, allow_partial, {}, timing};
  }
  // Adds a copy of `more` to `ids`, none of which are borrowed. If it must grow, it makes room for
  // `expected`.
  void Append(std::span<const uint64_t> more, size_t expected);
};

// A query, and the part of it that needs the GIL.
struct ParsedQuery {
  Query query;
  nb::tuple names;
  nb::object lender;  // owns the IDs, if they are borrowed

  // Takes the query, with IDs of its own.
  Query Detach();
};

// Needs the GIL. A ranker names the same tables in every request, so the last request's names are kept.
class QueryParser {
 public:
  // `request` is a Jagged or a mapping. Raises if any argument is wrong.
  ParsedQuery Parse(nb::handle request, nb::handle deadline_ms, nb::handle min_version,
                    nb::handle allow_partial, nb::handle timing);

 private:
  void ParseDict(nb::handle request, ParsedQuery& parsed);
  void ParseJagged(nb::handle request, ParsedQuery& parsed);
  void SetNames(std::span<const nb::object> names, ParsedQuery& parsed);

  nb::object jagged_type_ = nb::module_::import_("sheaf.client").attr("Jagged");
  nb::object pooled_type_ = nb::module_::import_("sheaf.client").attr("Pooled");
  nb::tuple names_;
  std::shared_ptr<const std::vector<std::string>> tables_ = std::make_shared<std::vector<std::string>>();
};

}  // namespace sheaf::python
