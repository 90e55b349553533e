#include "query/scan/group/numbering.h"

#include <algorithm>
#include <bit>

namespace shellcube::query::scan {
namespace {

// Past these, clearing the table and missing the cache in it cost more than hashing.
constexpr std::size_t kMostCells = 1 << 19;

constexpr std::size_t kFewCells = 1 << 14;
constexpr std::size_t kCellsPerRow = 16;

std::uint64_t Join(std::uint64_t left, std::uint32_t right) { return left << 32 | right; }

}  // namespace

std::uint32_t& ValueNumbering::SlotOf(Value value) {
  const auto index = static_cast<std::size_t>(value.value_or(-1) + 1);
  if (index >= small_.size()) small_.resize(std::bit_ceil(index) + 1, kUnnumbered);
  return small_[index];
}

std::uint32_t ValueNumbering::Add(Value value) {
  values_.push_back(value);
  return values_.size() - 1;
}

std::uint32_t ValueNumbering::Number(Value value) {
  if (value && static_cast<std::uint64_t>(*value) >= kWindowValues) {
    return others_.Number(static_cast<std::uint64_t>(*value), [&] { return Add(value); });
  }
  std::uint32_t& number = SlotOf(value);
  if (number == kUnnumbered) number = Add(value);
  return number;
}

void ValueNumbering::NumberAll(const Column& values, std::uint32_t* out) {
  const std::size_t rows = values.size();
  if (rows == 0) return;
  std::uint64_t all_bits = 0;
  for (const std::int64_t value : values.values) all_bits |= static_cast<std::uint64_t>(value);
  if (all_bits >= kWindowValues) return NumberLarge(values, out);

  SlotOf(static_cast<std::int64_t>(all_bits));
  const std::int64_t* in = values.values.data();
  const std::uint8_t* nulls = values.nulls.data();
  for (std::size_t i = 0; i < rows; ++i) out[i] = static_cast<std::uint32_t>(in[i]) + 1 - nulls[i];
  Translate(small_, {out, rows},
            [this](std::uint32_t index) { return Number(index == 0 ? Value() : index - 1); });
}

void ValueNumbering::NumberLarge(const Column& values, std::uint32_t* out) {
  for (std::size_t i = 0, n = values.size(); i < n; ++i) {
    const std::size_t later = std::min(i + CodeTable::kLookAhead, n - 1);
    others_.Prefetch(static_cast<std::uint64_t>(values.values[later]));
    out[i] = Number(values[i]);
  }
}

void PairNumbering::Fit(std::size_t lefts, std::size_t rights) {
  const std::size_t stride = rights <= stride_ ? stride_ : rights + rights / 16;
  if (lefts * stride > std::min(kMostCells, kFewCells + (kCellsPerRow * rows_))) {
    if (std::exchange(hashes_, true)) return;
    cells_ = {};
    stride_ = 0;
    for (std::uint32_t pair = 0; pair < size(); ++pair) {
      hashed_.Number(Join(lefts_[pair], rights_[pair]), [pair] { return pair; });
    }
  } else if (stride != stride_) {
    hashes_ = false;
    hashed_ = {};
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
  rows_ += n;
  Fit(left.distinct, right.distinct);
  if (hashes_) {
    hashed_.NumberAll(
        n, [=](std::size_t i) { return Join(left.numbers[i], right.numbers[i]); },
        [&](std::size_t i) { return Add(left.numbers[i], right.numbers[i]); }, out);
    return;
  }
  const auto stride = static_cast<std::uint32_t>(stride_);
  Translate(cells_, {.low = right.numbers, .high = left.numbers, .stride = stride}, {out, n},
            [this](std::uint32_t cell) { return Add(cell / stride_, cell % stride_); });
}

}  // namespace shellcube::query::scan
