#include "bench/npy.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstring>

#include "base/status.h"

namespace sheaf::bench {
namespace {

constexpr std::string_view kMagic = "\x93NUMPY";
constexpr size_t kLengthAt = kMagic.size() + 2;  // After the format's two version bytes.
constexpr size_t kAlignment = 64;

struct Header {
  std::string_view type;
  bool column_major = false;
  std::vector<uint64_t> shape;
  size_t bytes = 0;
};

// The text between the first `open` after `key` and the next `close`.
std::optional<std::string_view> Field(std::string_view text, std::string_view key, char open, char close) {
  const size_t at = text.find(key);
  const size_t begin = at == text.npos ? at : text.find(open, at + key.size());
  const size_t end = begin == text.npos ? begin : text.find(close, begin + 1);
  if (end == text.npos) return std::nullopt;
  return text.substr(begin + 1, end - begin - 1);
}

std::optional<Header> ParseHeader(std::string_view file) {
  if (!file.starts_with(kMagic) || file.size() < kLengthAt + sizeof(uint32_t)) return std::nullopt;
  const size_t length_bytes = file[kMagic.size()] == 1 ? 2 : 4;
  uint32_t length = 0;
  std::memcpy(&length, &file[kLengthAt], length_bytes);
  const std::string_view text = file.substr(kLengthAt + length_bytes, length);
  const auto type = Field(text, "'descr':", '\'', '\'');
  auto shape = Field(text, "'shape':", '(', ')');
  if (text.size() != length || !type || type->size() < 3 || !shape) return std::nullopt;

  Header header{.type = *type,
                .column_major = text.find("True") != text.npos,
                .bytes = kLengthAt + length_bytes + length};
  for (size_t at = 0; (at = shape->find_first_not_of(", ", at)) != shape->npos;) {
    const std::string_view digits = shape->substr(at, shape->find_first_of(", ", at) - at);
    const auto size = ParseNumber<uint64_t>(digits);
    if (!size) return std::nullopt;
    header.shape.push_back(*size);
    at += digits.size();
  }
  return header;
}

}  // namespace

Result<NpyArray> NpyArray::Open(const std::filesystem::path& path, size_t dimensions, std::string_view kinds,
                                size_t item_bytes, Paging paging) {
  const auto bad = [&](const auto&... why) {
    return Error(Code::kInvalidArgument, path.string(), ": ", why...);
  };
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const off_t end = file.valid() ? lseek(file.get(), 0, SEEK_END) : -1;
  if (end < 0) return ErrnoError(path.string());
  if (end == 0) return bad("the file is empty");
  const auto size = static_cast<size_t>(end);
  void* memory = mmap(nullptr, size, PROT_READ, MAP_SHARED | (paging == Paging::kAtOnce ? MAP_POPULATE : 0),
                      file.get(), 0);
  if (memory == MAP_FAILED) return ErrnoError(path.string());
  NpyArray array;
  array.mapping_.reset(memory, [size](void* mapped) { munmap(mapped, size); });

  const std::optional<Header> header = ParseHeader({static_cast<const char*>(memory), size});
  if (!header || header->bytes % sizeof(uint64_t) != 0) return bad("not a NumPy array");
  array.shape_ = header->shape;
  array.item_bytes_ = ParseNumber<size_t>(header->type.substr(2)).value_or(0);
  if (header->type[0] == '>' || header->column_major) return bad("a workload is little-endian and row-major");
  if (array.shape_.size() != dimensions) return bad("expected ", dimensions, " dimensions");
  if (array.item_bytes_ == 0 || (item_bytes != 0 && array.item_bytes_ != item_bytes) ||
      (!kinds.empty() && kinds.find(header->type[1]) == kinds.npos)) {
    return bad("elements of type ", header->type, " do not belong here");
  }
  size_t data_bytes = array.item_bytes_;
  for (const uint64_t extent : array.shape_) {
    if (__builtin_mul_overflow(data_bytes, extent, &data_bytes)) return bad("the shape is too large");
  }
  if (data_bytes != size - header->bytes) {
    return bad("the header promises ", data_bytes, " bytes of data, but there are ", size - header->bytes);
  }
  array.data_ = {static_cast<const std::byte*>(memory) + header->bytes, data_bytes};
  return array;
}

Result<NpyWriter> NpyWriter::Create(const std::filesystem::path& path, std::string_view type,
                                    const std::vector<uint64_t>& shape) {
  std::string text = Cat("{'descr': '", type, "', 'fortran_order': False, 'shape': (");
  for (const uint64_t extent : shape) text += Cat(extent, ", ");
  text += "), }";
  text.append(kAlignment - (kLengthAt + 2 + text.size()) % kAlignment, ' ').back() = '\n';
  const std::string header = Cat(kMagic, '\1', '\0', static_cast<char>(text.size() & 0xff),
                                 static_cast<char>(text.size() >> 8), text);

  std::error_code reported_by_open;
  std::filesystem::create_directories(path.parent_path(), reported_by_open);
  NpyWriter writer;
  writer.path_ = path;
  writer.file_ = Fd(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644));
  if (!writer.file_.valid()) return ErrnoError(path.string());
  SHEAF_TRY(writer.WriteAt(0, std::as_bytes(std::span(header))));
  writer.header_bytes_ = header.size();
  return writer;
}

Status NpyWriter::WriteAt(uint64_t offset, std::span<const std::byte> data) const {
  for (size_t done = 0; done < data.size();) {
    const ssize_t written = pwrite(file_.get(), &data[done], data.size() - done,
                                   static_cast<off_t>(header_bytes_ + offset + done));
    if (written < 0) return ErrnoError(path_.string());
    done += static_cast<size_t>(written);
  }
  return {};
}

Status WriteNpy(const std::filesystem::path& path, std::string_view type, const std::vector<uint64_t>& shape,
                std::span<const std::byte> data) {
  SHEAF_ASSIGN(const NpyWriter writer, NpyWriter::Create(path, type, shape));
  return writer.WriteAt(0, data);
}

}  // namespace sheaf::bench
