#include "query/scan/numbering.h"

#include <algorithm>
#include <array>
#include <bit>

namespace shellcube::query::scan {
namespace {

// Past this, clearing the table and missing the cache in it cost more than hashing.
constexpr std::size_t kMostCells = 1 << 19;

std::uint64_t Join(std::uint64_t left, std::uint32_t right) { return left << 32 | right; }

}  // namespace

std::uint32_t& ValueNumbering::SlotOf(std::int64_t value) {
  const auto index = static_cast<std::uint64_t>(value);
  if (index >= kWindowValues) return others_.try_emplace(value, kUnnumbered).first->second;
  if (index >= small_.size()) small_.resize(std::bit_ceil(index + 1), kUnnumbered);
  return small_[index];
}

std::uint32_t ValueNumbering::Number(Value value) {
  std::uint32_t& number = value ? SlotOf(*value) : null_;
  if (number == kUnnumbered) {
    number = values_.size();
    values_.push_back(value);
  }
  return number;
}

void ValueNumbering::NumberAll(const Column& values, std::uint32_t* out) {
  // Keys such as bins of a double are few but not small, so recent ones are remembered.
  constexpr int kRecentBits = 8;
  struct Recent {
    std::int64_t value = 0;
    std::uint32_t number = kUnnumbered;
  };
  std::array<Recent, 1 << kRecentBits> recents;
  Recent null;
  for (std::size_t i = 0, n = values.size(); i < n; ++i) {
    const std::int64_t value = values.values[i];
    const std::uint64_t hash = static_cast<std::uint64_t>(value) * 0x9e3779b97f4a7c15;
    Recent* recent = &recents[hash >> (64 - kRecentBits)];
    recent = values.nulls[i] != 0 ? &null : recent;
    if (recent->value != value || recent->number == kUnnumbered) [[unlikely]] {
      *recent = {.value = value, .number = Number(values[i])};
    }
    out[i] = recent->number;
  }
}

void PairNumbering::Fit(std::size_t lefts, std::size_t rights) {
  if (hashes_) return;
  const std::size_t stride = rights <= stride_ ? stride_ : rights + rights / 16;
  if (lefts * stride > kMostCells) {
    hashes_ = true;
    cells_ = {};
    hashed_.reserve(2 * size());
    for (std::uint32_t pair = 0; pair < size(); ++pair) {
      hashed_[Join(lefts_[pair], rights_[pair])] = pair;
    }
  } else if (stride != stride_) {
    stride_ = stride;
    cells_.assign(lefts * stride, kUnnumbered);
    for (std::uint32_t pair = 0; pair < size(); ++pair) {
      cells_[lefts_[pair] * stride + rights_[pair]] = pair;
    }
  } else {
    cells_.resize(lefts * stride, kUnnumbered);
  }
}

std::uint32_t PairNumbering::Add(std::uint32_t left, std::uint32_t right) {
  lefts_.push_back(left);
  rights_.push_back(right);
  return size() - 1;
}

void PairNumbering::NumberAll(Side left, Side right, std::size_t n, std::uint32_t* out) {
  Fit(left.distinct, right.distinct);
  if (hashes_) {
    for (std::size_t i = 0; i < n; ++i) {
      const auto [found, is_new] =
          hashed_.try_emplace(Join(left.numbers[i], right.numbers[i]), size());
      if (is_new) Add(left.numbers[i], right.numbers[i]);
      out[i] = found->second;
    }
    return;
  }
  JoinIndexes(left.numbers, stride_, right.numbers, n, out);
  Translate(cells_, {out, n},
            [this](std::uint32_t cell) { return Add(cell / stride_, cell % stride_); });
}

}  // namespace shellcube::query::scan
