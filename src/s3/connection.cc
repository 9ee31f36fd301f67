#include "s3/connection.h"

#include <curl/curl.h>
#include <dlfcn.h>

#include <algorithm>
#include <array>
#include <cctype>

namespace sheaf {
namespace {

// NOLINTBEGIN(google-runtime-int): libcurl's numbers are longs.
constexpr long kOff = 0;
constexpr long kOn = 1;
constexpr long kConnectSeconds = 10;
constexpr long kStallSeconds = 20;
constexpr long kStallBytesPerSecond = 1000;
constexpr long kBufferBytes = 256 << 10;
using StatusCode = long;
// NOLINTEND(google-runtime-int)
constexpr StatusCode kFirstFailure = 300;
constexpr std::string_view kSha256OfNothing =
    "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";

struct Curl {
  void* library = dlopen("libcurl.so.4", RTLD_NOW | RTLD_LOCAL);

  template <class Function>
  Function* Find(const char* name) const {
    return library == nullptr ? nullptr : reinterpret_cast<Function*>(dlsym(library, name));
  }

#define SHEAF_CURL_FUNCTION(name) decltype(&curl_##name) name = Find<decltype(curl_##name)>("curl_" #name)
  SHEAF_CURL_FUNCTION(global_init);
  SHEAF_CURL_FUNCTION(easy_init);
  SHEAF_CURL_FUNCTION(easy_cleanup);
  SHEAF_CURL_FUNCTION(easy_setopt);
  SHEAF_CURL_FUNCTION(easy_perform);
  SHEAF_CURL_FUNCTION(easy_getinfo);
  SHEAF_CURL_FUNCTION(slist_append);
  SHEAF_CURL_FUNCTION(slist_free_all);
#undef SHEAF_CURL_FUNCTION

  bool ready = global_init != nullptr && global_init(CURL_GLOBAL_DEFAULT) == CURLE_OK;
};

const Curl& TheCurl() {
  static const Curl curl;
  return curl;
}

struct Transfer {
  HttpReply reply;
  size_t most_bytes = 0;
};

size_t TakeBody(char* bytes, size_t /*one*/, size_t size, void* context) {
  auto& [reply, most_bytes] = *static_cast<Transfer*>(context);
  if (reply.body.size() + size > most_bytes) return 0;
  reply.body.append(bytes, size);
  return size;
}

size_t TakeHeader(char* bytes, size_t /*one*/, size_t size, void* context) {
  auto& [reply, most_bytes] = *static_cast<Transfer*>(context);
  const std::string_view line(bytes, size);
  const size_t colon = line.find(':');
  if (colon == std::string_view::npos) return size;
  std::string name(line.substr(0, colon));
  std::ranges::transform(name, name.begin(),
                         [](unsigned char c) { return static_cast<char>(std::tolower(c)); });
  std::string value(line.substr(colon + 1));
  value.erase(value.find_last_not_of(" \r\n") + 1).erase(0, value.find_first_not_of(' '));
  if (name == "content-length")
    reply.body.reserve(std::min(most_bytes, ParseNumber<size_t>(value).value_or(0)));
  reply.headers[name] = std::move(value);
  return size;
}

int Poll(void* interrupted, curl_off_t /*to_get*/, curl_off_t /*got*/, curl_off_t /*to_send*/,
         curl_off_t /*sent*/) {
  return (*static_cast<const std::function<bool()>*>(interrupted))() ? 1 : 0;
}

Code CodeOf(CURLcode failure) {
  switch (failure) {
    case CURLE_URL_MALFORMAT:
    case CURLE_UNSUPPORTED_PROTOCOL:
    case CURLE_PEER_FAILED_VERIFICATION:
    case CURLE_SSL_CACERT_BADFILE:
      return Code::kInvalidArgument;
    default:
      return Code::kUnavailable;
  }
}

}  // namespace

Result<std::unique_ptr<S3Connection>> S3Connection::Open(const S3Settings& settings) {
  const Curl& curl = TheCurl();
  const Status lacking =
      Error(Code::kInvalidArgument, "reading S3 needs libcurl 7.86 or later (Debian's libcurl4)");
  CURL* handle = curl.ready ? curl.easy_init() : nullptr;
  if (handle == nullptr) return lacking;
  std::unique_ptr<S3Connection> connection(new S3Connection(settings, handle));
  const auto set = [&](CURLoption option, auto value) {
    return curl.easy_setopt(handle, option, value) == CURLE_OK;
  };
  const bool usable =
      set(CURLOPT_AWS_SIGV4, Cat("aws:amz:", settings.region, ":s3").c_str()) &&
      set(CURLOPT_USERNAME, settings.key_id.c_str()) && set(CURLOPT_PASSWORD, settings.secret.c_str()) &&
      set(CURLOPT_PROTOCOLS_STR, "http,https") && set(CURLOPT_PATH_AS_IS, kOn) &&
      set(CURLOPT_NOSIGNAL, kOn) && set(CURLOPT_CONNECTTIMEOUT, kConnectSeconds) &&
      set(CURLOPT_LOW_SPEED_TIME, kStallSeconds) && set(CURLOPT_LOW_SPEED_LIMIT, kStallBytesPerSecond) &&
      set(CURLOPT_BUFFERSIZE, kBufferBytes) && set(CURLOPT_WRITEFUNCTION, TakeBody) &&
      set(CURLOPT_HEADERFUNCTION, TakeHeader) && set(CURLOPT_XFERINFOFUNCTION, Poll) &&
      set(CURLOPT_NOPROGRESS, kOff) &&
      (settings.ca_bundle.empty() || set(CURLOPT_CAINFO, settings.ca_bundle.c_str()));
  if (!usable) return lacking;
  return connection;
}

S3Connection::~S3Connection() { TheCurl().easy_cleanup(handle_); }

Result<HttpReply> S3Connection::Get(const std::string& url, std::vector<std::string> headers,
                                    size_t most_bytes, const std::function<bool()>& interrupted) {
  const Curl& curl = TheCurl();
  headers.push_back(Cat("x-amz-content-sha256: ", kSha256OfNothing));
  if (!settings_.session_token.empty())
    headers.push_back(Cat("x-amz-security-token: ", settings_.session_token));
  curl_slist* list = nullptr;
  for (const std::string& header : headers) list = curl.slist_append(list, header.c_str());

  Transfer transfer{.most_bytes = most_bytes};
  std::array<char, CURL_ERROR_SIZE> why{};
  curl.easy_setopt(handle_, CURLOPT_URL, url.c_str());
  curl.easy_setopt(handle_, CURLOPT_HTTPHEADER, list);
  curl.easy_setopt(handle_, CURLOPT_WRITEDATA, &transfer);
  curl.easy_setopt(handle_, CURLOPT_HEADERDATA, &transfer);
  curl.easy_setopt(handle_, CURLOPT_XFERINFODATA, &interrupted);
  curl.easy_setopt(handle_, CURLOPT_ERRORBUFFER, why.data());
  const CURLcode outcome = curl.easy_perform(handle_);
  curl.easy_setopt(handle_, CURLOPT_ERRORBUFFER, nullptr);
  curl.slist_free_all(list);
  StatusCode status = 0;
  curl.easy_getinfo(handle_, CURLINFO_RESPONSE_CODE, &status);
  if (outcome == CURLE_ABORTED_BY_CALLBACK) return Error(Code::kCancelled, "interrupted");
  if (outcome == CURLE_WRITE_ERROR && status < kFirstFailure)
    return Error(Code::kTooLarge, "the server sent more than was asked for");
  if (outcome != CURLE_OK && outcome != CURLE_WRITE_ERROR) return Error(CodeOf(outcome), why.data());
  transfer.reply.status = static_cast<int>(status);
  return std::move(transfer.reply);
}

}  // namespace sheaf
