#include "input/zip.h"

#include <algorithm>
#include <cstring>
#include <string_view>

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
constexpr Field<uint16_t> kEndEntries{10};
constexpr Field<uint32_t> kEndDirectoryBytes{12};
constexpr Field<uint32_t> kEndDirectoryAt{16};

// An archive that is too large for those has these two records just before its end.
constexpr Record kLocator{"PK\6\7", 20};
constexpr Field<uint64_t> kLocatorEndAt{8};
constexpr Record kWideEnd{"PK\6\6", 56};
constexpr Field<uint64_t> kWideEndEntries{32};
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
  return Error(Code::kInvalidArgument,
               "it is truncated, or not a ZIP archive as np.savez and torch.save write");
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

Result<ZipEntry> ParseEntry(std::string_view entry, std::string_view name, std::string_view extra) {
  std::string_view wide = WideValues(extra);
  SHEAF_TRY(Widen(kEntryFullBytes.In(entry), wide));
  SHEAF_ASSIGN(const uint64_t bytes, Widen(kEntryStoredBytes.In(entry), wide));
  SHEAF_ASSIGN(const uint64_t header_at, Widen(kEntryHeaderAt.In(entry), wide));
  return ZipEntry{std::string(name), header_at, bytes, static_cast<uint32_t>(kEntryCrc.In(entry)),
                  kEntryMethod.In(entry) != 0};
}

}  // namespace

Result<std::string> ZipArchive::Read(uint64_t at, std::string_view signature, size_t bytes) const {
  if (!Holds(at, bytes)) return Damaged();
  SHEAF_ASSIGN(std::string record, read_(at, bytes));
  if (!record.starts_with(signature)) return Damaged();
  return record;
}

Result<ZipArchive::Directory> ZipArchive::ReadDirectory() const {
  // One read takes in the locator, if there is one.
  const size_t tail_bytes = std::min<uint64_t>(file_bytes_, kLocator.bytes + kEnd.bytes);
  SHEAF_ASSIGN(const std::string tail, read_(file_bytes_ - tail_bytes, tail_bytes));
  if (tail.size() < kEnd.bytes) return Damaged();
  const std::string_view end = std::string_view(tail).substr(tail.size() - kEnd.bytes);
  if (!end.starts_with(kEnd.signature)) return Damaged();
  uint64_t at = kEndDirectoryAt.In(end);
  uint64_t bytes = kEndDirectoryBytes.In(end);
  uint64_t entries = kEndEntries.In(end);
  if (tail.starts_with(kLocator.signature)) {
    SHEAF_ASSIGN(const std::string wide_end,
                 Read(kLocatorEndAt.In(tail), kWideEnd.signature, kWideEnd.bytes));
    at = kWideEndDirectoryAt.In(wide_end);
    bytes = kWideEndDirectoryBytes.In(wide_end);
    entries = kWideEndEntries.In(wide_end);
  }
  if (bytes > kMaxDirectoryBytes) return Damaged();
  SHEAF_ASSIGN(std::string directory, Read(at, "", bytes));
  return Directory{std::move(directory), entries};
}

Result<std::map<std::string, ZipEntry>> ZipArchive::Entries() const {
  SHEAF_ASSIGN(const Directory directory, ReadDirectory());
  std::map<std::string, ZipEntry> entries;
  for (std::string_view entry = directory.bytes; !entry.empty();) {
    if (entry.size() < kEntry.bytes || !entry.starts_with(kEntry.signature)) return Damaged();
    const size_t extra_at = kEntry.bytes + kEntryNameBytes.In(entry);
    const size_t next = extra_at + kEntryExtraBytes.In(entry) + kEntryCommentBytes.In(entry);
    if (next > entry.size()) return Damaged();
    const std::string_view name = entry.substr(kEntry.bytes, kEntryNameBytes.In(entry));
    SHEAF_ASSIGN(const ZipEntry parsed,
                 ParseEntry(entry, name, entry.substr(extra_at, kEntryExtraBytes.In(entry))));
    if (!entries.emplace(name, parsed).second)
      return Error(Code::kInvalidArgument, "it has two entries named '", name, "'");
    entry.remove_prefix(next);
  }
  if (entries.size() < directory.least_entries) {
    return Error(Code::kInvalidArgument, "it is damaged: its directory lists ", entries.size(), " of ",
                 directory.least_entries, " entries");
  }
  return entries;
}

Result<RecordedCrc> ZipArchive::Locate(const ZipEntry& entry) const {
  SHEAF_ASSIGN(const std::string header,
               Read(entry.header_at, kHeader.signature, kHeader.bytes + entry.name.size()));
  if (kHeaderNameBytes.In(header) != entry.name.size() || !header.ends_with(entry.name))
    return Error(Code::kInvalidArgument, "it is damaged: the entry '", entry.name, "' has two names");
  const uint64_t at =
      entry.header_at + kHeader.bytes + kHeaderNameBytes.In(header) + kHeaderExtraBytes.In(header);
  if (!Holds(at, entry.bytes)) return Damaged();
  return RecordedCrc{.begin = at, .end = at + entry.bytes, .value = entry.crc};
}

}  // namespace sheaf
