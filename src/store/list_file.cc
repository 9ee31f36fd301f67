#include "store/list_file.h"

#include <algorithm>
#include <iterator>

#include "base/status.h"

namespace sheaf {
namespace {

// A base takes two more syncs, which cost about as much as writing this.
constexpr uint64_t kBytesPerBase = uint64_t{64} << 10;
// A shorter list is written whole.
constexpr uint64_t kLeastBaseBytes = uint64_t{16} << 10;

}  // namespace

Result<CopyList> ListFile::Read(const std::string& name) {
  SHEAF_ASSIGN(const CheckedContent file, ReadCheckedFileUpTo(env_, name, ListHead::kFormat));
  if (file.format == SpeltList::kFormat) {
    SHEAF_ASSIGN(const SpeltList spelt, Decode<SpeltList>(AsBytes(file.content)));
    return spelt.Read();
  }
  State state;
  SHEAF_ASSIGN(state.head, Decode<ListHead>(AsBytes(file.content)));
  ChainPool chains;
  if (state.head.base) {
    SHEAF_ASSIGN(const Buffer base, SegmentReader::ReadEncodedIndex(env_, *state.head.base));
    SHEAF_ASSIGN(const ListEdits edits, Decode<ListEdits>(base.span()));
    SHEAF_TRY(ApplyEdits(edits, state.records, chains));
  }
  SHEAF_TRY(ApplyEdits(state.head.edits, state.records, chains));
  is_upgraded_ = true;
  written_ = std::move(state);
  CopyList list;
  for (const auto& [key, record] : written_.records) list.copies.push_back(record);
  return list;
}

Status ListFile::Verify() const {
  SHEAF_TRY(ReadCheckedFileUpTo(env_, kCopyListFileName, ListHead::kFormat));
  if (!written_.head.base) return {};
  if (const auto file = env_.Open(SegmentFileName(written_.head.base->number)); file.ok())
    (*file)->DropCache();
  return SegmentReader::Check(env_, *written_.head.base);
}

// A write vouches for the base, as a seal does for the segments that it inherits.
bool ListFile::HasSoundBase() const {
  return written_.head.base && !NeedsRewriting(SegmentReader::Check(env_, *written_.head.base));
}

Result<SegmentRef> ListFile::WriteBase(ByteSpan edits) {
  SHEAF_ASSIGN(SegmentWriter base, SegmentWriter::Create(env_, new_segment_number_(), /*read_soon=*/true));
  SHEAF_ASSIGN(const SegmentRef ref, base.FinishEncoded(edits));
  SHEAF_TRY(base.Sync());
  SHEAF_TRY(env_.SyncFolder());
  return ref;
}

// The edits are written again each time. So the fewest bytes go to the disk if a new base follows once they
// have cost as much as one. On a full disk none can, and the list goes on without.
Status ListFile::Stage(const CopyList& list) {
  is_upgraded_ = is_upgraded_ || may_upgrade_();
  if (!is_upgraded_) return StageCheckedFile(env_, kCopyListFileName, AsText(Encode(SpeltList::Of(list))));

  staged_ = {};
  for (const RecordHandle& record : list.copies) staged_.records[record->key] = record;
  const bool has_base = !list.copies.empty() && HasSoundBase();
  if (has_base) {
    staged_.head = written_.head;
    std::ranges::move(EditsBetween(written_.records, staged_.records),
                      std::back_inserter(staged_.head.edits));
    const Bytes head = Encode(staged_.head);
    staged_.spent_bytes = written_.spent_bytes + head.size();
    if (staged_.spent_bytes < written_.head.base->file_bytes + kBytesPerBase)
      return StageCheckedFile(env_, kCopyListFileName, AsText(head), ListHead::kFormat);
  }
  ListEdits whole = EditsBetween({}, staged_.records);
  const Bytes encoded = Encode(whole);
  const bool is_long = encoded.size() >= kLeastBaseBytes;
  std::optional<SegmentRef> base;
  if (is_long && !doubtful_base_) {
    if (const Result<SegmentRef> written = WriteBase(encoded); written.ok()) base = *written;
  }
  if (base) {
    staged_.head = {.base = base};
    staged_.spent_bytes = 0;
  } else if (!has_base || !is_long || Encode(staged_.head).size() > encoded.size()) {
    staged_.head = {.edits = std::move(whole)};
  }
  return StageCheckedFile(env_, kCopyListFileName, AsText(Encode(staged_.head)), ListHead::kFormat);
}

Status ListFile::Commit() {
  State staged = std::exchange(staged_, {});
  if (staged.head.base && staged.head.base != written_.head.base) doubtful_base_ = staged.head.base;
  SHEAF_TRY(CommitCheckedFile(env_, kCopyListFileName));
  written_ = std::move(staged);
  doubtful_base_.reset();
  return {};
}

std::set<SegmentRef> ListFile::segments() const {
  std::set<SegmentRef> segments;
  for (const std::optional<SegmentRef>& base : {written_.head.base, doubtful_base_}) {
    if (base) segments.insert(*base);
  }
  return segments;
}

Result<CopyList> ReadCopyList(Env& env, const std::string& name) { return ListFile(env, {}, {}).Read(name); }

}  // namespace sheaf
