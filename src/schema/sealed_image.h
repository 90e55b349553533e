// A mapped file whose every read is checked, on the bytes that the reader gets.
//
// The body is followed by a checksum of each of its small blocks, and by their sum. A read copies
// the blocks that it needs and verifies the copies, so it takes no memory and trusts no page.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>

#include "base/bytes.h"
#include "base/error.h"

namespace shellcube::schema {

// Thread-safety: immutable.
class SealedImage {
 public:
  // It need not return. If it does, the read throws what `Attempt` (base/work.h) gives as its
  // error.
  using OnDamage = std::function<void(const Error&)>;

  static std::size_t BytesFor(std::size_t body_bytes);
  // Requires: the size is one that BytesFor gave, and the body is complete.
  static void Seal(std::span<char> image);

  SealedImage(Bytes image, OnDamage on_damage);

  void Read(std::size_t offset, std::span<char> out) const;
  template <class T>
  [[nodiscard]] T Read(std::size_t offset) const {
    T value;
    Read(offset, {reinterpret_cast<char*>(&value), sizeof value});
    return value;
  }
  // For what its reader finds to be impossible.
  void Require(bool is_sound) const;

  [[nodiscard]] std::size_t body_bytes() const;
  [[nodiscard]] const char* unchecked() const { return image_.view.data(); }

 private:
  Bytes image_;
  OnDamage on_damage_;
  std::size_t blocks_ = 0;
  std::uint64_t sum_ = 0;
};

}  // namespace shellcube::schema
