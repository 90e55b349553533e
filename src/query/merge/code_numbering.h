// Numbers 64-bit codes from 0, in the order that they are first seen. It is for as many codes as
// fit the cache, and doesn't branch on whether one is new. CodeTable suits more, or one at a time.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/work_vector.h"

namespace shellcube::query {

class CodeNumbering {
 public:
  // It grows past `expected` different codes if it must.
  explicit CodeNumbering(std::size_t expected) { MakeRoom(expected); }

  // Writes a number for each code. Requires: there are under 2^31 different ones.
  void NumberAll(std::span<const std::uint64_t> codes, std::uint32_t* numbers);

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] std::span<const std::uint64_t> codes() const { return {codes_.data(), size_}; }

 private:
  void MakeRoom(std::size_t codes);
  void NumberSome(std::span<const std::uint64_t> codes, std::uint32_t* numbers);

  WorkVector<std::uint32_t> slots_;  // Mostly empty, so that a second probe is rare.
  int shift_ = 0;
  WorkVector<std::uint64_t> codes_;  // By number, and then room for more.
  std::size_t size_ = 0;
};

}  // namespace shellcube::query
