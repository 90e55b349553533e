// Where an id may be inside a longer text.
#pragma once

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <ranges>
#include <string_view>
#include <vector>

namespace shellcube::cluster {

// The items of any list, array, pattern or JSON, and each run of digits.
inline std::vector<std::string_view> WordsIn(std::string_view text) {
  std::vector<std::string_view> words =
      absl::StrSplit(text, absl::ByAnyChar(" \t\n\"'()[]{}<>,;:|/=^$%"), absl::SkipEmpty());
  const auto are_alike = [](char a, char b) {
    return absl::ascii_isdigit(a) == absl::ascii_isdigit(b);
  };
  for (const auto run : text | std::views::chunk_by(are_alike)) {
    if (absl::ascii_isdigit(run.front())) words.emplace_back(run);
  }
  return words;
}

}  // namespace shellcube::cluster
