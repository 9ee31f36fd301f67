// The little of NumPy's file format that workloads use. Deliberately separate from the publisher's reader,
// so that a mistake there cannot hide in the check.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/file.h"
#include "sheaf/status.h"

namespace sheaf::bench {

// When a file's pages are mapped. Those that are left for later cost a fault at first use.
enum class Paging : uint8_t { kAtOnce, kLater };

// A little-endian, row-major array, mapped from its file. Copies share the mapping.
class NpyArray {
 public:
  NpyArray() = default;

  // `kinds` lists the acceptable NumPy kind letters, such as "iu", or is empty for any. `item_bytes` of 0
  // accepts any size.
  static Result<NpyArray> Open(const std::filesystem::path& path, size_t dimensions,
                               std::string_view kinds = "", size_t item_bytes = 0,
                               Paging paging = Paging::kAtOnce);

  const std::vector<uint64_t>& shape() const { return shape_; }
  size_t item_bytes() const { return item_bytes_; }

  template <class T>
  std::span<const T> as() const {
    return {reinterpret_cast<const T*>(data_.data()), data_.size() / sizeof(T)};
  }

 private:
  std::shared_ptr<const void> mapping_;
  std::span<const std::byte> data_;
  std::vector<uint64_t> shape_;
  size_t item_bytes_ = 0;
};

// A new file whose data is written in pieces, in any order and from any threads.
class NpyWriter {
 public:
  // `type` is NumPy's, such as "<u8". Creates the folders above the file.
  static Result<NpyWriter> Create(const std::filesystem::path& path, std::string_view type,
                                  const std::vector<uint64_t>& shape);

  Status WriteAt(uint64_t offset, std::span<const std::byte> data) const;

 private:
  std::filesystem::path path_;
  Fd file_;
  uint64_t header_bytes_ = 0;
};

Status WriteNpy(const std::filesystem::path& path, std::string_view type, const std::vector<uint64_t>& shape,
                std::span<const std::byte> data);

}  // namespace sheaf::bench
