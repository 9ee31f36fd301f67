// What the calls that publish and verify share. Each releases the GIL, and takes it back a few times a second
// to notice Ctrl-C.
#pragma once

#include <nanobind/ndarray.h>
#include <nanobind/stl/map.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/tuple.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <tuple>

#include "base/status.h"
#include "bindings.h"
#include "model/model_name.h"
#include "sheaf/writer.h"

namespace sheaf::python {

using Ids = nb::ndarray<const uint64_t, nb::ndim<1>, nb::c_contig, nb::device::cpu>;
using Rows = nb::ndarray<const uint8_t, nb::ndim<2>, nb::c_contig, nb::device::cpu>;
// Key, label, base; whether to allow shrinking, reshaping, numbering and similar names; hold, metadata, the
// predecessor, the writer, the least copies, whether to retire early, the lanes and whether they are whole.
using OptionFields = std::tuple<std::string, std::string, std::optional<uint64_t>, bool, bool, bool, bool,
                                bool, Metadata, std::string, std::string, uint32_t, bool,
                                std::optional<uint32_t>, bool, uint32_t, std::optional<uint64_t>>;
// The cluster, the model, and the patience in milliseconds.
using Target = std::tuple<std::string, std::string, double>;

// Logs notices, and calls `on_progress` with the counts a few times a second. If that raises, the exception
// stays pending, and stops the work as Ctrl-C does.
std::function<void(const Progress&)> ReportTo(nb::handle on_progress);

PublisherOptions OptionsFor(const Target& target);
PublishOptions OptionsOf(const OptionFields& fields);

}  // namespace sheaf::python
