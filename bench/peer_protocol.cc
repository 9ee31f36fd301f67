#include "bench/peer_protocol.h"

#include <array>
#include <bit>
#include <cstring>

#include "base/status.h"

namespace sheaf::bench {
namespace {

constexpr size_t kKeySlack = 16;
constexpr size_t kKeyFraming = 8;
constexpr size_t kQuotedBytes = 80;
constexpr std::string_view kLineEnd = "\r\n";
constexpr uint64_t kTopBits = 0x8080808080808080;

// The low 56 bits as 8 bytes of 7, each with its top bit set: memcached's keys hold no spaces or controls.
uint64_t SevenBitBytes(uint64_t x) {
  x = (x & 0x000000000fffffff) | (x & 0x00fffffff0000000) << 4;
  x = (x & 0x00003fff00003fff) | (x & 0x0fffc0000fffc000) << 2;
  x = (x & 0x007f007f007f007f) | (x & 0x3f803f803f803f80) << 1;
  return x | kTopBits;
}

size_t Digits(uint64_t number) {
  size_t digits = 1;
  for (; number >= 10; number /= 10) ++digits;
  return digits;
}

Status Unexpected(std::string_view input) {
  return Error(Code::kCorrupt, "the server answered \"",
               input.substr(0, std::min(input.find('\r'), kQuotedBytes)), '"');
}

}  // namespace

PeerProtocol::PeerProtocol(PeerKind kind, size_t tables) : kind_(kind) {
  const size_t bits = 64 + static_cast<size_t>(std::bit_width(tables - 1));
  const size_t bits_per_byte = kind == PeerKind::kValkey ? 8 : 7;
  key_bytes_ = (bits + bits_per_byte - 1) / bits_per_byte;
  key_prefix_ = kind == PeerKind::kValkey ? Cat("\r\n$", key_bytes_, kLineEnd) : " ";
}

char* PeerProtocol::PutKey(char* out, uint32_t table, uint64_t id) const {
  std::array<uint64_t, 2> words = {id, table};
  if (kind_ == PeerKind::kMemcached)
    words = {SevenBitBytes(id), SevenBitBytes(id >> 56 | uint64_t{table} << 8)};
  std::memcpy(out, words.data(), kKeySlack);
  return out + key_bytes_;
}

void PeerProtocol::AppendGet(std::span<const Fetch> fetches, std::string& out) const {
  out += kind_ == PeerKind::kValkey ? Cat('*', fetches.size() + 1, "\r\n$4\r\nMGET") : "get";
  std::array<char, kKeyFraming> prefix{};
  const size_t prefix_bytes = key_prefix_.copy(prefix.data(), prefix.size());
  const size_t start = out.size(), size = fetches.size() * (prefix_bytes + key_bytes_);
  out.resize(start + size + kKeySlack);
  char* at = &out[start];
  for (const Fetch& fetch : fetches) {
    std::memcpy(at, prefix.data(), prefix.size());
    at = PutKey(at + prefix_bytes, fetch.table, fetch.id);
  }
  out.resize(start + size);
  out += kLineEnd;
}

void PeerProtocol::AppendSet(uint32_t table, uint64_t id, std::span<const std::byte> row,
                             std::string& out) const {
  const bool resp = kind_ == PeerKind::kValkey;
  std::array<char, kKeySlack> key{};
  out.append(resp ? "*3\r\n$3\r\nSET" : "set")
      .append(key_prefix_)
      .append(key.data(), PutKey(key.data(), table, id));
  AppendPart(out.append(resp ? "\r\n$" : " 0 0 "), row.size());
  out.append(kLineEnd).append(reinterpret_cast<const char*>(row.data()), row.size()).append(kLineEnd);
}

Result<size_t> PeerProtocol::ReadGet(std::string_view input, std::span<Fetch> fetches,
                                     Progress& progress) const {
  return kind_ == PeerKind::kValkey ? ReadResp(input, fetches, progress) : ReadText(input, fetches, progress);
}

// "*COUNT", then for each key "$-1", or "$SIZE" and the row. Sizes are known, so they are skipped unread; the
// check of the answer would catch a slip.
Result<size_t> PeerProtocol::ReadResp(std::string_view input, std::span<Fetch> fetches,
                                      Progress& progress) const {
  constexpr size_t kNullBytes = 5;
  size_t at = 0;
  if (!progress.started) {
    at = 1 + Digits(fetches.size()) + kLineEnd.size();
    if (input.size() < at) return size_t{0};
    if (input[0] != '*') return Unexpected(input);
    progress.started = true;
  }
  size_t next = progress.fetches;
  for (; next < fetches.size() && input.size() - at >= kNullBytes; ++next) {
    Fetch& fetch = fetches[next];
    if (input[at] != '$') return Unexpected(input.substr(at));
    if (input[at + 1] == '-') {
      fetch.row = nullptr;
      at += kNullBytes;
      continue;
    }
    const size_t row_at = at + 1 + Digits(fetch.row_bytes) + kLineEnd.size();
    if (input.size() < row_at + fetch.row_bytes + kLineEnd.size()) break;
    fetch.row = &input[row_at];
    at = row_at + fetch.row_bytes + kLineEnd.size();
  }
  progress.fetches = next;
  progress.finished = next == fetches.size();
  return at;
}

// "VALUE KEY 0 SIZE" and the row for each key that has one, in order, then "END".
Result<size_t> PeerProtocol::ReadText(std::string_view input, std::span<Fetch> fetches,
                                      Progress& progress) const {
  constexpr std::string_view kValue = "VALUE ", kFlags = " 0 ", kEnd = "END\r\n";
  const size_t size_offset = kValue.size() + key_bytes_ + kFlags.size();
  size_t at = 0;
  while (input.size() - at >= kEnd.size()) {
    const std::string_view item = input.substr(at);
    if (item.starts_with(kEnd)) {
      for (; progress.fetches < fetches.size(); ++progress.fetches) fetches[progress.fetches].row = nullptr;
      progress.finished = true;
      return at + kEnd.size();
    }
    if (item[0] != kValue[0] || progress.fetches == fetches.size()) return Unexpected(item);
    if (item.size() < size_offset) break;
    Fetch& fetch = fetches[progress.fetches];
    std::array<char, kKeySlack> key{};
    PutKey(key.data(), fetch.table, fetch.id);
    if (std::memcmp(key.data(), &item[kValue.size()], key_bytes_) == 0) {
      const size_t row_at = size_offset + Digits(fetch.row_bytes) + kLineEnd.size();
      if (item.size() < row_at + fetch.row_bytes + kLineEnd.size()) break;
      fetch.row = &item[row_at];
      at += row_at + fetch.row_bytes + kLineEnd.size();
    } else {
      fetch.row = nullptr;
    }
    ++progress.fetches;
  }
  return at;
}

}  // namespace sheaf::bench
