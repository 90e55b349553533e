#include "query/scan/accumulate/totals.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "base/work.h"

namespace shellcube::query::scan {
namespace {

constexpr int kMostFieldBits = 48;
// A carry visits every group, so each should have about 256 rows between two.
constexpr int kRowBitsAGroup = 8;
constexpr int kLeastRowBits = 14;

std::uint64_t Magnitude(std::int64_t value) {
  return value < 0 ? -static_cast<std::uint64_t>(value) : value;
}

template <class T>
void Grow(T& items, std::size_t size) {
  if (items.size() < size) items.resize(size);
}

}  // namespace

bool Totals::Fit(std::size_t total, Bounds bounds) {
  Grow(fields_, total + 1);
  Field& field = fields_[total];
  const bool is_signed = field.is_signed || bounds.low < 0;
  const int bits = std::max(std::bit_width(Magnitude(bounds.low) | Magnitude(bounds.high) | 1),
                            field.bits - (field.is_signed ? 1 : 0)) +
                   (is_signed ? 1 : 0);
  if (bits > kMostFieldBits) return false;
  if (bits != field.bits) Carry();
  field.bits = bits;
  field.is_signed = is_signed;
  return true;
}

void Totals::AddWide(const Groups& groups, const Addend& addend) {
  WorkVector<Int128>& sums = fields_[*addend.sum].carried;
  Grow(sums, groups_);
  const ScratchFrame frame;
  auto* values = Take<std::int64_t>(groups.rows);
  ValuesOr(addend.numbers, groups.rows, 0, values);
  for (std::size_t row = 0; row < groups.rows; ++row) {
    sums[groups.ids == nullptr ? 0 : groups.ids[row]] += values[row];
  }
}

std::size_t Totals::Pack(int row_bits) {
  row_bits_ = row_bits;
  absl::InlinedVector<int, 8> used;
  for (Field& field : fields_) {
    if (field.bits == 0) continue;
    // Looking further back would take long where there are thousands.
    field.lane = used.size() - std::min(used.size(), kMostLanes);
    while (field.lane < used.size() && used[field.lane] + field.bits + row_bits > 64) ++field.lane;
    Grow(used, field.lane + 1);
    field.shift = used[field.lane];
    used[field.lane] += field.bits + row_bits;
  }
  return used.size();
}

void Totals::Arrange() {
  const int most = 64 - std::ranges::max(fields_ | std::views::transform(&Field::bits));
  int row_bits = std::min(std::max(std::bit_width(groups_) + kRowBitsAGroup, kLeastRowBits), most);
  const std::size_t needed = Pack(row_bits);
  const std::size_t lanes = needed + (needed % kMostLanes == 3 ? 1 : 0);
  for (int more = 8; more != 0; more /= 2) {
    if (row_bits + more <= most && Pack(row_bits + more) <= lanes) row_bits += more;
  }
  Pack(row_bits);
  for (std::size_t first = 0; first < lanes; first += kMostLanes) {
    banks_.push_back({.lanes = std::min(kMostLanes, lanes - first)});
  }
  rows_left_ = (1UZ << row_bits) - 1;
}

template <class T>
void Totals::AddField(const Field& field, std::span<T> out) const {
  if (field.bits == 0 || banks_.empty()) return;
  // With these added, no field is negative, so none has borrowed from the next.
  const auto bias_of = [this](const Field& any) -> std::uint64_t {
    return any.is_signed ? 1UL << (any.bits + row_bits_ - 1) : 0;
  };
  std::uint64_t biases = 0;
  for (const Field& other : fields_) {
    if (other.lane == field.lane) biases += bias_of(other) << other.shift;
  }
  const auto value_in = [biases, shift = field.shift, bias = bias_of(field),
                         mask = ~0UL >> (64 - field.bits - row_bits_)](std::uint64_t cell) -> T {
    return static_cast<T>(Int128{((cell + biases) >> shift) & mask} - bias);
  };
  const Bank& bank = banks_[field.lane / kMostLanes];
  const std::size_t lanes = bank.lanes;
  const std::uint64_t* cells = bank.cells.data();
  const std::size_t end = std::min(bank.cells.size(), lanes * CellsFor(out.size()));
  std::size_t at = field.lane % kMostLanes;
  T* total = out.data();
  while (at < std::min(end, lanes * CellsFor(kCopiedGroups))) {
    std::uint64_t cell = 0;
    for (std::size_t copy = 0; copy < kCellCopies; ++copy, at += lanes) cell += cells[at];
    *total++ += value_in(cell);
  }
  for (; at < end; at += lanes) *total++ += value_in(cells[at]);
}

void Totals::Carry() {
  if (banks_.empty()) return;
  for (Field& field : fields_) {
    if (field.bits == 0) continue;
    Checkpoint();
    Grow(field.carried, groups_);
    AddField(field, std::span(field.carried));
  }
  banks_.clear();
}

void Totals::AddRows(const Groups& groups, std::size_t first, std::size_t rows,
                     std::span<const Addend> addends) {
  absl::InlinedVector<LaneTerm, 12> terms;
  for (const Addend& addend : addends) {
    const Numbers numbers = addend.numbers.From(first);
    if (addend.sum) {
      const Field& sum = fields_[*addend.sum];
      terms.push_back({.lane = sum.lane,
                       .elements = numbers.elements,
                       .values = numbers.values,
                       .shift = sum.shift,
                       .constant = static_cast<std::uint64_t>(numbers.base) << sum.shift});
    }
    if (!addend.count) continue;
    const Field& count = fields_[*addend.count];
    if (!addend.sum || terms.back().lane != count.lane) {
      terms.push_back({.lane = count.lane, .elements = numbers.elements});
    }
    terms.back().constant += 1UL << count.shift;
  }
  std::ranges::sort(terms, {}, &LaneTerm::lane);
  const auto share_bank = [](const LaneTerm& a, const LaneTerm& b) {
    return a.lane / kMostLanes == b.lane / kMostLanes;
  };
  for (const auto own : terms | std::views::chunk_by(share_bank)) {
    CheckpointNowAndThen();
    Bank& bank = banks_[own[0].lane / kMostLanes];
    Grow(bank.cells, bank.lanes * CellsFor(groups_));
    AddToLanes(own, groups.ids == nullptr ? nullptr : groups.ids + first, rows, groups_, bank.lanes,
               bank.cells.data());
  }
}

void Totals::Add(const Groups& groups, std::span<const Addend> addends) {
  groups_ = std::max(groups_, groups.count);
  Addends narrow;
  for (Addend addend : addends) {
    if (addend.count) Fit(*addend.count, {.low = 0, .high = 1});
    if (addend.sum && !Fit(*addend.sum, *addend.numbers.bounds)) {
      AddWide(groups, addend);
      addend.sum.reset();
    }
    if (addend.count || addend.sum) narrow.push_back(addend);
  }
  for (std::size_t done = 0; done < groups.rows && !narrow.empty();) {
    if (rows_left_ == 0) Carry();
    if (banks_.empty()) Arrange();
    const std::size_t some = std::min(groups.rows - done, rows_left_);
    AddRows(groups, done, some, narrow);
    rows_left_ -= some;
    done += some;
  }
}

template <class T>
WorkVector<T> Totals::Of(std::size_t total, std::size_t groups) const {
  WorkVector<T> all(groups);
  if (total >= fields_.size()) return all;
  std::ranges::copy(fields_[total].carried | std::views::take(groups), all.begin());
  AddField(fields_[total], std::span(all));
  return all;
}
template WorkVector<std::int64_t> Totals::Of(std::size_t, std::size_t) const;
template WorkVector<Int128> Totals::Of(std::size_t, std::size_t) const;

std::size_t Totals::memory_bytes() const {
  std::size_t bytes = 0;
  for (const Field& field : fields_) bytes += sizeof(Int128) * field.carried.size();
  for (const Bank& bank : banks_) bytes += sizeof(std::uint64_t) * bank.cells.size();
  return bytes;
}

}  // namespace shellcube::query::scan
