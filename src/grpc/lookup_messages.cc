#include "grpc/lookup_messages.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>

#include "base/status.h"
#include "grpc/wire.h"
#include "lookup.pb.h"
#include "model/model_name.h"

namespace sheaf {
namespace {

// Each field with a length costs its parser an object, however short it is. A legal request has fewer.
constexpr size_t kMaxSizedFields = size_t{1} << 16;

// Adds to `count` the fields that have a length, and those of the tables within. False if it is malformed.
bool CountSizedFields(std::string_view message, bool is_request, size_t& count) {
  enum WireType : uint8_t { kVarint = 0, kFixed64 = 1, kSized = 2, kFixed32 = 5 };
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

Bytes FrameAnswer(const GrpcLookup& lookup, const CopiedAnswer& answer, const std::string& cluster) {
  const Bags& bags = lookup.bags;
  v1::LookupResponse response;
  static_assert(v1::ELEMENT_TYPE_FLOAT32 == 1 + static_cast<int>(ElementType::kFloat32) &&
                v1::ELEMENT_TYPE_INT4_ROWWISE == 1 + static_cast<int>(ElementType::kInt4Rowwise));
  response.set_version(answer.version);
  response.set_complete(answer.complete);
  response.set_cluster(cluster);
  response.set_in_doubt(answer.in_doubt);
  const char* rows = answer.rows.as<char>();
  const char* statuses = answer.statuses.as<char>();
  const char* bag_statuses = answer.bag_statuses.as<char>();
  for (size_t feature = 0; feature < lookup.tables.size(); ++feature) {
    const TableShape shape = answer.shapes[feature];
    const size_t ids = lookup.lengths[feature];
    const size_t count = bags.features.empty() ? ids : bags.features[feature].bags;
    v1::TableRows& table = *response.add_tables();
    table.set_table(lookup.tables[feature]);
    table.set_element_type(static_cast<v1::ElementType>(1 + static_cast<int>(shape.type)));
    table.set_dimension(shape.dim);
    table.mutable_rows()->assign(rows, count * shape.row_bytes());
    table.mutable_statuses()->assign(statuses, ids);
    rows += count * shape.row_bytes();
    statuses += ids;
    if (!bags.features.empty() && count > 0)
      table.set_bag_statuses(std::exchange(bag_statuses, bag_statuses + count), count);
  }
  return FrameGrpcMessage(response);
}

}  // namespace sheaf
