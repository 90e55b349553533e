// Tests a list of words against a LIKE pattern, a word at a time, without joining them.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

namespace shellcube::postgres {

// It starts in state 0.
struct LikeAutomaton {
  std::vector<std::int64_t> next;  // At the state times the number of words, plus the word.
  std::vector<std::int64_t> matching;
};

// All text is UTF-8. Nothing if the pattern is long or malformed, or needs over `most_states`.
std::optional<LikeAutomaton> AutomatonFor(std::string_view pattern,
                                          std::span<const std::string_view> words,
                                          std::string_view separator, std::size_t most_states);

}  // namespace shellcube::postgres
