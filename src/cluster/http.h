// One blocking HTTP request, never through a proxy.
#pragma once

#include <chrono>
#include <optional>
#include <string>

#include "base/error.h"
#include "net/rpc.h"

namespace shellcube::cluster {

struct HttpRequest {
  std::string url;
  std::optional<std::string> body;  // Makes it a POST.
  std::optional<net::Credentials> credentials;
  std::chrono::milliseconds timeout{2000};
};

struct HttpResponse {
  bool ok = false;  // The status was 200.
  std::string body;
};

// No response is code::kUnavailable. Thread-safety: any thread.
Result<HttpResponse> Fetch(const HttpRequest& request);

}  // namespace shellcube::cluster
