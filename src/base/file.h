// Whole small files, and descriptors.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/error.h"

namespace shellcube {

// The failure in errno, as "cannot ACTION PATH: reason". A missing file is code::kNotFound, a full
// disk kDiskFull, a refusal kDenied, and the rest kIo.
[[nodiscard]] std::unexpected<Error> FailFromErrno(std::string_view action,
                                                   const std::filesystem::path& path);

// Owns a file descriptor.
class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(other.Release()) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor();

  // open(2), with O_CLOEXEC added.
  static Result<Descriptor> Open(const std::filesystem::path& path, int flags, mode_t mode = 0600);

  [[nodiscard]] int get() const { return number_; }
  int Release() { return std::exchange(number_, -1); }

 private:
  int number_ = -1;
};

Result<std::string> ReadFile(const std::filesystem::path& path);

// These give nothing, or false, only for ENOENT. Whatever else hides the file is a failure.
Result<std::optional<std::string>> ReadIfPresent(const std::filesystem::path& path);
Result<bool> IsPresent(const std::filesystem::path& path);

// The number on the line that begins with the word `name`, in text such as that of /proc/meminfo.
std::optional<std::uint64_t> FigureIn(std::string_view text, std::string_view name);
std::optional<std::uint64_t> ReadFigure(const std::filesystem::path& path, std::string_view name);

// Durably replaces the file. Readers see the old contents or the new, even after a power loss.
Status ReplaceFile(const std::filesystem::path& path, std::string_view contents,
                   mode_t mode = 0600);

// Makes the folder and its missing parents. `mode` applies to the folder itself, if it is new.
Status MakeFolder(const std::filesystem::path& path, mode_t mode = 0700);

}  // namespace shellcube
