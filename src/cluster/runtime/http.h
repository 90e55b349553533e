// Blocking HTTP requests, never through a proxy.
#pragma once

#include <chrono>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "net/rpc.h"

namespace shellcube::cluster {

struct HttpRequest {
  std::string url;
  std::optional<std::string> body;  // Makes it a POST.
  std::optional<net::Credentials> credentials;
  std::chrono::milliseconds timeout{2000};
  std::vector<std::string> headers;  // "Name: value"
  bool checks_host = true;  // Of members' certificates, only the catalog's name their hosts.
};

struct HttpResponse {
  bool ok = false;  // The status was 200.
  std::string body;
};

// Keeps its connections open between requests. Thread-safety: one thread at a time.
class HttpSession {
 public:
  HttpSession();

  // No response is code::kUnavailable.
  Result<HttpResponse> Fetch(const HttpRequest& request);

 private:
  std::unique_ptr<void, void (*)(void*)> curl_;
};

// With all but letters, digits and "-._~" percent-encoded.
std::string EscapedForUrl(const std::string& text);

inline Result<HttpResponse> Fetch(const HttpRequest& request) {
  return HttpSession().Fetch(request);
}

}  // namespace shellcube::cluster
