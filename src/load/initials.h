#pragma once

#include <absl/strings/ascii.h>

#include <bitset>
#include <string_view>

namespace shellcube::load {

// Rules out most values from being one of some words, by their first byte: a column of ids has as
// many values as rows.
class Initials {
 public:
  explicit Initials(const auto& words) {
    for (const std::string_view word : words) {
      if (word.empty()) continue;
      bytes_.set(static_cast<unsigned char>(absl::ascii_tolower(word[0])));
      bytes_.set(static_cast<unsigned char>(absl::ascii_toupper(word[0])));
    }
    bytes_.set(' ');
  }
  [[nodiscard]] bool Begin(std::string_view value) const {
    return bytes_[static_cast<unsigned char>(value[0])];
  }

 private:
  std::bitset<256> bytes_;
};

}  // namespace shellcube::load
