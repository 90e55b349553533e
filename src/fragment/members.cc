#include "fragment/members.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/error.h"
#include "fragment/numbers.h"

namespace shellcube::fragment {
namespace {

std::size_t MemberCount(const DimensionFacts& dimension) {
  return dimension.paths.empty() ? 0 : dimension.paths[0].size();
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

MemberTaker::MemberTaker(const DimensionFacts& source)
    : source_(source),
      seen_(64 * WordsFor(MemberCount(source))),
      used_(MemberCount(source)),
      numbers_(MemberCount(source)) {}

// No step depends on the one before, so a member that most rows have costs no more than another.
void MemberTaker::Take(std::span<const std::uint32_t> rows, DimensionFacts& out) {
  out.levels = source_.levels;
  out.members.resize(rows.size());
  const std::uint32_t* members = source_.members.data();
  std::uint8_t* seen = seen_.data();
  std::uint32_t* taken = out.members.data();
#pragma GCC unroll 8
  for (const std::uint32_t row : rows) {
    const std::uint32_t member = members[row];
    *taken++ = member;
    seen[member] = 1;
  }
  const std::span used(used_.data(), TakeFlags(seen_, used_.data()));
  if (!used.empty() && used.back() >= used.size()) {
    for (std::uint32_t number = 0; number < used.size(); ++number) numbers_[used[number]] = number;
    LookUp(numbers_.data(), out.members, out.members.data());
  }
  out.paths.resize(source_.paths.size());
  for (std::size_t level = 0; level < out.paths.size(); ++level) {
    TakeRows(source_.paths[level], used, out.paths[level]);
  }
}

void DropUnusedMembers(DimensionFacts& dimension) {
  std::vector<std::uint8_t> seen(MemberCount(dimension));
  for (std::uint8_t* flags = seen.data(); const std::uint32_t member : dimension.members) {
    flags[member] = 1;
  }
  if (!std::ranges::contains(seen, 0)) return;
  std::vector<std::uint32_t> rows(dimension.members.size());
  std::ranges::iota(rows, 0U);
  const DimensionFacts source = std::exchange(dimension, {});
  MemberTaker(source).Take(rows, dimension);
}

PathSet::PathSet(std::size_t levels) : width_(levels + 1) { SC_CHECK(levels <= kMaxLevels); }

std::span<const std::uint32_t> PathSet::Add(std::span<const Column* const> levels,
                                            std::size_t count) {
  new_keys_.assign(count * width_, 0);
  for (std::size_t level = 0; level < levels.size(); ++level) {
    std::uint64_t* key = new_keys_.data();
    const std::size_t width = width_;
    const Column* column = levels[level];
    for (std::size_t path = 0; path < count; ++path, key += width) {
      const std::uint64_t is_null = column == nullptr ? 1 : column->nulls[path];
      key[0] |= is_null << level;
      if (column != nullptr) key[level + 1] = column->values[path] & (is_null - 1);
    }
  }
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
