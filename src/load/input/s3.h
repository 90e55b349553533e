// Objects of S3, or of a server like it, as files and folders. The AWS SDK finds the credentials,
// and Arrow the endpoint and the region.
#pragma once

#include <cstddef>
#include <filesystem>
#include <string>

#include "load/input/input.h"

namespace shellcube::load {

// At once. One request mostly waits, so it takes many to fill a link.
inline constexpr std::size_t kS3Requests = 32;

// False for a URL with a password or a port, which messages and the audit log would repeat.
bool IsS3(const std::filesystem::path& path);

// These require IsS3.
std::string BucketOf(const std::filesystem::path& path);
std::string PrefixOf(const std::filesystem::path& path);  // Of the keys in a folder.
// Fails if the SDK or the server would take it for another.
Status CheckS3Name(const std::filesystem::path& path);

// The process sees each folder and object as it first was. StampOf fails once an object differs.
Storage& S3Storage();

// Must be called before the process exits, if it may have used S3.
void CloseS3();

}  // namespace shellcube::load
