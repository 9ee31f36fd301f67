#include "grpc/wire.h"

#include <arpa/inet.h>
#include <google/protobuf/message_lite.h>
#include <zlib.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <memory>

#include "base/status.h"

namespace sheaf {
namespace {

constexpr size_t kMaxErrorTextBytes = 1024;

// Returns whether `to` has reached `size`.
bool FillUp(std::string& to, size_t size, std::string_view& from) {
  const size_t taken = std::min(size - to.size(), from.size());
  to.append(from.substr(0, taken));
  from.remove_prefix(taken);
  return to.size() == size;
}

}  // namespace

GrpcCode GrpcCodeOf(Code code) {
  switch (code) {
    case Code::kOk:
      return GrpcCode::kOk;
    case Code::kInvalidArgument:
    case Code::kTooLarge:
      return GrpcCode::kInvalidArgument;
    case Code::kUnknownTable:
    case Code::kNotFound:
      return GrpcCode::kNotFound;
    case Code::kPermissionDenied:
      return GrpcCode::kPermissionDenied;
    case Code::kDeadlineExceeded:
      return GrpcCode::kDeadlineExceeded;
    case Code::kOverloaded:
    case Code::kNoSpace:
      return GrpcCode::kResourceExhausted;
    case Code::kVersionUnavailable:
      return GrpcCode::kFailedPrecondition;
    case Code::kUnavailable:
    case Code::kCancelled:
      return GrpcCode::kUnavailable;
    default:
      return GrpcCode::kInternal;
  }
}

std::string EscapeGrpcMessage(std::string_view text) {
  constexpr std::string_view kDigits = "0123456789ABCDEF";
  text = text.substr(0, kMaxErrorTextBytes);
  std::string escaped;
  for (size_t i = 0; i < text.size(); ++i) {
    const auto byte = static_cast<uint8_t>(text[i]);
    const bool inner_space = byte == ' ' && i > 0 && i + 1 < text.size();  // HTTP/2 allows none at the ends
    if (inner_space || (byte > ' ' && byte <= '~' && byte != '%')) {
      escaped += text[i];
    } else {
      escaped += {'%', kDigits[byte / 16], kDigits[byte % 16]};
    }
  }
  return escaped;
}

std::optional<Duration> ParseGrpcTimeout(std::string_view text) {
  constexpr std::string_view kLetters = "HMSmun";
  constexpr std::array<Duration, kLetters.size()> kUnits = {1h, 1min, 1s, 1ms, 1us, 1ns};
  const size_t unit = text.empty() ? std::string_view::npos : kLetters.find(text.back());
  if (unit == std::string_view::npos) return std::nullopt;
  uint64_t count = 0;
  const auto [end, error] = std::from_chars(text.data(), &text.back(), count);
  if (error != std::errc() || end != &text.back()) return std::nullopt;
  return static_cast<int64_t>(std::min<uint64_t>(count, 1h / kUnits[unit])) * kUnits[unit];
}

void WriteGrpcPrefix(std::byte* to, size_t message_bytes) {
  Store(to, uint8_t{0});
  Store(to + 1, htonl(message_bytes));
}

Bytes FrameGrpcMessage(const google::protobuf::MessageLite& message) {
  const size_t size = message.ByteSizeLong();
  Buffer framed(kGrpcPrefixBytes + size);
  WriteGrpcPrefix(framed.data(), size);
  message.SerializeWithCachedSizesToArray(framed.as<uint8_t>(kGrpcPrefixBytes));
  return std::move(framed).Freeze();
}

Result<std::optional<std::string>> GrpcMessageReader::Read(std::string_view& input) {
  if (!FillUp(prefix_, kGrpcPrefixBytes, input)) return std::optional<std::string>();
  const size_t size = ntohl(Load<uint32_t>(AsBytes(prefix_).data() + 1));
  if (size > max_bytes_) return TooLarge();
  SHEAF_TRY(MakeRoom(body_, std::min(size, body_.size() + input.size()), size, 0));
  if (!FillUp(body_, size, input)) return std::optional<std::string>();
  std::string message = std::exchange(body_, {});
  if (const bool packed = std::exchange(prefix_, {})[0] != 0; packed) {
    SHEAF_ASSIGN(message, Unpack(std::move(message)));
  }
  return std::optional(std::move(message));
}

Status GrpcMessageReader::MakeRoom(std::string& text, size_t needed, size_t most, size_t beside) const {
  if (needed <= text.capacity()) return {};
  const size_t capacity = std::clamp(2 * text.capacity(), needed, most);
  if (hold_) SHEAF_TRY(hold_(beside + text.size() + capacity));
  text.reserve(capacity);
  return {};
}

Status GrpcMessageReader::TooLarge() const {
  return Error(Code::kTooLarge, "the request is above the limit of ", max_bytes_, " bytes");
}

Result<std::string> GrpcMessageReader::Unpack(std::string packed) {
  constexpr int kEitherWrapper = 32;
  z_stream stream{.next_in = reinterpret_cast<Bytef*>(packed.data()),
                  .avail_in = static_cast<uInt>(packed.size())};
  if (inflateInit2(&stream, MAX_WBITS + kEitherWrapper) != Z_OK)
    return Error(Code::kNoSpace, "out of memory");
  const std::unique_ptr<z_stream, decltype(&inflateEnd)> owner(&stream, inflateEnd);
  std::string message;
  std::array<Bytef, size_t{16} << 10> piece{};
  int outcome = Z_OK;
  while (outcome == Z_OK) {
    stream.next_out = piece.data();
    stream.avail_out = piece.size();
    outcome = inflate(&stream, Z_NO_FLUSH);
    unpacked_bytes_ += piece.size() - stream.avail_out;
    if (stream.total_out > max_bytes_) return TooLarge();
    SHEAF_TRY(MakeRoom(message, stream.total_out, max_bytes_, packed.size()));
    message.append(piece.data(), stream.next_out);
  }
  if (outcome == Z_STREAM_END && stream.avail_in == 0) return message;
  return Error(Code::kInvalidArgument, "a compressed request must be a whole gzip or deflate stream");
}

}  // namespace sheaf
