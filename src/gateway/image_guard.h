// Notices when a file that the gateway wrote, and that processes map, has been changed or lost.
#pragma once

#include <sys/stat.h>

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <string_view>
#include <vector>

namespace shellcube::gateway {

// Once it has found damage, it says so for good. Thread-safety: any thread, after Watch.
class ImageGuard {
 public:
  static constexpr std::size_t kChunkBytes = 256 << 10;

  // Requires: the file has just these bytes, and nothing writes to it from now on.
  void Watch(const std::filesystem::path& path, std::string_view bytes);

  // Finds any write, cut or deletion. It also verifies the bytes of the next chunk in turn, since a
  // disk may give an evicted page back wrong. Most files are one chunk.
  [[nodiscard]] bool IsSound() const { return Verify(1); }
  [[nodiscard]] bool IsWhollySound() const { return Verify(checksums_.size()); }
  void NoteDamage() const;  // That a reader has found.
  [[nodiscard]] bool is_damaged() const { return is_damaged_; }

 private:
  [[nodiscard]] bool Verify(std::size_t chunks) const;
  [[nodiscard]] bool Matches(std::size_t first_chunk, std::size_t chunks) const;

  std::filesystem::path path_;
  struct stat written_ = {};
  std::vector<std::uint64_t> checksums_;
  mutable std::atomic<std::size_t> next_chunk_ = 0;
  mutable std::atomic<bool> is_damaged_ = false;
};

}  // namespace shellcube::gateway
