// Files in the place of memory. Their pages are the kernel's cache, which it can take back.
#pragma once

#include <cstddef>
#include <filesystem>
#include <span>

#include "base/bytes.h"
#include "base/error.h"

namespace shellcube::gateway {

struct MappedFile {
  std::span<char> writable;
  Bytes bytes;  // The same. The mapping lasts as long as its owner, even if the file is deleted.
};

// Makes a file of zeros that anyone may read. Its space is taken at once, so writing can't fail. It
// is never synced. Requires: `size` isn't 0.
Result<MappedFile> MakeMappedFile(const std::filesystem::path& path, std::size_t size);

}  // namespace shellcube::gateway
