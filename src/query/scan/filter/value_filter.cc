#include "query/scan/filter/value_filter.h"

#include <algorithm>

#include "query/expression/expression.h"
#include "query/scan/scratch.h"

namespace shellcube::query::scan {
namespace {

// Each range takes its own comparisons, so more are worth preparing a look-up for.
constexpr int kMostComparedRanges = 6;
constexpr std::uint64_t kMostFlags = 1 << 22;
constexpr std::uint64_t kFlagsPerSearch = 256;  // They take as long to clear.
constexpr int kBoundsPerSearch = 64;            // They take as long to screen.

}  // namespace

ValueFilter::ValueFilter(const pb::ValueSet& set, std::size_t rows) : set_(&set) {
  const auto& bounds = set.bounds();
  if (bounds.size() <= 2 * kMostComparedRanges ||
      std::cmp_greater(bounds.size() / kBoundsPerSearch, rows))
    return;
  // The outer ranges are often open, as in NOT IN.
  const bool open_below = bounds[0] == std::numeric_limits<std::int64_t>::min();
  const bool open_above = *bounds.rbegin() == std::numeric_limits<std::int64_t>::max();
  const std::int64_t low = open_below ? bounds[1] : bounds[0] - 1;
  const std::int64_t high = open_above ? bounds[bounds.size() - 2] : *bounds.rbegin() + 1;
  if (static_cast<std::uint64_t>(high) - static_cast<std::uint64_t>(low) >=
      std::min(kMostFlags, kFlagsPerSearch * rows)) {
    Screen(open_below && open_above);
    return;
  }
  low_ = low;
  flags_.resize(high - low + 1);
  for (int i = 0; i < bounds.size(); i += 2) {
    std::fill(flags_.begin() + (std::max(bounds[i], low) - low),
              flags_.begin() + (std::min(bounds[i + 1], high) - low) + 1, 1);
  }
}

void ValueFilter::Screen(bool are_gaps) {
  const auto& bounds = set_->bounds();
  const int skip = are_gaps ? 1 : 0;
  auto room = static_cast<std::uint64_t>(bounds.size()) * 2;
  ValueScreen screen(room / 2);
  for (int i = skip; i + 1 < bounds.size(); i += 2) {
    const std::int64_t low = bounds[i] + skip;
    const std::uint64_t values =
        static_cast<std::uint64_t>(bounds[i + 1]) - static_cast<std::uint64_t>(low);
    if (values >= room) return;
    room -= values + 1;
    for (std::uint64_t k = 0; k <= values; ++k) screen.Add(low + static_cast<std::int64_t>(k));
  }
  screen_ = std::move(screen);
  has_unscreened_ = are_gaps;
}

void ValueFilter::Mark(std::span<const std::int64_t> values, Word* bits) const {
  const auto& bounds = set_->bounds();
  if (bounds.size() <= 2 * kMostComparedRanges) {
    std::fill_n(bits, fragment::WordsFor(values.size()), 0);
    for (int i = 0; i < bounds.size(); i += 2) {
      MarkWithin(values.data(), values.size(), {.low = bounds[i], .high = bounds[i + 1]}, bits);
    }
    return;
  }
  const ScratchFrame frame;
  auto* found = Take<std::uint8_t>(values.size());
  if (flags_.empty()) {
    std::ranges::transform(values, found, [this](std::int64_t value) {
      return screen_ && !screen_->MayHave(value) ? has_unscreened_ : Contains(*set_, value);
    });
  } else {
    const std::uint8_t* flags = flags_.data();
    const std::int64_t low = low_;
    const std::int64_t high = low + (std::ssize(flags_) - 1);
    for (std::size_t i = 0; i < values.size(); ++i) {
      found[i] = flags[std::clamp(values[i], low, high) - low];
    }
  }
  FlagsToBits(found, values.size(), bits);
}

}  // namespace shellcube::query::scan
