#include "postgres/pure/like_automaton.h"

#include <absl/container/flat_hash_map.h>

#include <array>

namespace shellcube::postgres {
namespace {

// A bit for each place in the pattern that the text so far can reach.
using Places = std::uint64_t;

class Pattern {
 public:
  bool Parse(std::string_view text) {
    for (std::size_t i = 0; i < text.size(); ++i) {
      if (end_ >= Places{1} << 61) return false;
      if (text[i] == '%') {
        for (Places& places : stays_) places |= end_;
        continue;
      }
      if (text[i] == '_') {
        // A character's first byte, and then any further ones.
        for (std::size_t byte = 0; byte < kBytes; ++byte) {
          const bool is_further = byte >> 6 == 2;
          (is_further ? stays_ : advances_)[byte] |= is_further ? end_ << 1 : end_;
        }
      } else {
        if (text[i] == '\\' && ++i == text.size()) return false;
        advances_[static_cast<unsigned char>(text[i])] |= end_;
      }
      end_ <<= 1;
    }
    return true;
  }

  [[nodiscard]] Places After(Places places, std::string_view text) const {
    for (const unsigned char byte : text)
      places = (places & stays_[byte]) | (places & advances_[byte]) << 1;
    return places;
  }
  [[nodiscard]] bool Matches(Places places) const { return (places & end_) != 0; }

 private:
  static constexpr std::size_t kBytes = 256;

  std::array<Places, kBytes> stays_{};
  std::array<Places, kBytes> advances_{};
  Places end_ = 1;
};

}  // namespace

std::optional<LikeAutomaton> AutomatonFor(std::string_view pattern,
                                          std::span<const std::string_view> words,
                                          std::string_view separator, std::size_t most_states) {
  Pattern parsed;
  if (!parsed.Parse(pattern)) return std::nullopt;
  LikeAutomaton automaton;
  // The first state isn't among the numbered ones, since no separator follows it.
  std::vector<Places> states{1};
  absl::flat_hash_map<Places, std::int64_t> numbers;
  for (std::size_t state = 0; state < states.size(); ++state) {
    if (states.size() > most_states) return std::nullopt;
    if (parsed.Matches(states[state]))
      automaton.matching.push_back(static_cast<std::int64_t>(state));
    const Places start = parsed.After(states[state], state == 0 ? "" : separator);
    for (const std::string_view word : words) {
      const auto [next, is_new] =
          numbers.try_emplace(parsed.After(start, word), std::ssize(states));
      if (is_new) states.push_back(next->first);
      automaton.next.push_back(next->second);
    }
  }
  return automaton;
}

}  // namespace shellcube::postgres
