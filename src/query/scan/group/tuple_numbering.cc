#include "query/scan/group/tuple_numbering.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <ranges>

#include "query/scan/group/numbering.h"
#include "query/scan/scratch.h"
#include "query/scan/source.h"

namespace shellcube::query::scan {
namespace {

// Past these, clearing the cells and missing the cache in them cost more than hashing.
constexpr std::size_t kMostCells = 1 << 19;
constexpr std::size_t kFewCells = 1 << 14;
constexpr std::size_t kCellsPerRow = 16;

// A key that outgrows its radix has every combination hashed again, so each gets room to grow.
constexpr int kMostSpareBits = 4;

}  // namespace

template <class Use>
void TupleNumbering::ForEachHash(std::span<const Digits> keys, std::size_t rows, Use use) {
  const ScratchFrame frame;
  std::array<Digits, 2> pair;
  if (head_) {
    auto* heads = Take<std::uint32_t>(rows);
    head_->NumberAll(keys.first(keys.size() - 1), rows, heads);
    keys = pair = {Digits{.numbers = heads}, keys.back()};
  }
  auto* hashes = Take<std::uint64_t>(MixedRadix::kMostRows);
  for (std::size_t first = 0; first < rows; first += MixedRadix::kMostRows) {
    const std::size_t some = std::min(MixedRadix::kMostRows, rows - first);
    radix_.Hash(keys, first, some, hashes);
    use(first, std::span<const std::uint64_t>(hashes, some));
  }
}

bool TupleNumbering::FitCells(std::span<const Digits> keys) {
  // The highest digit needs no room, since more of it only adds cells.
  Radices radices{keys[0].count};
  auto cells = static_cast<double>(keys[0].count);
  for (std::size_t key = 1; key < keys.size(); ++key) {
    const std::size_t count = keys[key].count;
    radices.push_back(!hashes() && count <= radices_[key] ? radices_[key] : count + (count / 16));
    cells *= static_cast<double>(radices.back());
  }
  if (cells > static_cast<double>(std::min(kMostCells, kFewCells + (kCellsPerRow * rows_)))) {
    return false;
  }
  if (!hashes() && radices == radices_) return true;
  const bool are_kept = !hashes() && std::equal(radices.begin() + 1, radices.end(), &radices_[1]);
  radices_ = radices;
  radix_ = MixedRadix(std::span(radices_).first(keys.size() - 1));
  table_.reset();
  if (!are_kept) cells_.clear();
  cells_.resize(static_cast<std::size_t>(cells), kUnnumbered);
  for (std::uint32_t number = 0; !are_kept && number < size(); ++number) {
    std::size_t cell = 0;
    for (const auto& [radix, column] : std::views::zip(radices_, columns_)) {
      cell = (cell * radix) + column[number];
    }
    cells_[cell] = number;
  }
  return true;
}

void TupleNumbering::FitTable(std::span<const Digits> keys) {
  if (head_ ||
      (hashes() && std::ranges::equal(keys, radices_, std::less_equal(), &Digits::count))) {
    return;
  }
  int spare = 64;
  for (const Digits& key : keys) spare -= std::bit_width(key.count - 1);
  if (spare < 0) {
    head_ = std::make_unique<TupleNumbering>(keys.size() - 1);
    radices_.assign(2, std::uint64_t{1} << 32);
  } else {
    const int each = std::min(spare / static_cast<int>(keys.size()), kMostSpareBits);
    for (auto [radix, key] : std::views::zip(radices_, keys)) {
      radix = std::uint64_t{1} << std::min(std::bit_width(key.count - 1) + each, 32);
    }
  }
  radix_ = MixedRadix(radices_);
  cells_ = {};
  KeyTable& table = table_.emplace(2 * size());
  std::vector<Digits> known(keys.begin(), keys.end());
  for (std::size_t first = 0; first < size(); first += kBlockRows) {
    const ScratchFrame frame;
    const std::size_t some = std::min(kBlockRows, size() - first);
    for (auto [digits, column] : std::views::zip(known, columns_)) {
      auto* padded = Take<std::uint32_t>(some);
      std::copy_n(&column[first], some, padded);
      digits.numbers = padded;
    }
    ForEachHash(known, some, [&](std::size_t, std::span<const std::uint64_t> hashes) {
      for (const std::uint64_t hash : hashes) table.Add(hash);
    });
  }
}

std::uint32_t TupleNumbering::AddCell(std::uint32_t cell) {
  for (std::size_t key = columns_.size(); key-- > 0;) {
    const auto radix = static_cast<std::uint32_t>(radices_[key]);
    columns_[key].push_back(cell % radix);
    cell /= radix;
  }
  return size() - 1;
}

void TupleNumbering::NumberAllCells(std::span<const Digits> keys) {
  std::ranges::transform(keys, radices_.begin(), &Digits::count);
  radix_ = MixedRadix(std::span(radices_).first(keys.size() - 1));
  cells_.resize(std::ranges::fold_left(radices_, 1UZ, std::multiplies()));
  std::ranges::iota(cells_, 0);
  for (std::size_t stride = cells_.size();
       auto [column, radix] : std::views::zip(columns_, radices_)) {
    stride /= radix;
    column.resize(cells_.size());
    for (std::uint32_t* at = column.data(); at != column.data() + column.size();) {
      for (std::uint32_t digit = 0; digit < radix; ++digit) at = std::fill_n(at, stride, digit);
    }
  }
  are_cells_numbers_ = true;
}

std::span<const std::uint64_t> TupleNumbering::RadicesOfCells(std::span<const Digits> keys) {
  are_cells_numbers_ = are_cells_numbers_ && std::ranges::equal(keys, radices_, {}, &Digits::count);
  if (are_cells_numbers_ || FitCells(keys)) return radices_;
  return {};
}

void TupleNumbering::NumberCells(std::span<std::uint32_t> cells) {
  rows_ += cells.size();
  if (are_cells_numbers_) return;
  Translate(cells_, cells, [this](std::uint32_t cell) { return AddCell(cell); });
}

void TupleNumbering::NumberAll(std::span<const Digits> keys, std::size_t rows, std::uint32_t* out) {
  rows_ += rows;
  const ScratchFrame frame;
  if (!RadicesOfCells(keys).empty()) {
    Indexes cells{.low = keys.back().numbers,
                  .high = keys[0].numbers,
                  .stride = static_cast<std::uint32_t>(radices_.back())};
    if (keys.size() > 2) {
      auto* high = Take<std::uint32_t>(rows);
      radix_.Join(keys, rows, high);
      cells.high = high;
    }
    if (are_cells_numbers_) return JoinIndexes(cells, rows, out);
    return Translate(cells_, cells, {out, rows},
                     [this](std::uint32_t cell) { return AddCell(cell); });
  }
  FitTable(keys);
  auto* fresh = Take<std::uint16_t>(rows);
  std::size_t count = 0;
  ForEachHash(keys, rows, [&](std::size_t first, std::span<const std::uint64_t> hashes) {
    const std::size_t end = count + table_->NumberAll(hashes, out + first, fresh + count);
    for (; count < end; ++count) fresh[count] += first;
  });
  for (auto [column, key] : std::views::zip(columns_, keys)) {
    column.resize(column.size() + count);
    std::transform(fresh, fresh + count, column.end() - static_cast<std::ptrdiff_t>(count),
                   [numbers = key.numbers](std::uint16_t row) { return numbers[row]; });
  }
}

std::size_t TupleNumbering::memory_bytes() const {
  return (4 * (cells_.size() + (size() * columns_.size()))) +
         (table_ ? table_->memory_bytes() : 0) + (head_ ? head_->memory_bytes() : 0);
}

}  // namespace shellcube::query::scan
