// Mutual TLS 1.3 over buffers, so that the caller decides how many records share a system call.
#pragma once

#include <absl/functional/function_ref.h>
#include <openssl/bio.h>
#include <openssl/types.h>

#include <array>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/error.h"
#include "net/rpc.h"

namespace shellcube::net {

std::string_view RoleName(Role role);

// Thread-safety: all methods, from any thread.
class TlsContext {
 public:
  explicit TlsContext(Credentials credentials) : credentials_(std::move(credentials)) {}

  // Reads the files if they changed. While they don't fit together, as in the middle of a
  // renewal, the last good ones stay in use.
  Result<std::shared_ptr<SSL_CTX>> Current();
  [[nodiscard]] const Credentials& credentials() const { return credentials_; }

 private:
  const Credentials credentials_;
  std::mutex mutex_;
  std::array<std::filesystem::file_time_type, 3> written_{};
  std::shared_ptr<SSL_CTX> context_;
};

// Thread-safety: one thread at a time.
class TlsSession {
 public:
  // The handshake fails if both ends give the server's id, and they differ.
  TlsSession(SSL_CTX& context, bool is_server, std::optional<std::uint32_t> server_id = {});
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // Advances the handshake, and then passes on what `ciphertext` decrypts to. A client starts by
  // receiving nothing.
  Status Receive(std::string_view ciphertext, absl::FunctionRef<Status(std::string_view)> deliver);
  // Requires: peer_role() is known.
  void Encrypt(std::string_view plaintext);
  // What should be sent next.
  [[nodiscard]] std::string TakeCiphertext() { return std::exchange(wire_.to_send, {}); }

  // Known once the handshake is over.
  [[nodiscard]] std::optional<Role> peer_role() const { return peer_role_; }

 private:
  // OpenSSL reads and writes these in place. Its own memory buffers never shrink.
  struct Wire {
    static const BIO_METHOD* Method();

    std::string_view received;  // Only during Receive.
    std::string to_send;
  };

  Status Check(int returned) const;

  Wire wire_;
  std::string server_name_;  // OpenSSL points to it.
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  std::optional<Role> peer_role_;
};

}  // namespace shellcube::net
