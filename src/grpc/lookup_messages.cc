#include "grpc/lookup_messages.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <array>
#include <tuple>

#include "base/status.h"
#include "grpc/wire.h"
#include "lookup.pb.h"
#include "model/model_name.h"

namespace sheaf {
namespace {

// Each field with a length costs its parser an object, however short it is. A legal request has fewer.
constexpr size_t kMaxSizedFields = size_t{1} << 16;

enum WireType : uint8_t { kVarint = 0, kFixed64 = 1, kSized = 2, kFixed32 = 5 };

// Adds to `count` the fields that have a length, and those of the tables within. False if it is malformed.
bool CountSizedFields(std::string_view message, bool is_request, size_t& count) {
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(message.data()),
                                               static_cast<int>(message.size()));
  while (std::cmp_less(input.CurrentPosition(), message.size()) && count <= kMaxSizedFields) {
    const uint32_t tag = input.ReadTag();
    const uint32_t type = tag % 8;
    uint64_t number = 0;
    if ((type == kVarint || type == kSized) && !input.ReadVarint64(&number)) return false;
    if (type == kVarint) continue;
    if (type != kSized && type != kFixed64 && type != kFixed32) return false;
    const uint64_t size = type == kSized ? number : type == kFixed64 ? 8 : 4;
    const std::string_view content = message.substr(input.CurrentPosition(), size);
    if (content.size() != size || !input.Skip(static_cast<int>(size))) return false;
    if (type != kSized) continue;
    ++count;
    if (is_request && tag / 8 == v1::LookupRequest::kTablesFieldNumber &&
        !CountSizedFields(content, false, count))
      return false;
  }
  return true;
}

Result<Bags> BagsOf(const v1::LookupRequest& asked) {
  Bags bags;
  const bool weighted = std::ranges::any_of(asked.tables(), &v1::TableIds::weights_size);
  const bool pooled = weighted || std::ranges::any_of(asked.tables(), [](const v1::TableIds& table) {
                        return table.pool() != v1::POOL_MODE_UNSPECIFIED || table.bag_lengths_size() > 0;
                      });
  if (!pooled) return bags;
  for (const v1::TableIds& table : asked.tables()) {
    if (table.pool() != v1::POOL_MODE_SUM && table.pool() != v1::POOL_MODE_MEAN)
      return Error(Code::kInvalidArgument, "in a pooled lookup, every table needs pool set to sum or mean");
    if (table.weights_size() != 0 && table.weights_size() != table.ids_size()) {
      return Error(Code::kInvalidArgument, "a table has ", table.weights_size(), " weights for ",
                   table.ids_size(), " IDs");
    }
    bags.features.push_back({static_cast<uint32_t>(table.bag_lengths_size()),
                             table.pool() == v1::POOL_MODE_SUM ? PoolMode::kSum : PoolMode::kMean});
    bags.lengths.insert(bags.lengths.end(), table.bag_lengths().begin(), table.bag_lengths().end());
    bags.weights.insert(bags.weights.end(), table.weights().begin(), table.weights().end());
    if (weighted && table.weights().empty()) bags.weights.resize(bags.weights.size() + table.ids_size(), 1);
  }
  return bags;
}

Pooling PoolingOf(const Bags& bags) {
  return {.features = bags.features, .lengths = bags.lengths, .weights = bags.weights};
}

Result<CopiedAnswer> Pool(const Answer& answer, const GrpcLookup& request) {
  const Bags& bags = request.bags;
  Pooling pooling = PoolingOf(bags);
  SHEAF_ASSIGN(const size_t floats, PooledFloats(pooling, request.lengths, answer.shapes()));
  CopiedAnswer copy{.version = answer.version(),
                    .complete = answer.complete(),
                    .in_doubt = answer.in_doubt(),
                    .rows = Buffer(floats * sizeof(float)),
                    .statuses = Buffer(request.ids.size()),
                    .bag_statuses = Buffer(bags.lengths.size())};
  for (const TableShape shape : answer.shapes()) copy.shapes.push_back({shape.dim, ElementType::kFloat32});
  pooling.vectors = {copy.rows.as<float>(), floats};
  pooling.bag_statuses = {copy.bag_statuses.as<RowStatus>(), bags.lengths.size()};
  SHEAF_TRY(answer.PoolTo(pooling, {copy.statuses.as<RowStatus>(), request.ids.size()}));
  return copy;
}

Result<CopiedAnswer> Copy(const Answer& answer, size_t id_count) {
  CopiedAnswer copy{answer.version(),           answer.complete(),
                    answer.in_doubt(),          {answer.shapes().begin(), answer.shapes().end()},
                    Buffer(answer.row_bytes()), Buffer(id_count)};
  SHEAF_TRY(answer.CopyTo(copy.rows.span(), {copy.statuses.as<RowStatus>(), id_count}));
  return copy;
}

// The tag and the length.
std::string FieldStart(int number, size_t bytes) {
  using google::protobuf::io::CodedOutputStream;
  std::array<uint8_t, 16> start{};
  uint8_t* const length = CodedOutputStream::WriteTagToArray((number * 8) + kSized, start.data());
  return {start.data(), CodedOutputStream::WriteVarint64ToArray(bytes, length)};
}

// Makes one framed message.
class PieceWriter {
 public:
  void Write(std::string_view text) { text_ += text; }
  void Write(const google::protobuf::MessageLite& fields) { fields.AppendToString(&text_); }
  void Share(Bytes bytes) {
    constexpr size_t kLeastSharedBytes = 256;
    if (bytes.size() < kLeastSharedBytes) return Write(AsText(bytes));
    shared_.emplace_back(text_.size(), std::move(bytes));
  }

  std::vector<Bytes> Finish() {
    size_t size = text_.size() - kGrpcPrefixBytes;
    for (const auto& [place, bytes] : shared_) size += bytes.size();
    WriteGrpcPrefix(reinterpret_cast<std::byte*>(text_.data()), size);
    const Bytes text = Bytes::Copy(AsBytes(text_));
    std::vector<Bytes> pieces;
    size_t done = 0;
    for (auto& [place, bytes] : shared_) {
      pieces.push_back(text.Slice(done, place - done));
      pieces.push_back(std::move(bytes));
      done = place;
    }
    if (done < text.size()) pieces.push_back(text.Slice(done, text.size() - done));
    return pieces;
  }

 private:
  std::string text_ = std::string(kGrpcPrefixBytes, 0);
  std::vector<std::pair<size_t, Bytes>> shared_;  // each with its place in the text
};

}  // namespace

size_t GrpcLookup::bytes() const {
  size_t total =
      (ids.size() * sizeof(uint64_t)) + ((bags.lengths.size() + bags.weights.size()) * sizeof(float));
  for (const std::string& table : tables) total += sizeof(std::string) + table.size();
  return total + model.size() + cluster.size();
}

Result<GrpcLookup> ParseLookup(const std::string& message) {
  size_t fields = 0;
  const bool well_formed = CountSizedFields(message, /*is_request=*/true, fields);
  if (fields > kMaxSizedFields) return Error(Code::kTooLarge, "the request has too many tables or fields");
  v1::LookupRequest asked;
  if (!well_formed || !asked.ParseFromString(message))
    return Error(Code::kInvalidArgument, "the request is not a LookupRequest");

  GrpcLookup lookup{.model = asked.model().empty() ? kDefaultModelName : asked.model(),
                    .cluster = asked.cluster(),
                    .allow_partial = asked.allow_partial()};
  if (asked.has_min_version()) lookup.min_version = asked.min_version();
  if (asked.has_exact_version()) lookup.exact_version = asked.exact_version();
  for (const v1::TableIds& table : asked.tables()) {
    lookup.tables.push_back(table.table());
    lookup.lengths.push_back(table.ids_size());
    lookup.ids.insert(lookup.ids.end(), table.ids().begin(), table.ids().end());
  }
  SHEAF_ASSIGN(lookup.bags, BagsOf(asked));
  return lookup;
}

Result<size_t> AnswerBytes(const GrpcLookup& lookup, const Answer& answer) {
  SHEAF_TRY(answer.status());
  if (lookup.bags.features.empty()) return answer.row_bytes() + lookup.ids.size();
  SHEAF_ASSIGN(const size_t floats, PooledFloats(PoolingOf(lookup.bags), lookup.lengths, answer.shapes()));
  return (floats * sizeof(float)) + lookup.ids.size() + lookup.bags.lengths.size();
}

Result<CopiedAnswer> CopyAnswer(const GrpcLookup& lookup, const Answer& answer) {
  SHEAF_TRY(answer.status());
  return lookup.bags.features.empty() ? Copy(answer, lookup.ids.size()) : Pool(answer, lookup);
}

// Protobuf would copy the rows twice. It writes the short fields, and the others are put between them.
std::vector<Bytes> FrameAnswer(const GrpcLookup& lookup, const CopiedAnswer& answer,
                               const std::string& cluster) {
  static_assert(v1::ELEMENT_TYPE_FLOAT32 == 1 + static_cast<int>(ElementType::kFloat32) &&
                v1::ELEMENT_TYPE_INT4_ROWWISE == 1 + static_cast<int>(ElementType::kInt4Rowwise));
  const Bags& bags = lookup.bags;
  PieceWriter writer;
  v1::LookupResponse response;
  response.set_version(answer.version);
  response.set_complete(answer.complete);
  writer.Write(response);
  std::array<size_t, 3> taken{};
  v1::TableRows table;
  for (size_t feature = 0; feature < lookup.tables.size(); ++feature) {
    const TableShape shape = answer.shapes[feature];
    const size_t ids = lookup.lengths[feature];
    const size_t bag_count = bags.features.empty() ? 0 : bags.features[feature].bags;
    table.set_table(lookup.tables[feature]);
    table.set_element_type(static_cast<v1::ElementType>(1 + static_cast<int>(shape.type)));
    table.set_dimension(shape.dim);
    const std::array<std::tuple<int, const Buffer*, size_t>, 3> fields = {
        {{v1::TableRows::kRowsFieldNumber, &answer.rows,
          (bags.features.empty() ? ids : bag_count) * shape.row_bytes()},
         {v1::TableRows::kStatusesFieldNumber, &answer.statuses, ids},
         {v1::TableRows::kBagStatusesFieldNumber, &answer.bag_statuses, bag_count}}};
    size_t table_bytes = table.ByteSizeLong();
    for (const auto& [number, from, size] : fields)
      table_bytes += size > 0 ? FieldStart(number, size).size() + size : 0;
    writer.Write(FieldStart(v1::LookupResponse::kTablesFieldNumber, table_bytes));
    writer.Write(table);
    for (size_t i = 0; i < fields.size(); ++i) {
      const auto [number, from, size] = fields[i];
      if (size == 0) continue;
      writer.Write(FieldStart(number, size));
      writer.Share(from->Share(std::exchange(taken[i], taken[i] + size), size));
    }
  }
  response.Clear();
  response.set_cluster(cluster);
  response.set_in_doubt(answer.in_doubt);
  writer.Write(response);
  return writer.Finish();
}

}  // namespace sheaf
