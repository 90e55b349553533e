// Writes ranks, of which the low ones are the likeliest, in exponential Golomb codes. On skewed
// members that comes within a sixth of their entropy, and needs no table of codes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "fragment/bits.h"

namespace shellcube::fragment {

inline constexpr std::uint32_t kMostRank = 1 << 20;

constexpr std::size_t BitmapBytes(std::size_t rows) { return (rows + 7) / 8; }

// Thread-safety: one thread.
class RankCode {
 public:
  static constexpr std::uint32_t kForms = 32;

  // Requires: form < kForms.
  void SetForm(std::uint32_t form) { form_ = form; }
  [[nodiscard]] std::uint32_t form() const { return form_; }
  // Takes the form that suits ranks like these best, and returns the bits that they would take.
  std::size_t ChooseForm(std::span<const std::uint32_t> sample);

  // Appends whole bytes. Requires: no rank is over kMostRank.
  void Write(std::span<const std::uint32_t> ranks, std::string& out);

  // Takes `count` ranks from the front of `bytes`, or nothing if they are malformed. They are the
  // caller's until the next call. Requires: 8 bytes after `bytes` may be read.
  std::optional<std::span<std::uint32_t>> Read(std::size_t count, std::string_view& bytes);

 private:
  [[nodiscard]] bool has_bitmap() const { return form_ % 2 != 0; }  // Of the ranks above 0.
  [[nodiscard]] std::uint32_t order() const { return form_ / 2; }

  std::uint32_t form_ = 0;
  std::vector<Word> bitmap_;
  std::vector<std::uint32_t> coded_;
  std::vector<std::uint32_t> expanded_;
};

}  // namespace shellcube::fragment
