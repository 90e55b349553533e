#include "fragment/members.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/error.h"
#include "fragment/numbers.h"

namespace shellcube::fragment {
namespace {

std::size_t MemberCount(const DimensionFacts& dimension) {
  return dimension.paths.empty() ? 0 : dimension.paths[0].size();
}

std::vector<const Column*> AddressesOf(std::span<const Column> columns) {
  std::vector<const Column*> addresses;
  for (const Column& column : columns) addresses.push_back(&column);
  return addresses;
}

}  // namespace

void TakeRows(const Column& column, std::span<const std::uint32_t> rows, Column& out) {
  out.resize(rows.size());
  const std::int64_t* values = column.values.data();
  const std::uint8_t* nulls = column.nulls.data();
  std::int64_t* values_out = out.values.data();
  std::uint8_t* nulls_out = out.nulls.data();
  for (std::size_t i = 0; i < rows.size(); ++i) {
    values_out[i] = values[rows[i]];
    nulls_out[i] = nulls[rows[i]];
  }
}

Renumberer::Renumberer(const DimensionFacts& dimension)
    : seen_(64 * WordsFor(MemberCount(dimension))),
      listed_(MemberCount(dimension) + 1),
      numbers_(MemberCount(dimension)) {}

void Renumberer::Renumber(std::span<std::uint32_t> members, std::vector<std::uint32_t>& used) {
  constexpr std::size_t kFlagsReadInARowsTime = 32;
  std::uint8_t* seen = seen_.data();
  std::uint32_t* listed = listed_.data();
  std::size_t count = 0;
  if (members.size() * kFlagsReadInARowsTime < seen_.size()) {
    for (const std::uint32_t member : members) {
      listed[count] = member;
      count += 1 - std::exchange(seen[member], 1);
    }
    for (const std::uint32_t member : std::span(listed, count)) seen[member] = 0;
  } else {
    // No step depends on the one before, so a member that most rows have costs no more.
#pragma GCC unroll 8
    for (const std::uint32_t member : members) seen[member] = 1;
    count = TakeFlags(seen_, listed);
  }
  used.assign(listed, listed + count);
  for (std::uint32_t number = 0; number < count; ++number) numbers_[listed[number]] = number;
  LookUp(numbers_.data(), members, members.data());
}

DimensionFacts TakeRows(const DimensionFacts& dimension, std::span<const std::uint32_t> rows) {
  DimensionFacts taken{.levels = dimension.levels,
                       .paths = dimension.paths,
                       .members = std::vector<std::uint32_t>(rows.size())};
  LookUp(dimension.members.data(), rows, taken.members.data());
  DropUnusedMembers(taken);
  return taken;
}

void DropUnusedMembers(DimensionFacts& dimension) {
  std::vector<std::uint8_t> seen(MemberCount(dimension));
  for (std::uint8_t* flags = seen.data(); const std::uint32_t member : dimension.members) {
    flags[member] = 1;
  }
  if (!std::ranges::contains(seen, 0)) return;
  std::vector<std::uint32_t> used;
  Renumberer(dimension).Renumber(dimension.members, used);
  for (Column& level : dimension.paths) TakeRows(std::exchange(level, {}), used, level);
}

PathSet::PathSet(std::size_t levels) : width_(levels + 1) { SC_CHECK(levels <= kMaxLevels); }

void PathSet::MakeKeys(std::span<const Column* const> levels, std::size_t count,
                       std::vector<std::uint64_t>& keys) const {
  keys.assign(count * width_, 0);
  for (std::size_t level = 0; level < levels.size(); ++level) {
    std::uint64_t* key = keys.data();
    const std::size_t width = width_;
    const Column* column = levels[level];
    for (std::size_t path = 0; path < count; ++path, key += width) {
      const std::uint64_t is_null = column == nullptr ? 1 : column->nulls[path];
      key[0] |= is_null << level;
      if (column != nullptr) key[level + 1] = column->values[path] & (is_null - 1);
    }
  }
}

std::span<const std::uint32_t> PathSet::Add(std::span<const Column> levels) {
  return Add(AddressesOf(levels), levels.front().size());
}

std::span<const std::uint32_t> PathSet::Add(std::span<const Column* const> levels,
                                            std::size_t count) {
  MakeKeys(levels, count, new_keys_);
  Reserve(size_ + count);
  numbers_.resize(count);
  switch (width_) {
    case 2:
      NumberAll<2>();
      break;
    case 3:
      NumberAll<3>();
      break;
    case 4:
      NumberAll<4>();
      break;
    default:
      NumberAll<0>();
  }
  return numbers_;
}

// A width of 0 stands for any.
template <std::size_t kWidth>
void PathSet::NumberAll() {
  const std::size_t width = kWidth == 0 ? width_ : kWidth;
  const std::uint64_t* key = new_keys_.data();
  for (std::uint32_t& number : numbers_) {
    std::uint32_t& slot = slots_[SlotOf(key, width)];
    if (slot == 0) {
      keys_.insert(keys_.end(), key, key + width);
      slot = ++size_;
    }
    number = slot - 1;
    key += width;
  }
}

// The key's slot, or the empty one where it belongs.
[[gnu::always_inline]] inline std::size_t PathSet::SlotOf(const std::uint64_t* key,
                                                          std::size_t width) const {
  std::uint64_t hash = 0;
  for (std::size_t i = 0; i < width; ++i)
    hash = (std::rotl(hash, 29) ^ key[i]) * 0x9e3779b97f4a7c15;
  std::size_t slot = hash >> shift_;
  for (; slots_[slot] != 0; slot = (slot + 1) & (slots_.size() - 1)) {
    const std::uint64_t* known = &keys_[(slots_[slot] - 1) * width];
    std::uint64_t difference = 0;
    for (std::size_t i = 0; i < width; ++i) difference |= known[i] ^ key[i];
    if (difference == 0) break;
  }
  return slot;
}

std::vector<std::uint32_t> PathSet::Find(std::span<const Column> levels) const {
  std::vector<std::uint32_t> numbers(levels.front().size());
  if (size_ == 0) return numbers;
  std::vector<std::uint64_t> keys;
  MakeKeys(AddressesOf(levels), numbers.size(), keys);
  for (std::size_t path = 0; path < numbers.size(); ++path) {
    const std::uint32_t slot = slots_[SlotOf(&keys[path * width_], width_)];
    numbers[path] = slot == 0 ? size_ : slot - 1;
  }
  return numbers;
}

// A sparse table keeps second probes, and so mispredicted branches, rare.
void PathSet::Reserve(std::size_t paths) {
  if (slots_.size() > 4 * paths) return;
  slots_.assign(std::bit_ceil((8 * paths) + 8), 0);
  shift_ = 64 - std::countr_zero(slots_.size());
  for (std::uint32_t number = 0; number < size_; ++number) {
    slots_[SlotOf(&keys_[number * width_], width_)] = number + 1;
  }
}

std::vector<Column> PathSet::Paths() const {
  std::vector<Column> paths(width_ - 1);
  for (std::size_t level = 0; level < paths.size(); ++level) {
    paths[level].resize(size_);
    for (std::size_t number = 0; number < size_; ++number) {
      paths[level].values[number] = static_cast<std::int64_t>(keys_[(number * width_) + level + 1]);
      paths[level].nulls[number] = (keys_[number * width_] >> level) & 1;
    }
  }
  return paths;
}

}  // namespace shellcube::fragment
