#include "gateway/image_guard.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <memory>
#include <tuple>

#include "base/bytes.h"
#include "base/file.h"

namespace shellcube::gateway {
namespace {

auto IdentityOf(const struct stat& file) {
  return std::tuple(file.st_ino, file.st_size, file.st_mtim.tv_sec, file.st_mtim.tv_nsec);
}

}  // namespace

void ImageGuard::Watch(const std::filesystem::path& path, std::string_view bytes) {
  path_ = path;
  for (std::size_t at = 0; at < bytes.size(); at += kChunkBytes) {
    checksums_.push_back(Checksum(bytes.substr(at, kChunkBytes)));
  }
  is_damaged_ = stat(path.c_str(), &written_) != 0;
}

bool ImageGuard::Verify(std::size_t chunks) const {
  if (is_damaged_) return false;
  if (Matches(next_chunk_++, chunks)) return true;
  NoteDamage();
  return false;
}

void ImageGuard::NoteDamage() const {
  if (!is_damaged_.exchange(true)) spdlog::warn("{} is damaged, and is made again", path_.string());
}

// It reads, where a mapping's failure would be a signal.
bool ImageGuard::Matches(std::size_t first_chunk, std::size_t chunks) const {
  const Result<Descriptor> file = Descriptor::Open(path_, O_RDONLY);
  struct stat now = {};
  if (!file || fstat(file->get(), &now) != 0 || IdentityOf(now) != IdentityOf(written_)) {
    return false;
  }
  const auto buffer = std::make_unique_for_overwrite<std::array<char, kChunkBytes>>();
  for (std::size_t i = 0; i < chunks; ++i) {
    const std::size_t chunk = (first_chunk + i) % checksums_.size();
    const ssize_t size =
        pread(file->get(), buffer->data(), kChunkBytes, static_cast<off_t>(chunk * kChunkBytes));
    if (size < 0 ||
        Checksum({buffer->data(), static_cast<std::size_t>(size)}) != checksums_[chunk]) {
      return false;
    }
  }
  return true;
}

}  // namespace shellcube::gateway
