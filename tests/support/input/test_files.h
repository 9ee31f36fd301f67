// For tests: a scratch folder, and the bytes of the files that trainers write.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/file.h"
#include "base/status.h"

namespace sheaf::test {

template <typename T>
std::string Raw(const std::vector<T>& values) {
  return std::string(AsText(std::as_bytes(std::span(values))));
}

inline std::string NpyWithHeader(std::string_view header, std::string_view data) {
  return Cat("\x93NUMPY\x01", '\0', Raw<uint16_t>({static_cast<uint16_t>(header.size())}), header, data);
}

inline std::string Npy(std::string_view descr, std::string_view shape, std::string_view data,
                       bool fortran = false) {
  return NpyWithHeader(Cat("{'descr': '", descr, "', 'fortran_order': ", fortran ? "True" : "False",
                           ", 'shape': (", shape, "), }   \n"),
                       data);
}

inline std::string IdsNpy(const std::vector<int64_t>& ids) {
  return Npy("<i8", Cat(ids.size(), ","), Raw(ids));
}

// Rows of two uint8 values each, spelled as text.
inline std::string PairsNpy(std::string_view rows) { return Npy("|u1", Cat(rows.size() / 2, ", 2"), rows); }

struct TensorBytes {
  std::string name;
  std::string dtype;
  std::string shape;
  std::string data;
};

inline std::string SafetensorsWithHeader(std::string_view json, std::string_view data) {
  return Cat(Raw<uint64_t>({json.size()}), json, data);
}

inline std::string Safetensors(const std::vector<TensorBytes>& tensors) {
  std::string json = R"({"__metadata__":{"format":"pt"})";
  std::string data;
  for (const TensorBytes& tensor : tensors) {
    json += Cat(",\"", tensor.name, R"(":{"dtype":")", tensor.dtype, R"(","shape":[)", tensor.shape,
                R"(],"data_offsets":[)", data.size(), ",", data.size() + tensor.data.size(), "]}");
    data += tensor.data;
  }
  return SafetensorsWithHeader(json + "}  ", data);
}

class Folder {
 public:
  const std::string& path() const { return directory_.path(); }

  Folder& Put(const std::string& name, std::string_view contents) {
    const std::filesystem::path file = std::filesystem::path(path()) / name;
    std::filesystem::create_directories(file.parent_path());
    SHEAF_CHECK(WriteFile(file, contents).ok());
    return *this;
  }

 private:
  TempDir directory_;
};

}  // namespace sheaf::test
