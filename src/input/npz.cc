#include "input/npz.h"

#include <algorithm>
#include <cstring>
#include <string_view>

#include "input/npy.h"

namespace sheaf {
namespace {

// A field of one of ZIP's little-endian records.
template <class Integer>
struct Field {
  size_t at;

  uint64_t In(std::string_view record) const {
    SHEAF_CHECK(at + sizeof(Integer) <= record.size());
    Integer value = 0;
    std::memcpy(&value, record.data() + at, sizeof value);
    return value;
  }
};

struct Record {
  std::string_view signature;
  size_t bytes;  // without its variable parts
};

constexpr Record kEnd{"PK\5\6", 22};
constexpr Field<uint32_t> kEndDirectoryBytes{12};
constexpr Field<uint32_t> kEndDirectoryAt{16};

// An archive that is too large for those has these two records just before its end.
constexpr Record kLocator{"PK\6\7", 20};
constexpr Field<uint64_t> kLocatorEndAt{8};
constexpr Record kWideEnd{"PK\6\6", 56};
constexpr Field<uint64_t> kWideEndDirectoryBytes{40};
constexpr Field<uint64_t> kWideEndDirectoryAt{48};

constexpr Record kEntry{"PK\1\2", 46};
constexpr Field<uint16_t> kEntryMethod{10};
constexpr Field<uint32_t> kEntryCrc{16};
constexpr Field<uint32_t> kEntryStoredBytes{20};
constexpr Field<uint32_t> kEntryFullBytes{24};
constexpr Field<uint16_t> kEntryNameBytes{28};
constexpr Field<uint16_t> kEntryExtraBytes{30};
constexpr Field<uint16_t> kEntryCommentBytes{32};
constexpr Field<uint32_t> kEntryHeaderAt{42};

constexpr Record kHeader{"PK\3\4", 30};
constexpr Field<uint16_t> kHeaderNameBytes{26};
constexpr Field<uint16_t> kHeaderExtraBytes{28};

constexpr Field<uint16_t> kExtraTag{0};
constexpr Field<uint16_t> kExtraBytes{2};
constexpr size_t kExtraHeaderBytes = 4;
constexpr uint64_t kWideValuesTag = 1;
constexpr uint64_t kSeeWideValue = 0xffffffff;
constexpr uint64_t kMaxDirectoryBytes = 16 << 20;

Status Damaged() {
  return Error(Code::kInvalidArgument, "it is truncated, or not a ZIP archive as np.savez writes");
}

// The 64-bit values among an entry's extra fields.
std::string_view WideValues(std::string_view extra) {
  while (extra.size() >= kExtraHeaderBytes) {
    const std::string_view body = extra.substr(kExtraHeaderBytes, kExtraBytes.In(extra));
    if (kExtraTag.In(extra) == kWideValuesTag) return body;
    extra.remove_prefix(kExtraHeaderBytes + body.size());
  }
  return {};
}

// `value`, or the next of the wide values if it stands for that.
Result<uint64_t> Widen(uint64_t value, std::string_view& wide) {
  if (value != kSeeWideValue) return value;
  if (wide.size() < sizeof value) return Damaged();
  value = Field<uint64_t>{0}.In(wide);
  wide.remove_prefix(sizeof value);
  return value;
}

class Archive {
 public:
  Archive(uint64_t file_bytes, const ReadRange& read) : file_bytes_(file_bytes), read_(read) {}

  Result<std::string> Directory() const {
    SHEAF_ASSIGN(const std::string end, Read(file_bytes_ - kEnd.bytes, kEnd));
    uint64_t at = kEndDirectoryAt.In(end);
    uint64_t bytes = kEndDirectoryBytes.In(end);
    if (const auto locator = Read(file_bytes_ - kEnd.bytes - kLocator.bytes, kLocator); locator.ok()) {
      SHEAF_ASSIGN(const std::string wide_end, Read(kLocatorEndAt.In(*locator), kWideEnd));
      at = kWideEndDirectoryAt.In(wide_end);
      bytes = kWideEndDirectoryBytes.In(wide_end);
    }
    if (bytes > kMaxDirectoryBytes || !Holds(at, bytes)) return Damaged();
    return read_(at, bytes);
  }

  Result<ArrayLayout> Array(std::string_view entry, std::string_view extra) const {
    if (kEntryMethod.In(entry) != 0) {
      return Error(Code::kInvalidArgument,
                   "it is compressed; save it with np.savez, not np.savez_compressed");
    }
    std::string_view wide = WideValues(extra);
    SHEAF_TRY(Widen(kEntryFullBytes.In(entry), wide));
    SHEAF_ASSIGN(const uint64_t bytes, Widen(kEntryStoredBytes.In(entry), wide));
    SHEAF_ASSIGN(const uint64_t header_at, Widen(kEntryHeaderAt.In(entry), wide));
    SHEAF_ASSIGN(const std::string header, Read(header_at, kHeader));
    const uint64_t at =
        header_at + kHeader.bytes + kHeaderNameBytes.In(header) + kHeaderExtraBytes.In(header);
    if (!Holds(at, bytes)) return Damaged();
    SHEAF_ASSIGN(const std::string start, read_(at, std::min<uint64_t>(bytes, kMaxNpyHeaderBytes)));
    SHEAF_ASSIGN(ArrayLayout layout, ParseNpyHeader(start, bytes));
    layout.offset += at;
    layout.crc = {.begin = at, .end = at + bytes, .value = static_cast<uint32_t>(kEntryCrc.In(entry))};
    return layout;
  }

 private:
  // An offset before the file's start has wrapped around, and fails too.
  bool Holds(uint64_t at, uint64_t bytes) const { return at <= file_bytes_ && bytes <= file_bytes_ - at; }

  Result<std::string> Read(uint64_t at, const Record& record) const {
    if (!Holds(at, record.bytes)) return Damaged();
    SHEAF_ASSIGN(std::string bytes, read_(at, record.bytes));
    if (!bytes.starts_with(record.signature)) return Damaged();
    return bytes;
  }

  uint64_t file_bytes_;
  const ReadRange& read_;
};

}  // namespace

Result<std::map<std::string, ArrayLayout>> ParseNpz(uint64_t file_bytes, const ReadRange& read) {
  const Archive archive(file_bytes, read);
  SHEAF_ASSIGN(const std::string directory, archive.Directory());
  std::map<std::string, ArrayLayout> arrays;
  for (std::string_view entry = directory; !entry.empty();) {
    if (entry.size() < kEntry.bytes || !entry.starts_with(kEntry.signature)) return Damaged();
    const size_t extra_at = kEntry.bytes + kEntryNameBytes.In(entry);
    const size_t next = extra_at + kEntryExtraBytes.In(entry) + kEntryCommentBytes.In(entry);
    if (next > entry.size()) return Damaged();
    std::string_view name = entry.substr(kEntry.bytes, kEntryNameBytes.In(entry));
    if (name.ends_with(".npy")) name.remove_suffix(std::strlen(".npy"));

    Result<ArrayLayout> layout = archive.Array(entry, entry.substr(extra_at, kEntryExtraBytes.In(entry)));
    if (!layout.ok()) return layout.status().Within(Cat("array '", name, "'"));
    if (!arrays.emplace(name, *std::move(layout)).second) {
      return Error(Code::kInvalidArgument, "it has two arrays named '", name, "'");
    }
    entry.remove_prefix(next);
  }
  return arrays;
}

}  // namespace sheaf
