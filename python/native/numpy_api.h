// NumPy's C interface, which reads and makes arrays several times faster than the buffer protocol and slices
// do.
#pragma once

#define NPY_NO_DEPRECATED_API NPY_1_23_API_VERSION
#define PY_ARRAY_UNIQUE_SYMBOL sheaf_numpy_api
#ifndef SHEAF_IMPORTS_NUMPY
#define NO_IMPORT_ARRAY
#endif
#include <numpy/arrayobject.h>

static_assert(NPY_ABI_VERSION >= 0x02000000,
              "a module built with NumPy 1's headers does not load in NumPy 2");

#include <array>

namespace sheaf::python {

// In the order of ElementType. NumPy has no bfloat16, so int16 stands for it.
inline constexpr std::array<int, 7> kNumpyTypes = {NPY_FLOAT32, NPY_FLOAT16, NPY_INT16, NPY_INT8,
                                                   NPY_UINT8,   NPY_UINT8,   NPY_UINT8};

}  // namespace sheaf::python
