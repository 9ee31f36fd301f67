// What is done to models and versions without sending rows.
#include <nanobind/stl/map.h>
#include <nanobind/stl/set.h>
#include <nanobind/stl/vector.h>

#include "long_calls.h"
#include "writer/control_link.h"
#include "writer/guarded_publisher.h"

namespace sheaf::python {
namespace {

template <class Work>
auto WithControl(const Target& target, const Work& work) {
  const PublisherOptions options = OptionsFor(target);
  return RunWithoutGil([&]() -> std::invoke_result_t<Work, ControlClient&> {
    SHEAF_ASSIGN(const auto link, UnlessShort(Code::kNoSpace, [&] { return ControlLink::Connect(options); }));
    return UnlessShort(Code::kUnknownOutcome, [&] { return work(link->control()); });
  });
}

uint64_t Restore(const Target& target, bool promote, uint64_t to, std::optional<uint64_t> base,
                 const std::string& key, const std::set<std::string>& tables) {
  const BeginDraft request{.key = key,
                           .kind = promote ? DraftKind::kPromotion : DraftKind::kRollback,
                           .base = base,
                           .rollback_to = to,
                           .restored = tables};
  const auto publish = [&](ControlClient& control) -> Result<Published> {
    SHEAF_ASSIGN(const uint64_t version, control.BeginAndCommit(request));
    return Published{.version = version};
  };
  return WithControl(target, publish)->version;
}

void Change(const Target& target, uint64_t version, uint8_t action) {
  std::ignore = WithControl(
      target, [&](ControlClient& control) { return control.Change(version, VersionAction{action}); });
}

void Keep(const Target& target, int64_t every_s, int64_t for_s) {
  std::ignore = WithControl(target, [&](ControlClient& control) {
    return control.Keep({.by_age = KeepByAge{every_s, for_s}}).status();
  });
}

// For the model, and then for each successor.
nb::list Erase(const Target& target, const std::map<std::string, Ids>& ids, bool lift, bool lift_all,
               uint32_t min_copies) {
  EraseOptions options{.lift = lift, .lift_all = lift_all, .min_copies = min_copies};
  for (const auto& [table, own] : ids) options.ids[table].assign(own.data(), own.data() + own.size());
  const PublisherOptions connection = OptionsFor(target);
  const Erased erased = *RunWithoutGil([&]() -> Result<Erased> {
    SHEAF_ASSIGN(const auto publisher, Publisher::Connect(connection));
    return publisher->Erase(options);
  });
  nb::list outcomes;
  const auto add = [&](const Erased& one) {
    outcomes.append(nb::make_tuple(one.model, one.version, one.rows, one.retained));
  };
  add(erased);
  for (const Erased& successor : erased.successors) add(successor);
  return outcomes;
}

void Drop(const Target& target, bool force) {
  std::ignore =
      WithControl(target, [&](ControlClient& control) { return control.Drop(std::get<1>(target), force); });
}

nb::list List(const Target& target) {
  const ClusterStatus status = *WithControl(target, [](ControlClient& control) -> Result<ClusterStatus> {
    SHEAF_ASSIGN(ClusterStatus found, control.GetStatus());
    SHEAF_TRY(CheckKnowsVersions(found));
    return found;
  });
  nb::list models;
  for (const ModelStatus& model : status.models)
    models.append(nb::make_tuple(model.name, model.version, model.meta));
  return models;
}

}  // namespace

void BindModels(nb::module_& module) {
  module.def("restore", Restore, nb::arg(), nb::arg(), nb::arg(), nb::arg().none(), nb::arg(), nb::arg());
  module.def("keep_versions", Keep);
  module.def("change_version", Change);
  module.def("erase", Erase);
  module.def("drop_model", Drop);
  module.def("list_models", List);
}

}  // namespace sheaf::python
