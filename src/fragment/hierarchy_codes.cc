#include "fragment/hierarchy_codes.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <span>

namespace shellcube::fragment {
namespace {

// The members of one level.
struct Tier {
  std::vector<std::uint32_t> parents;
  std::vector<std::uint32_t> widths;  // How many prefixes each one owns.
  std::uint32_t shift = 0;            // The bits that the next level adds.
};

std::vector<std::uint32_t> SortPaths(const std::vector<Column>& paths) {
  struct Entry {
    Value label;
    std::uint32_t member;
  };
  std::vector<Entry> entries(paths[0].size());
  for (std::uint32_t member = 0; member < entries.size(); ++member) entries[member].member = member;
  const auto sort = [&](this const auto& self, std::span<Entry> some, std::size_t level) -> void {
    if (some.size() < 2 || level == paths.size()) return;
    for (Entry& entry : some) entry.label = paths[level][entry.member];
    std::ranges::sort(some, {}, &Entry::label);
    for (std::size_t begin = 0, end = 0; begin < some.size(); begin = end) {
      while (end < some.size() && some[end].label == some[begin].label) ++end;
      self(some.subspan(begin, end - begin), level + 1);
    }
  };
  sort(entries, 0);
  std::vector<std::uint32_t> order(entries.size());
  std::ranges::transform(entries, order.begin(), &Entry::member);
  return order;
}

std::uint64_t PrefixesAt(const std::vector<std::uint32_t>& needs, std::uint32_t shift) {
  std::uint64_t prefixes = 0;
  for (const std::uint32_t need : needs) prefixes += ((need - 1) >> shift) + 1;
  return prefixes;
}

// A longer shift gives this level shorter prefixes, but pads the levels below. This minimises
// the two lengths added together, while the padding stays within `room` and a factor of two.
std::uint32_t ChooseShift(const std::vector<std::uint32_t>& needs, std::uint64_t room) {
  const std::uint64_t unpadded = PrefixesAt(needs, 0);
  std::uint32_t best = 0;
  std::uint64_t best_cost = unpadded * unpadded;
  for (std::uint32_t shift = 1;; ++shift) {
    const std::uint64_t prefixes = PrefixesAt(needs, shift);
    if (prefixes << shift > std::min(room, 2 * unpadded)) return best;
    const std::uint64_t cost = prefixes * (prefixes << shift);
    if (cost <= best_cost) {
      best = shift;
      best_cost = cost;
    }
  }
}

void ChooseWidths(std::vector<Tier>& tiers) {
  tiers.back().widths.assign(tiers.back().parents.size(), 1);
  std::uint64_t room = 1U << kMaxCodeBits;
  for (std::size_t level = tiers.size() - 1; level-- > 0;) {
    Tier& tier = tiers[level];
    const Tier& children = tiers[level + 1];
    tier.widths.assign(tier.parents.size(), 0);
    for (std::size_t child = 0; child < children.parents.size(); ++child) {
      tier.widths[children.parents[child]] += children.widths[child];
    }
    tier.shift = ChooseShift(tier.widths, room);
    room >>= tier.shift;
    for (std::uint32_t& width : tier.widths) width = ((width - 1) >> tier.shift) + 1;
  }
}

}  // namespace

HierarchyCodes AssignCodes(const std::vector<Column>& paths) {
  const std::vector<std::uint32_t> order = SortPaths(paths);
  HierarchyCodes result{.levels = std::vector<LevelCodes>(paths.size())};
  std::vector<Tier> tiers(paths.size());
  for (std::size_t i = 0; i < order.size(); ++i) {
    std::size_t level = 0;
    while (i > 0 && level + 1 < paths.size() &&
           paths[level][order[i]] == paths[level][order[i - 1]]) {
      ++level;
    }
    for (; level < paths.size(); ++level) {
      tiers[level].parents.push_back(level == 0 ? 0 : tiers[level - 1].parents.size() - 1);
      result.levels[level].labels.push_back(paths[level][order[i]]);
    }
  }
  ChooseWidths(tiers);

  for (std::size_t level = 0; level < tiers.size(); ++level) {
    const Tier& tier = tiers[level];
    LevelCodes& codes = result.levels[level];
    std::uint32_t next = 0;
    for (std::size_t member = 0; member < tier.parents.size(); ++member) {
      if (member > 0 && tier.parents[member] != tier.parents[member - 1]) {
        next = result.levels[level - 1].starts[tier.parents[member]] << tiers[level - 1].shift;
      }
      codes.starts.push_back(next);
      next += tier.widths[member];
    }
    codes.bits = level == 0 ? std::bit_width(next - 1)
                            : result.levels[level - 1].bits + tiers[level - 1].shift;
  }
  result.codes.resize(order.size());
  for (std::size_t i = 0; i < order.size(); ++i) {
    result.codes[order[i]] = result.levels.back().starts[i];
  }
  return result;
}

}  // namespace shellcube::fragment
