// The requests that are made of S3. No reply counts unless it shows that it answers its
// request, which Arrow's file system doesn't check. Arrow only starts the SDK, and finds the
// credentials, the endpoint and the region.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"

namespace Aws::S3 {  // NOLINT(readability-identifier-naming)
class S3Client;
}

namespace shellcube::load {

// The file of certificates that a server's must come from, or nothing if none is found.
std::string TrustedAuthorities();

// Errors name no object, and are code::kDenied if the credentials lack the right.
// Thread-safety: any thread.
class Bucket {
 public:
  struct Version {
    std::int64_t bytes = 0;
    std::string tag;
    std::string id_and_time;  // Empty if the tag alone shows a change.
    bool operator==(const Version&) const = default;
  };
  struct Entry {
    std::string key;
    std::int64_t bytes = 0;
  };

  static Result<Bucket> Connect(const std::string& name);

  // Nothing if there is no such object.
  [[nodiscard]] Result<std::optional<Version>> Head(const std::string& key) const;

  // Every key that begins with `prefix` or, if `one_will_do`, at least one if there is any.
  [[nodiscard]] Result<std::vector<Entry>> List(const std::string& prefix,
                                                bool one_will_do = false) const;

  // Fails unless the bytes are of that version. Requires: there are some, and it has them.
  [[nodiscard]] Result<std::string> Get(const std::string& key, const Version& version,
                                        std::int64_t start, std::int64_t bytes) const;

  // code::kNotFound if the store says that it has no such key.
  [[nodiscard]] Result<std::string> GetWhole(const std::string& key) const;
  [[nodiscard]] Status Put(const std::string& key, std::string_view bytes) const;
  [[nodiscard]] Status Remove(const std::string& key) const;

  // A URL by which anybody can GET the object for an hour or, if `writes`, PUT it.
  [[nodiscard]] std::string Presign(const std::string& key, bool writes) const;

  // Makes requests fail, those under way too.
  void Cancel() const;

  // Requires: no Bucket is left.
  static void StopSdk();

 private:
  std::string name_;
  std::shared_ptr<Aws::S3::S3Client> client_;
};

}  // namespace shellcube::load
