#include "net/tls.h"

#include <absl/cleanup/cleanup.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509.h>

#include <algorithm>
#include <format>
#include <vector>

#include "base/bytes.h"
#include "base/version.h"
#include "net/anchors.h"
#include "net/protocol.h"

namespace shellcube::net {
namespace {

constexpr std::array<std::string_view, 5> kRoleNames = {"admin", "node", "gateway", "controller",
                                                        "catalog"};

std::string TakeOpenSslError() {
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "closed";
}

using Protocols = std::vector<unsigned char>;

// A list for ALPN, in which each name follows its length. The protocol comes once with each name of
// the anchors, and last by itself, which tells another copy of the cluster from another release.
Protocols ListProtocols(const Credentials& credentials) {
  Protocols list;
  const auto add = [&](std::string_view name) {
    list.push_back(name.size());
    list.insert(list.end(), name.begin(), name.end());
  };
  for (const std::string& name : NamesOfAnchors(credentials.anchors)) {
    add(std::format("{} {:016x}", kProtocol, Checksum(name)));
  }
  add(kProtocol);
  return list;
}

// Where a context keeps its list, which it frees.
int ProtocolsIndex() {
  static const int index = SSL_CTX_get_ex_new_index(
      0, nullptr, nullptr, nullptr,
      [](void*, void* list, auto...) { delete static_cast<Protocols*>(list); });
  return index;
}

const Protocols& OwnProtocols(const SSL* ssl) {
  return *static_cast<Protocols*>(SSL_CTX_get_ex_data(SSL_get_SSL_CTX(ssl), ProtocolsIndex()));
}

// With none in common the handshake goes on, so that both ends learn why, from a proven peer.
int ChooseProtocol(SSL* ssl, const unsigned char** chosen, unsigned char* chosen_bytes,
                   const unsigned char* offered, unsigned offered_bytes, void* /*argument*/) {
  const Protocols& own = OwnProtocols(ssl);
  // NOLINTNEXTLINE(*-const-cast): OpenSSL only points it into one of the lists.
  const int found = SSL_select_next_proto(const_cast<unsigned char**>(chosen), chosen_bytes,
                                          own.data(), own.size(), offered, offered_bytes);
  return found == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_NOACK;
}

int CheckServerName(SSL* ssl, int* alert, void* /*argument*/) {
  const auto* own = static_cast<const std::string*>(SSL_get_app_data(ssl));
  const char* wanted = SSL_get_servername(ssl, TLSEXT_NAMETYPE_host_name);
  if (own == nullptr || wanted == nullptr || *own == wanted) return SSL_TLSEXT_ERR_OK;
  *alert = SSL_AD_UNRECOGNIZED_NAME;
  return SSL_TLSEXT_ERR_ALERT_FATAL;
}

Status CheckProtocol(const SSL& ssl) {
  const unsigned char* name = nullptr;
  unsigned bytes = 0;
  SSL_get0_alpn_selected(&ssl, &name, &bytes);
  const std::string_view chosen(reinterpret_cast<const char*>(name), bytes);
  const bool has_anchors = OwnProtocols(&ssl).size() > 1 + kProtocol.size();
  if (chosen == kProtocol && has_anchors) {
    return Fail(code::kUnavailable, "it belongs to another copy of this cluster",
                "If it is this one's, give it the current cluster.toml, and restart it.");
  }
  if (chosen.substr(0, chosen.find(' ')) == kProtocol) return {};
  return Fail(
      code::kUnavailable,
      std::format("it runs another release, without the protocol of {} ({})", Version(), kProtocol),
      std::string(kOtherProtocolRemedy));
}

Result<std::shared_ptr<SSL_CTX>> Load(const Credentials& files) {
  const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* raw = context.get();
  SSL_CTX_set_min_proto_version(raw, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(raw, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384");
  SSL_CTX_set_verify(raw, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  auto protocols = std::make_unique<Protocols>(ListProtocols(files));
  SSL_CTX_set_alpn_protos(raw, protocols->data(), protocols->size());
  SSL_CTX_set_ex_data(raw, ProtocolsIndex(), protocols.release());
  SSL_CTX_set_alpn_select_cb(raw, ChooseProtocol, nullptr);
  SSL_CTX_set_tlsext_servername_callback(raw, CheckServerName);
  SSL_CTX_set_num_tickets(raw, 0);
  SSL_CTX_set_mode(raw, SSL_MODE_RELEASE_BUFFERS);
  if (SSL_CTX_load_verify_file(raw, files.authority.c_str()) != 1 ||
      SSL_CTX_use_certificate_chain_file(raw, files.certificate.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(raw, files.key.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(raw) != 1) {
    return Fail(code::kDenied,
                std::format("can't use {} with {} and {}: {}", files.certificate.string(),
                            files.key.string(), files.authority.string(), TakeOpenSslError()),
                "Check that this user can read the cluster's credentials.");
  }
  return context;
}

Result<Role> RoleOf(const X509& certificate) {
  std::array<char, 32> unit{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(&certificate), NID_organizationalUnitName,
                            unit.data(), unit.size());
  const auto* found = std::ranges::find(kRoleNames, std::string_view(unit.data()));
  if (found == kRoleNames.end()) return Fail(code::kDenied, "its certificate names no role");
  return static_cast<Role>(found - kRoleNames.begin());
}

}  // namespace

std::string_view RoleName(Role role) { return kRoleNames.at(std::to_underlying(role)); }

Result<std::shared_ptr<SSL_CTX>> TlsContext::Current() {
  std::error_code ignored;  // Load reports it.
  const std::array written = {last_write_time(credentials_.authority, ignored),
                              last_write_time(credentials_.certificate, ignored),
                              last_write_time(credentials_.key, ignored)};
  const std::scoped_lock lock(mutex_);
  if (context_ && written == written_) return context_;
  auto loaded = Load(credentials_);
  if (!loaded) return context_ ? context_ : loaded;
  written_ = written;
  return context_ = *loaded;
}

const BIO_METHOD* TlsSession::Wire::Method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "wire");
    BIO_meth_set_read_ex(made, [](BIO* bio, char* out, std::size_t most, std::size_t* bytes) {
      std::string_view& received = static_cast<Wire*>(BIO_get_data(bio))->received;
      received.remove_prefix(*bytes = received.copy(out, most));
      BIO_clear_retry_flags(bio);
      if (*bytes == 0) BIO_set_retry_read(bio);
      return *bytes == 0 ? 0 : 1;
    });
    BIO_meth_set_write_ex(
        made, [](BIO* bio, const char* data, std::size_t size, std::size_t* bytes) {
          static_cast<Wire*>(BIO_get_data(bio))->to_send.append(data, *bytes = size);
          return 1;
        });
    BIO_meth_set_ctrl(made,
                      [](BIO*, int order, auto...) { return order == BIO_CTRL_FLUSH ? 1L : 0L; });
    return made;
  }();
  return method;
}

TlsSession::TlsSession(SSL_CTX& context, bool is_server, std::optional<std::uint32_t> server_id)
    : ssl_(SSL_new(&context), SSL_free) {
  if (server_id) {
    server_name_ = std::format("member-{}", *server_id);
    is_server ? SSL_set_app_data(ssl_.get(), &server_name_)
              : SSL_set_tlsext_host_name(ssl_.get(), server_name_.c_str());
  }
  BIO* bio = BIO_new(Wire::Method());
  BIO_set_data(bio, &wire_);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  (is_server ? SSL_set_accept_state : SSL_set_connect_state)(ssl_.get());
}

Status TlsSession::Receive(std::string_view ciphertext,
                           absl::FunctionRef<Status(std::string_view)> deliver) {
  wire_.received = ciphertext;
  const absl::Cleanup forget = [this] { wire_.received = {}; };
  if (!peer_role_) {
    ERR_clear_error();
    if (const int done = SSL_do_handshake(ssl_.get()); done != 1) return Check(done);
    SC_TRY(CheckProtocol(*ssl_));
    peer_role_ = SC_TRY(RoleOf(*SSL_get0_peer_certificate(ssl_.get())));
  }
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;  // NOLINT(*-member-init)
  while (!wire_.received.empty()) {
    const int bytes = SSL_read(ssl_.get(), record.data(), record.size());
    if (bytes <= 0) return Check(bytes);
    SC_TRY(deliver({record.data(), static_cast<std::size_t>(bytes)}));
  }
  return {};
}

void TlsSession::Encrypt(std::string_view plaintext) {
  constexpr std::size_t kBytesAroundRecord = SSL3_RT_HEADER_LENGTH + 1 + EVP_GCM_TLS_TAG_LEN;
  const std::size_t records = (plaintext.size() / SSL3_RT_MAX_PLAIN_LENGTH) + 1;
  wire_.to_send.reserve(wire_.to_send.size() + plaintext.size() + (records * kBytesAroundRecord));
  const int bytes = static_cast<int>(plaintext.size());
  SC_CHECK(SSL_write(ssl_.get(), plaintext.data(), bytes) == bytes);
}

Status TlsSession::Check(int returned) const {
  if (SSL_want_read(ssl_.get()) && returned < 0) return {};
  if (ERR_GET_REASON(ERR_peek_last_error()) == SSL_R_TLSV1_UNRECOGNIZED_NAME) {
    ERR_clear_error();
    return Fail(code::kUnavailable, "another member answers at its address",
                "Give each member an address of its own, or remove the one that has gone.");
  }
  const auto verdict = SSL_get_verify_result(ssl_.get());
  const std::string reason = TakeOpenSslError();
  return Fail(code::kUnavailable,
              "TLS: " + (verdict == X509_V_OK ? reason : X509_verify_cert_error_string(verdict)),
              "Check that both members' certificates are current and from this cluster.");
}

}  // namespace shellcube::net
