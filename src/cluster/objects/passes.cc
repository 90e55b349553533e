#include "cluster/objects/passes.h"

#include <absl/strings/escaping.h>
#include <curl/curl.h>
#include <openssl/evp.h>

#include <algorithm>
#include <format>
#include <memory>
#include <string>

#include "base/file_digest.h"
#include "base/pace.h"
#include "cluster/objects/encryption.h"
#include "net/rpc.h"

namespace shellcube::cluster {
namespace {

// Covers what encryption adds, and the text of an error.
constexpr std::size_t kSlackBytes = 1 << 16;
constexpr std::int64_t kConnectS = 5;
constexpr std::int64_t kStallS = 30;

struct Exchange {
  std::string_view sent;
  std::size_t most_received = kSlackBytes;
  std::string received;
};

std::size_t Receive(char* data, std::size_t /*one*/, std::size_t bytes, void* state) {
  Exchange& exchange = *static_cast<Exchange*>(state);
  if (exchange.received.size() + bytes > exchange.most_received) return CURL_WRITEFUNC_ERROR;
  exchange.received.append(data, bytes);
  RestAfterMoving(bytes);
  return bytes;
}

std::size_t Send(char* data, std::size_t /*one*/, std::size_t room, void* state) {
  Exchange& exchange = *static_cast<Exchange*>(state);
  const std::size_t bytes = exchange.sent.copy(data, room);
  exchange.sent.remove_prefix(bytes);
  RestAfterMoving(bytes);
  return bytes;
}

// The thread's own, so that it keeps its connection.
CURL* Prepare(const pb::ObjectPass& pass, const std::string& url, Exchange& exchange) {
  thread_local const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> kHandle(curl_easy_init(),
                                                                                 curl_easy_cleanup);
  CURL* curl = kHandle.get();
  SC_CHECK(curl != nullptr);
  curl_easy_reset(curl);
  curl_easy_setopt(curl, CURLOPT_URL, url.c_str());
  curl_easy_setopt(curl, CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(curl, CURLOPT_PROXY, "");  // As the SDK does.
  curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl, CURLOPT_CONNECTTIMEOUT, kConnectS);
  curl_easy_setopt(curl, CURLOPT_LOW_SPEED_LIMIT, 1L);
  curl_easy_setopt(curl, CURLOPT_LOW_SPEED_TIME, kStallS);
  if (!pass.authorities().empty())
    curl_easy_setopt(curl, CURLOPT_CAINFO, pass.authorities().c_str());
  curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, Receive);
  curl_easy_setopt(curl, CURLOPT_WRITEDATA, &exchange);
  return curl;
}

Status Perform(CURL* curl) {
  const CURLcode outcome = curl_easy_perform(curl);
  std::int64_t status = 0;
  curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &status);
  if (status == 0) {
    return Fail(code::kStoreIsSilent,
                std::format("no answer from the store: {}", curl_easy_strerror(outcome)));
  }
  if (status != 200) return Fail(code::kIo, std::format("the store gave status {}", status));
  return outcome == CURLE_OK ? Status() : Fail(code::kIo, curl_easy_strerror(outcome));
}

// The store refuses bytes that differ from it.
std::string ChecksumHeader(std::string_view bytes) {
  unsigned char sum[EVP_MAX_MD_SIZE];
  unsigned size = 0;
  SC_CHECK(EVP_Digest(bytes.data(), bytes.size(), sum, &size, EVP_md5(), nullptr) == 1);
  return "Content-MD5: " + absl::Base64Escape({reinterpret_cast<const char*>(sum), size});
}

}  // namespace

Result<Bytes> Download(const pb::ObjectPass& pass, const pb::File& file) {
  Exchange exchange{.most_received =
                        std::min(file.bytes(), net::kMaxAttachmentBytes) + kSlackBytes};
  exchange.received.reserve(exchange.most_received);
  SC_TRY(Perform(Prepare(pass, pass.read_url(), exchange)));
  std::string bytes = std::move(exchange.received);
  if (pass.has_key()) bytes = SC_TRY(Decrypt(pass.key(), std::move(bytes)));
  if (DigestOf(bytes) != DigestOf(file)) return Fail(code::kCorrupt, "an object is damaged");
  return Bytes::Own(std::move(bytes));
}

Status Upload(const pb::ObjectPass& pass, std::string_view bytes) {
  const std::string encrypted = pass.has_key() ? SC_TRY(Encrypt(pass.key(), bytes)) : "";
  Exchange exchange{.sent = pass.has_key() ? encrypted : bytes};
  CURL* curl = Prepare(pass, pass.write_url(), exchange);
  const std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(
      curl_slist_append(nullptr, ChecksumHeader(exchange.sent).c_str()), curl_slist_free_all);
  curl_easy_setopt(curl, CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(curl, CURLOPT_UPLOAD, 1L);
  curl_easy_setopt(curl, CURLOPT_INFILESIZE_LARGE, static_cast<curl_off_t>(exchange.sent.size()));
  curl_easy_setopt(curl, CURLOPT_READFUNCTION, Send);
  curl_easy_setopt(curl, CURLOPT_READDATA, &exchange);
  SC_TRY(Perform(curl));
  curl_header* tag = nullptr;
  if (curl_easy_header(curl, "ETag", 0, CURLH_HEADER, -1, &tag) == CURLHE_OK) return {};
  return Fail(code::kIo, "the store's reply names no object");
}

}  // namespace shellcube::cluster
