#include "cluster/runtime/http.h"

#include <curl/curl.h>

#include <format>
#include <memory>

namespace shellcube::cluster {
namespace {

std::size_t Append(char* data, std::size_t size, std::size_t count, void* text) {
  static_cast<std::string*>(text)->append(data, size * count);
  return size * count;
}

}  // namespace

HttpSession::HttpSession() : curl_(curl_easy_init(), curl_easy_cleanup) {
  SC_CHECK(curl_ != nullptr);
}

Result<HttpResponse> HttpSession::Fetch(const HttpRequest& request) {
  CURL* curl = curl_.get();
  curl_easy_reset(curl);
  HttpResponse response;
  curl_easy_setopt(curl, CURLOPT_URL, request.url.c_str());
  curl_easy_setopt(curl, CURLOPT_PROXY, "");
  curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
  curl_easy_setopt(curl, CURLOPT_TIMEOUT_MS, request.timeout.count());
  curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, Append);
  curl_easy_setopt(curl, CURLOPT_WRITEDATA, &response.body);
  if (request.body) curl_easy_setopt(curl, CURLOPT_POSTFIELDS, request.body->c_str());
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(nullptr, curl_slist_free_all);
  for (const std::string& header : request.headers) {
    headers.reset(curl_slist_append(headers.release(), header.c_str()));
  }
  curl_easy_setopt(curl, CURLOPT_HTTPHEADER, headers.get());
  if (request.credentials) {
    curl_easy_setopt(curl, CURLOPT_CAINFO, request.credentials->authority.c_str());
    if (!request.checks_host) curl_easy_setopt(curl, CURLOPT_SSL_VERIFYHOST, 0L);
    curl_easy_setopt(curl, CURLOPT_CAPATH, nullptr);
    curl_easy_setopt(curl, CURLOPT_CA_CACHE_TIMEOUT, 0L);  // The authorities may be replaced.
    curl_easy_setopt(curl, CURLOPT_SSLCERT, request.credentials->certificate.c_str());
    curl_easy_setopt(curl, CURLOPT_SSLKEY, request.credentials->key.c_str());
  }
  if (const CURLcode outcome = curl_easy_perform(curl); outcome != CURLE_OK) {
    return Fail(code::kUnavailable,
                std::format("no answer from {}: {}", request.url, curl_easy_strerror(outcome)));
  }
  std::int64_t status = 0;
  curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &status);
  response.ok = status == 200;
  return response;
}

std::string EscapedForUrl(const std::string& text) {
  const std::unique_ptr<char, decltype(&curl_free)> escaped(
      curl_easy_escape(nullptr, text.c_str(), 0), curl_free);
  SC_CHECK(escaped != nullptr);
  return escaped.get();
}

}  // namespace shellcube::cluster
