#include "net/certificates.h"

#include <absl/strings/escaping.h>
#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <format>
#include <map>
#include <memory>
#include <set>

#include "base/file.h"

namespace shellcube::net {
namespace {

namespace fs = std::filesystem;

template <auto Free>
struct Freeing {
  void operator()(auto* object) const { Free(object); }
};
template <class T, auto Free>
using Owned = std::unique_ptr<T, Freeing<Free>>;
using Key = Owned<EVP_PKEY, EVP_PKEY_free>;
using Certificate = Owned<X509, X509_free>;
using Buffer = Owned<BIO, BIO_free>;

// Replacing an authority takes a rekey, so it should outlive the cluster. A certificate can't be
// revoked, so it expires sooner.
constexpr int kAuthorityDays = 30 * 365;
constexpr int kCertificateDays = 2 * 365;
constexpr int kBackdatedDays = 7;  // For machines whose clocks run behind.

// OpenSSL would free its state at exit, under detached threads that are still ending.
[[gnu::constructor]] void KeepOpenSslAtExit() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

struct Extension {
  int id;
  std::string value;
};

struct Identity {
  Certificate certificate;
  Key key;
};

template <class Pointer, class Parse>
Result<Pointer> ReadPem(const fs::path& path, Parse parse) {
  const std::string text = SC_TRY(ReadFile(path));
  const Buffer buffer(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  Pointer object(parse(buffer.get(), nullptr, nullptr, nullptr));
  if (object) return object;
  ERR_clear_error();
  return Fail(code::kCorrupt, std::format("{} is damaged", path.string()),
              "Copy it from another machine's cluster folder.");
}

template <class Print>
Status WritePem(const fs::path& path, mode_t mode, Print print) {
  const Buffer buffer(BIO_new(BIO_s_mem()));
  SC_CHECK(print(buffer.get()) == 1);
  char* text = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(buffer.get(), &text));
  return ReplaceFile(path, {text, size}, mode);
}

Status WriteCertificate(const fs::path& path, const Certificate& certificate) {
  return WritePem(path, 0644, [&](BIO* out) { return PEM_write_bio_X509(out, certificate.get()); });
}

Result<Key> ReadOrMakeKey(const fs::path& path) {
  if (fs::exists(path)) return ReadPem<Key>(path, PEM_read_bio_PrivateKey);
  Key key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  SC_CHECK(key != nullptr);
  SC_TRY(WritePem(path, 0600, [&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  }));
  return key;
}

void AddNamePart(X509_NAME* name, int id, const std::string& text) {
  const auto* bytes = reinterpret_cast<const unsigned char*>(text.c_str());
  SC_CHECK(X509_NAME_add_entry_by_NID(name, id, MBSTRING_UTF8, bytes, -1, -1, 0) == 1);
}

// Signed by `issuer`, or by itself if there is none.
Result<Certificate> Sign(const std::string& subject, const Key& key, int days,
                         const std::vector<Extension>& extensions, const Identity* issuer) {
  Certificate made(X509_new());
  X509* const signer = issuer != nullptr ? issuer->certificate.get() : made.get();
  X509_set_version(made.get(), X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(made.get()),
                          std::stoull(RandomHex(8), nullptr, 16) | 1);
  X509_time_adj_ex(X509_getm_notBefore(made.get()), -kBackdatedDays, 0, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(made.get()), days, 0, nullptr);
  X509_set_pubkey(made.get(), key.get());
  X509_NAME* name = X509_get_subject_name(made.get());
  AddNamePart(name, NID_organizationName, "Shellcube");
  AddNamePart(name, NID_organizationalUnitName, subject);
  AddNamePart(name, NID_commonName, subject);
  X509_set_issuer_name(made.get(), X509_get_subject_name(signer));

  X509V3_CTX context;
  X509V3_set_ctx(&context, signer, made.get(), nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_nconf_nid(nullptr, &context, id, value.c_str()));
    if (!extension) return Fail(code::kInvalid, "a certificate cannot hold " + value);
    X509_add_ext(made.get(), extension.get(), -1);
  }
  SC_CHECK(X509_sign(made.get(), (issuer != nullptr ? issuer->key : key).get(), EVP_sha256()) > 0);
  return made;
}

Result<Identity> ReadOrMakeAuthority(const fs::path& folder, std::string_view name) {
  const Credentials files = CredentialsIn(folder, name);
  if (fs::exists(files.certificate)) {
    auto key = ReadPem<Key>(files.key, PEM_read_bio_PrivateKey);
    if (!key) key.error().remedy = "Run this where the cluster folder has the authority's key.";
    auto certificate = SC_TRY(ReadPem<Certificate>(files.certificate, PEM_read_bio_X509));
    if (!key) return std::unexpected(std::move(key).error());
    return Identity{.certificate = std::move(certificate), .key = *std::move(key)};
  }
  Key key = SC_TRY(ReadOrMakeKey(files.key));
  Certificate certificate = SC_TRY(Sign(std::string(name), key, kAuthorityDays,
                                        {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                         {NID_key_usage, "critical,keyCertSign,cRLSign"},
                                         {NID_subject_key_identifier, "hash"}},
                                        nullptr));
  SC_TRY(WriteCertificate(files.certificate, certificate));
  return Identity{.certificate = std::move(certificate), .key = std::move(key)};
}

std::string AlternativeNames(std::set<std::string> hosts) {
  hosts.insert({"127.0.0.1", "::1", "localhost"});
  std::string names;
  for (const std::string& host : hosts) {
    in_addr ignored{};
    const bool numeric = host.contains(':') || inet_pton(AF_INET, host.c_str(), &ignored) == 1;
    names += std::format("{}{}:{}", names.empty() ? "" : ",", numeric ? "IP" : "DNS", host);
  }
  return names;
}

Status Issue(const fs::path& folder, const std::string& subject,
             const std::vector<std::string>& hosts, const Identity& authority) {
  // Members tell each other by role. Only etcd's and PostgreSQL's clients check a host's name.
  std::set<std::string> names;
  if (subject == "catalog" || subject == kSqlSubject) names.insert(hosts.begin(), hosts.end());

  const Credentials files = CredentialsIn(folder, subject);
  const Key key = SC_TRY(ReadOrMakeKey(files.key));
  const std::vector<Extension> extensions = {
      {NID_basic_constraints, "critical,CA:FALSE"},
      {NID_key_usage, "critical,digitalSignature"},
      {NID_ext_key_usage, subject == kSqlSubject       ? "serverAuth"
                          : subject == kMonitorSubject ? "clientAuth"
                                                       : "serverAuth,clientAuth"},
      {NID_authority_key_identifier, "keyid"},
      {NID_subject_alt_name, AlternativeNames(std::move(names))}};
  return WriteCertificate(files.certificate,
                          SC_TRY(Sign(subject, key, kCertificateDays, extensions, &authority)));
}

}  // namespace

Credentials CredentialsIn(const fs::path& folder, std::string_view subject) {
  return {.authority = folder / "authority.crt",
          .certificate = folder / std::format("{}.crt", subject),
          .key = folder / std::format("{}.key", subject)};
}

Status IssueCertificates(const fs::path& folder, const std::vector<std::string>& hosts) {
  SC_TRY(MakeFolder(folder));
  const std::map<std::string_view, std::vector<std::string>> subjects = {
      {kControlAuthority, {"admin", "gateway", "controller", "catalog"}},
      {"data-authority", {"node", std::string(kSqlSubject), std::string(kMonitorSubject)}}};
  std::string trusted;
  for (const auto& [name, signed_by_it] : subjects) {
    const Identity authority = SC_TRY(ReadOrMakeAuthority(folder, name));
    for (const std::string& subject : signed_by_it)
      SC_TRY(Issue(folder, subject, hosts, authority));
    trusted += SC_TRY(ReadFile(CredentialsIn(folder, name).certificate));
  }
  return ReplaceFile(CredentialsIn(folder, {}).authority, trusted, 0644);
}

Result<std::chrono::days> DaysLeft(const fs::path& certificate) {
  const auto parsed = SC_TRY(ReadPem<Certificate>(certificate, PEM_read_bio_X509));
  int days = 0;
  int seconds = 0;
  ASN1_TIME_diff(&days, &seconds, nullptr, X509_get0_notAfter(parsed.get()));
  return std::chrono::days(seconds < 0 ? days - 1 : days);
}

Result<bool> IsIssuedFor(const fs::path& certificate, const std::string& host) {
  const auto parsed = SC_TRY(ReadPem<Certificate>(certificate, PEM_read_bio_X509));
  return X509_check_ip_asc(parsed.get(), host.c_str(), 0) == 1 ||
         X509_check_host(parsed.get(), host.data(), host.size(), 0, nullptr) == 1;
}

std::string RandomHex(std::size_t bytes) {
  std::string random(bytes, '\0');
  SC_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(random.data()), static_cast<int>(bytes)) ==
           1);
  return absl::BytesToHexString(random);
}

}  // namespace shellcube::net
