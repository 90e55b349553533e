// Encrypts and authenticates a backup's objects with AES-256-GCM. Thread-safety: any thread.
//
// Each object has a key of its own, derived from its name. So one can't pass for another, and a
// node that is given an object's key learns nothing of the rest.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/error.h"
#include "proto/backup.pb.h"

namespace shellcube::cluster {

class BackupKey {
 public:
  // The file has any 32 bytes or more. Line ends after them don't count.
  static Result<BackupKey> Read(const std::filesystem::path& file);

  [[nodiscard]] pb::ObjectKey For(std::string_view object) const;
  // 32 hexadecimal digits, which tell nothing of `name` without the key.
  [[nodiscard]] std::string Disguise(std::string_view name) const;

 private:
  std::string secret_;
};

bool IsEncrypted(std::string_view bytes);

// Requires: the bytes are fewer than 2^31.
Result<std::string> Encrypt(const pb::ObjectKey& key, std::string_view bytes);

// code::kDenied if the header names another key, and code::kCorrupt for any other fault.
Result<std::string> Decrypt(const pb::ObjectKey& key, std::string bytes);

}  // namespace shellcube::cluster
