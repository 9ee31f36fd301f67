#include <string_view>

#include "base/status.h"
#include "bindings.h"
#define SHEAF_IMPORTS_NUMPY
#include "numpy_api.h"

namespace sheaf::python {
namespace {

constexpr double kLongestWaitMs = 24 * 3600 * 1000.0;

}  // namespace

std::chrono::microseconds FromMilliseconds(double milliseconds) {
  if (!(milliseconds > 0 && milliseconds <= kLongestWaitMs)) {
    RaiseIfFailed(Error(Code::kInvalidArgument, "a time limit must be above 0 and at most a day, not ",
                        milliseconds, " ms"));
  }
  return std::chrono::ceil<std::chrono::microseconds>(
      std::chrono::duration<double, std::milli>(milliseconds));
}

nb::object Text(std::string_view text) {
  return nb::steal(PyUnicode_DecodeUTF8(text.data(), static_cast<Py_ssize_t>(text.size()), "replace"));
}

nb::object ExceptionFor(const Status& failure) {
  return nb::module_::import_("sheaf.errors")
      .attr("error_for")(Text(CodeName(failure.code())), Text(failure.message()));
}

void RaiseIfFailed(const Status& status) {
  if (status.ok()) return;
  const nb::object exception = ExceptionFor(status);
  PyErr_SetObject(exception.type().ptr(), exception.ptr());
  throw nb::python_error();
}

}  // namespace sheaf::python

NB_MODULE(_native, module) {
  if (_import_array() != 0) throw nanobind::python_error();
  nanobind::set_leak_warnings(false);  // a daemon thread may hold objects at exit
  module.attr("__version__") = SHEAF_VERSION;
  sheaf::python::BindInput(module);
  sheaf::python::BindLookups(module);
  sheaf::python::BindWriter(module);
  sheaf::python::BindModels(module);
}
