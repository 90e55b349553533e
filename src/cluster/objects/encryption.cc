#include "cluster/objects/encryption.h"

#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <climits>
#include <format>
#include <memory>

#include "base/file.h"

namespace shellcube::cluster {
namespace {

// An object is this, the key's id, a random nonce, the ciphertext and the tag.
constexpr std::string_view kMagic = "SCCRYP01";
constexpr std::size_t kKeyBytes = 32;
constexpr std::size_t kIdBytes = 8;
constexpr std::size_t kNonceBytes = 12;
constexpr std::size_t kHeaderBytes = kMagic.size() + kIdBytes + kNonceBytes;
constexpr std::size_t kTagBytes = 16;

using Cipher = std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>;

unsigned char* Raw(char* bytes) { return reinterpret_cast<unsigned char*>(bytes); }
const unsigned char* Raw(const char* bytes) {
  return reinterpret_cast<const unsigned char*>(bytes);
}

std::string Derive(std::string_view secret, std::string_view purpose) {
  std::string derived(kKeyBytes, '\0');
  SC_CHECK(HMAC(EVP_sha256(), secret.data(), secret.size(), Raw(purpose.data()), purpose.size(),
                Raw(derived.data()), nullptr) != nullptr);
  return derived;
}

Status CheckFits(const pb::ObjectKey& key, std::string_view bytes) {
  if (key.secret().size() != kKeyBytes || key.id().size() != kIdBytes)
    return Fail(code::kInvalid, "an object's key is malformed");
  if (bytes.size() > INT_MAX) return Fail(code::kLimit, "it is too large to be encrypted");
  return {};
}

// Works in place on what lies between the header and the tag. False if a tag is wrong.
bool Transform(const pb::ObjectKey& key, std::string& object, bool encrypts) {
  const Cipher cipher(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  unsigned char* body = Raw(object.data()) + kHeaderBytes;
  const auto size = static_cast<int>(object.size() - kHeaderBytes - kTagBytes);
  unsigned char* tag = body + size;
  int written = 0;
  SC_CHECK(EVP_CipherInit_ex(cipher.get(), EVP_aes_256_gcm(), nullptr, Raw(key.secret().data()),
                             body - kNonceBytes, encrypts) == 1);
  SC_CHECK(EVP_CipherUpdate(cipher.get(), nullptr, &written, Raw(object.data()), kHeaderBytes) ==
           1);
  SC_CHECK(EVP_CipherUpdate(cipher.get(), body, &written, body, size) == 1);
  if (!encrypts)
    SC_CHECK(EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1);
  if (EVP_CipherFinal_ex(cipher.get(), tag, &written) != 1) return false;
  return !encrypts || EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1;
}

}  // namespace

Result<BackupKey> BackupKey::Read(const std::filesystem::path& file) {
  std::string text = SC_TRY(ReadFile(file));
  text.resize(text.find_last_not_of("\r\n") + 1);
  if (text.size() < kKeyBytes) {
    return Fail(code::kInvalid,
                std::format("the key in {} is shorter than {} bytes", file.string(), kKeyBytes),
                "Make one with 'openssl rand -hex 32'.");
  }
  // It slows down guesses at a key that somebody has made up. A salt would have to be stored, and
  // its loss would cost every backup.
  constexpr std::string_view kPurpose = "shellcube backup";
  constexpr std::uint64_t kCost = 1 << 14;
  constexpr std::uint64_t kBlock = 8;
  BackupKey key;
  key.secret_.resize(kKeyBytes);
  if (EVP_PBE_scrypt(text.data(), text.size(), Raw(kPurpose.data()), kPurpose.size(), kCost, kBlock,
                     1, 0, Raw(key.secret_.data()), kKeyBytes) != 1) {
    return Fail(code::kUnsupported, "OpenSSL cannot derive a key with scrypt");
  }
  return key;
}

pb::ObjectKey BackupKey::For(std::string_view object) const {
  pb::ObjectKey key;
  key.set_id(Derive(secret_, "id").substr(0, kIdBytes));
  key.set_secret(Derive(secret_, std::format("object {}", object)));
  return key;
}

std::string BackupKey::Disguise(std::string_view name) const {
  return absl::BytesToHexString(
      Derive(secret_, std::format("name {}", name)).substr(0, kKeyBytes / 2));
}

bool IsEncrypted(std::string_view bytes) { return bytes.starts_with(kMagic); }

Result<std::string> Encrypt(const pb::ObjectKey& key, std::string_view bytes) {
  SC_TRY(CheckFits(key, bytes));
  std::string object;
  object.reserve(kHeaderBytes + bytes.size() + kTagBytes);
  object.append(kMagic).append(key.id()).append(kNonceBytes, '\0');
  SC_CHECK(RAND_bytes(Raw(object.data()) + kHeaderBytes - kNonceBytes, kNonceBytes) == 1);
  object.append(bytes).append(kTagBytes, '\0');
  SC_CHECK(Transform(key, object, /*encrypts=*/true));
  return object;
}

Result<std::string> Decrypt(const pb::ObjectKey& key, std::string bytes) {
  SC_TRY(CheckFits(key, bytes));
  const auto altered = [] { return Fail(code::kCorrupt, "it has been cut or altered"); };
  if (!IsEncrypted(bytes) || bytes.size() < kHeaderBytes + kTagBytes) return altered();
  if (bytes.compare(kMagic.size(), kIdBytes, key.id()) != 0)
    return Fail(code::kDenied, "it was encrypted with another key");
  if (!Transform(key, bytes, /*encrypts=*/false)) return altered();
  bytes.resize(bytes.size() - kTagBytes);
  bytes.erase(0, kHeaderBytes);
  return bytes;
}

}  // namespace shellcube::cluster
