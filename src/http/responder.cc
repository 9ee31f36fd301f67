#include "http/responder.h"

#include <algorithm>

#include "base/metrics.h"
#include "base/text.h"

namespace sheaf {
namespace {

struct Response {
  std::string_view status;
  std::string body;
  std::string_view content_type = "text/plain; charset=utf-8";
};

Response Get(std::string_view path, const HttpHandlers& handlers) {
  if (path == "/metrics") return {"200 OK", RenderMetrics(), "text/plain; version=0.0.4; charset=utf-8"};
  if (path == "/live") return {"200 OK", "live\n"};
  if (path == "/ready") {
    const Status ready = handlers.ready ? handlers.ready() : Status();
    if (ready.ok()) return {"200 OK", "ready\n"};
    return {"503 Service Unavailable", Cat(ready.message(), '\n')};
  }
  if (path == "/" && handlers.status_page)
    return {"200 OK", handlers.status_page(), "text/html; charset=utf-8"};
  return {"404 Not Found", "Try /metrics, /live or /ready.\n"};
}

std::string Serialise(const Response& response, bool with_body = true) {
  return Cat("HTTP/1.1 ", response.status, "\r\nContent-Type: ", response.content_type,
             "\r\nContent-Length: ", response.body.size(),
             "\r\nContent-Security-Policy: default-src 'none'; style-src 'unsafe-inline'"
             "\r\nX-Content-Type-Options: nosniff\r\nCache-Control: no-store\r\nAllow: GET, HEAD"
             "\r\nConnection: close\r\n\r\n",
             with_body ? std::string_view(response.body) : "");
}

// Removes and returns what comes before the first space.
std::string_view TakeWord(std::string_view& text) {
  const std::string_view word = text.substr(0, text.find(' '));
  text.remove_prefix(std::min(word.size() + 1, text.size()));
  return word;
}

}  // namespace

std::optional<std::string> RespondTo(std::string_view received, const HttpHandlers& handlers) {
  if (received.substr(0, kMaxHttpRequestBytes).find("\r\n\r\n") == std::string_view::npos) {
    if (received.size() <= kMaxHttpRequestBytes) return std::nullopt;
    return Serialise({"431 Request Header Fields Too Large", "The request is too long.\n"});
  }
  std::string_view line = received.substr(0, received.find("\r\n"));
  const std::string_view method = TakeWord(line);
  const std::string_view target = TakeWord(line);
  if (!line.starts_with("HTTP/1.")) return Serialise({"400 Bad Request", "This is not an HTTP/1 request.\n"});
  if (method != "GET" && method != "HEAD")
    return Serialise({"405 Method Not Allowed", "Everything here is read-only.\n"});
  return Serialise(Get(target.substr(0, target.find('?')), handlers), method == "GET");
}

}  // namespace sheaf
