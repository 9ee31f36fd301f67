#include "grpc/standard_methods.h"

#include <google/protobuf/descriptor.h>
#include <google/protobuf/descriptor.pb.h>

#include <set>

#include "health.pb.h"
#include "reflection.pb.h"

namespace sheaf {
namespace {

using grpc::health::v1::HealthCheckRequest;
using grpc::health::v1::HealthCheckResponse;
using grpc::reflection::v1alpha::ServerReflectionRequest;
using grpc::reflection::v1alpha::ServerReflectionResponse;

constexpr Duration kHealthPeriod = 250ms;

template <class Message>
Result<Message> Parse(const std::string& bytes) {
  Message message;
  if (message.ParseFromString(bytes)) return message;
  return Error(Code::kInvalidArgument, "the request is not a ", message.GetTypeName());
}

using HealthOf = std::function<HealthCheckResponse(const std::string& service)>;

void Watch(const GrpcCall& call, const HealthOf& health_of, const std::atomic<bool>& stopping,
           const std::string& service, int last_sent) {
  if (!call.open()) return;
  const bool is_last = stopping;
  const HealthCheckResponse health = health_of(service);
  if (health.status() != last_sent) call.Send(health);
  if (is_last) return call.Finish({Code::kUnavailable, "the router is stopping"});
  EventLoop::Current()->After(kHealthPeriod, [call, health_of, &stopping, service, sent = health.status()] {
    Watch(call, health_of, stopping, service, sent);
  });
}

ServerReflectionResponse Reflect(const ServerReflectionRequest& asked,
                                 const std::set<std::string>& services) {
  const google::protobuf::DescriptorPool& pool = *google::protobuf::DescriptorPool::generated_pool();
  ServerReflectionResponse response;
  response.set_valid_host(asked.host());
  *response.mutable_original_request() = asked;
  const google::protobuf::FileDescriptor* file = nullptr;
  if (asked.has_file_by_filename()) file = pool.FindFileByName(asked.file_by_filename());
  if (asked.has_file_containing_symbol())
    file = pool.FindFileContainingSymbol(asked.file_containing_symbol());
  if (file != nullptr) {
    google::protobuf::FileDescriptorProto described;  // None of the services' files imports another.
    file->CopyTo(&described);
    response.mutable_file_descriptor_response()->add_file_descriptor_proto(described.SerializeAsString());
  } else if (asked.has_list_services()) {
    for (const std::string& name : services)
      response.mutable_list_services_response()->add_service()->set_name(name);
  } else if (pool.FindMessageTypeByName(asked.all_extension_numbers_of_type()) != nullptr) {
    response.mutable_all_extension_numbers_response()->set_base_type_name(
        asked.all_extension_numbers_of_type());
  } else {
    response.mutable_error_response()->set_error_code(static_cast<int>(GrpcCode::kNotFound));
    response.mutable_error_response()->set_error_message("there is no such file, symbol or extension");
  }
  return response;
}

}  // namespace

void AddHealthMethods(GrpcMethods& methods, const std::string& service, std::function<Status()> ready,
                      const std::atomic<bool>& stopping) {
  const HealthOf health_of = [service, &stopping, ready = std::move(ready)](const std::string& asked) {
    HealthCheckResponse health;
    health.set_status(!asked.empty() && asked != service ? HealthCheckResponse::SERVICE_UNKNOWN
                      : !stopping && ready().ok()        ? HealthCheckResponse::SERVING
                                                         : HealthCheckResponse::NOT_SERVING);
    return health;
  };
  methods["/grpc.health.v1.Health/Check"].serve = [health_of](const GrpcCall& call,
                                                              const std::string& message) -> Status {
    SHEAF_ASSIGN(const auto asked, Parse<HealthCheckRequest>(message));
    const HealthCheckResponse health = health_of(asked.service());
    if (health.status() == HealthCheckResponse::SERVICE_UNKNOWN)
      return Error(Code::kNotFound, "there is no such service");
    call.Send(health);
    call.Finish({});
    return {};
  };
  constexpr size_t kLongestWatchRequest = 1024;  // since the call keeps it
  methods["/grpc.health.v1.Health/Watch"] = {
      .serve = [health_of, &stopping](const GrpcCall& call, const std::string& message) -> Status {
        SHEAF_ASSIGN(const auto asked, Parse<HealthCheckRequest>(message));
        Watch(call, health_of, stopping, asked.service(), HealthCheckResponse::UNKNOWN);
        return {};
      },
      .max_request_bytes = kLongestWatchRequest};
}

void AddReflectionMethods(GrpcMethods& methods) {
  std::set<std::string> services = {"grpc.reflection.v1alpha.ServerReflection"};
  for (const auto& [path, method] : methods) services.insert(path.substr(1, path.rfind('/') - 1));
  const auto serve = [services](const GrpcCall& call, const std::string& message) -> Status {
    SHEAF_ASSIGN(const auto asked, Parse<ServerReflectionRequest>(message));
    call.Send(Reflect(asked, services));
    return {};
  };
  for (const char* edition : {"v1alpha", "v1"}) {
    methods[Cat("/grpc.reflection.", edition, ".ServerReflection/ServerReflectionInfo")] = {
        .serve = serve, .takes_many = true};
  }
}

}  // namespace sheaf
