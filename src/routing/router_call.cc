#include "routing/router_call.h"

#include <algorithm>

#include "base/status.h"
#include "model/manifest.h"

namespace sheaf {
namespace {

constexpr size_t kShapeBytes = sizeof(uint32_t) + sizeof(ElementType);

static_assert(kMaxTableNameBytes <= 255);

std::byte* Append(std::byte* to, ByteSpan bytes) { return std::ranges::copy(bytes, to).out; }

class RouterAnswer final : public Answer {
 public:
  RouterAnswer(const RouterReplyHeader& header, Bytes payload, std::vector<TableShape> shapes)
      : header_(header), payload_(std::move(payload)), shapes_(std::move(shapes)) {}

  const Status& status() const override { return ok_; }
  uint64_t version() const override { return header_.version; }
  bool complete() const override { return header_.complete != 0; }
  std::span<const TableShape> shapes() const override { return shapes_; }
  size_t row_bytes() const override { return header_.row_bytes; }

  Result<LookupStats> CopyTo(std::span<std::byte> rows, std::span<RowStatus> statuses) const override {
    SHEAF_TRY(CheckRoom(header_.row_bytes, header_.id_count, rows, statuses));
    const ByteSpan body = payload_.span().subspan(sizeof header_);
    Append(rows.data(), body.first(header_.row_bytes));
    Append(std::as_writable_bytes(statuses).data(), body.subspan(header_.row_bytes, header_.id_count));
    return header_.stats;
  }

  Bytes RowsAndStatuses() const {
    return payload_.Slice(sizeof header_, size_t{header_.row_bytes} + header_.id_count);
  }

 private:
  RouterReplyHeader header_;
  Bytes payload_;
  std::vector<TableShape> shapes_;
  Status ok_;
};

}  // namespace

Bytes EncodeRouterCall(const PendingLookup& lookup, Duration remaining) {
  const Request& request = lookup.request;
  size_t size = sizeof(RouterCallHeader) + request.ids.size_bytes() + request.lengths.size_bytes();
  for (const std::string& table : request.tables) size += 1 + table.size();
  Buffer call(size);
  *call.as<RouterCallHeader>() = {
      .min_version = request.min_version,
      .exact_version = lookup.exact_version,
      .remaining_us = static_cast<uint32_t>(std::max<int64_t>(remaining / 1us, 1)),
      .id_count = static_cast<uint32_t>(request.ids.size()),
      .feature_count = static_cast<uint32_t>(request.tables.size()),
      .allow_partial = request.allow_partial ? 1U : 0U};
  std::byte* next = Append(call.data() + sizeof(RouterCallHeader), std::as_bytes(request.ids));
  next = Append(next, std::as_bytes(request.lengths));
  for (const std::string& table : request.tables) {
    *next = static_cast<std::byte>(table.size());
    next = Append(next + 1, AsBytes(table));
  }
  return std::move(call).Freeze();
}

Result<RouterCall> RouterCall::Parse(Bytes payload) {
  const auto malformed = [] { return Error(Code::kInvalidArgument, "malformed lookup"); };
  if (payload.size() < sizeof(RouterCallHeader)) return malformed();
  RouterCall call;
  call.header_ = Load<RouterCallHeader>(payload.data());
  const size_t names_start = sizeof(RouterCallHeader) + (call.header_.id_count * sizeof(uint64_t)) +
                             (call.header_.feature_count * sizeof(uint32_t));
  if (names_start > payload.size() || call.header_.feature_count > kMaxRequestFeatures) return malformed();

  std::string_view names = AsText(payload).substr(names_start);
  call.tables_.resize(call.header_.feature_count);
  for (std::string& table : call.tables_) {
    if (names.empty() || static_cast<uint8_t>(names.front()) >= names.size()) return malformed();
    table = names.substr(1, static_cast<uint8_t>(names.front()));
    names.remove_prefix(1 + table.size());
  }
  if (!names.empty()) return malformed();
  call.payload_ = std::move(payload);
  return call;
}

Request RouterCall::request() const {
  const auto* ids = reinterpret_cast<const uint64_t*>(payload_.data() + sizeof header_);
  return {.tables = tables_,
          .lengths = {reinterpret_cast<const uint32_t*>(ids + header_.id_count), header_.feature_count},
          .ids = {ids, header_.id_count},
          .deadline = std::chrono::microseconds(header_.remaining_us),
          .min_version = header_.min_version,
          .allow_partial = header_.allow_partial != 0};
}

Bytes EncodeRouterReply(const Answer& answer, size_t id_count) {
  const size_t statuses_start = sizeof(RouterReplyHeader) + answer.row_bytes();
  Buffer reply(statuses_start + id_count + (answer.shapes().size() * kShapeBytes));
  const LookupStats stats =
      *answer.CopyTo(reply.span().subspan(sizeof(RouterReplyHeader), answer.row_bytes()),
                     {reply.as<RowStatus>(statuses_start), id_count});
  *reply.as<RouterReplyHeader>() = {.version = answer.version(),
                                    .id_count = static_cast<uint32_t>(id_count),
                                    .feature_count = static_cast<uint32_t>(answer.shapes().size()),
                                    .row_bytes = static_cast<uint32_t>(answer.row_bytes()),
                                    .complete = answer.complete() ? 1U : 0U,
                                    .stats = stats};
  std::byte* next = reply.data() + statuses_start + id_count;
  for (const TableShape& shape : answer.shapes()) {
    Store(next, shape.dim);
    Store(next + sizeof shape.dim, shape.type);
    next += kShapeBytes;
  }
  return std::move(reply).Freeze();
}

Result<AnswerPtr> ParseRouterReply(Bytes payload, const PendingLookup& lookup) {
  const auto mismatch = [] { return Error(Code::kCorrupt, "the router's reply does not match the lookup"); };
  if (payload.size() < sizeof(RouterReplyHeader)) return mismatch();
  const auto header = Load<RouterReplyHeader>(payload.data());
  const Request& request = lookup.request;
  const size_t shapes_start = sizeof header + header.row_bytes + header.id_count;
  const bool right_version = lookup.exact_version != 0 ? header.version == lookup.exact_version
                                                       : header.version >= request.min_version;
  if (!right_version || header.id_count != request.ids.size() ||
      header.feature_count != request.tables.size() ||
      payload.size() != shapes_start + (header.feature_count * kShapeBytes) ||
      (header.complete == 0 && !request.allow_partial)) {
    return mismatch();
  }

  std::vector<TableShape> shapes(header.feature_count);
  size_t row_bytes = 0;
  for (size_t i = 0; i < shapes.size(); ++i) {
    const std::byte* shape = payload.data() + shapes_start + (i * kShapeBytes);
    shapes[i] = {.dim = Load<uint32_t>(shape), .type = Load<ElementType>(shape + sizeof(uint32_t))};
    if (!ValidateShape(shapes[i]).ok()) return mismatch();
    row_bytes += shapes[i].row_bytes() * request.lengths[i];
  }
  if (row_bytes != header.row_bytes) return mismatch();
  return AnswerPtr(std::make_shared<RouterAnswer>(header, std::move(payload), std::move(shapes)));
}

Bytes ShareRowsAndStatuses(const Answer& answer) {
  const auto* routed = dynamic_cast<const RouterAnswer*>(&answer);
  return routed != nullptr ? routed->RowsAndStatuses() : Bytes();
}

}  // namespace sheaf
