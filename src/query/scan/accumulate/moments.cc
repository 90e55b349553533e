#include "query/scan/accumulate/moments.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace shellcube::query::scan {
namespace {

// With six limbs, a part stays below 2^49. Alone, a limb's square stays within 2^50.
constexpr int kLimbBits = 23;
constexpr int kLoneLimbBits = 25;
// Scaling by more could overflow.
constexpr int kMostExponent = 800;

int LowestBit(double value) {
  const ExactSum::Scaled parts = ExactSum::Split(value);
  return parts.exponent + std::countr_zero(static_cast<std::uint64_t>(parts.mantissa));
}

}  // namespace

MomentSums::MomentSums(std::vector<Moment> moments, bool are_doubles)
    : moments_(std::move(moments)), are_doubles_(are_doubles) {
  PlanParts();
}

MomentSums::Room::Room() : uncut(Take<double>(kChunkRows)) {
  for (std::size_t i = 0; i < 2 * kMostLimbs; ++i) limbs[i % 2][i / 2] = Take<double>(kChunkRows);
  limbs[Moment::kOne][0] = Take<double>(kChunkRows);
  std::fill_n(limbs[Moment::kOne][0], kChunkRows, 1);
}

void MomentSums::Add(const Groups& groups, const std::int64_t* x, const std::int64_t* y) {
  if (groups.rows == 0) return;
  groups_ = groups.count;
  const ScratchFrame frame;
  const Room room;
  if (groups.count <= GroupQueues::kMostGroups) {
    return queues_.Add(groups, {x, y}, [&](std::size_t group, Variables run, std::size_t rows) {
      AddChunk({.rows = rows}, group, run, room);
    });
  }
  for (std::size_t first = 0; first < groups.rows; first += kChunkRows) {
    Groups chunk = groups;
    chunk.rows = std::min(kChunkRows, groups.rows - first);
    chunk.ids += first;
    AddChunk(chunk, 0, {x + first, y == nullptr ? nullptr : y + first}, room);
  }
}

void MomentSums::Finish() {
  const ScratchFrame frame;
  const Room room;
  queues_.Flush([&](std::size_t group, Variables run, std::size_t rows) {
    AddChunk({.rows = rows}, group, run, room);
  });
}

void MomentSums::AddChunk(const Groups& groups, std::size_t only_group, Variables variables,
                          const Room& room) {
  const std::optional<double> of_x = CutChunk(Moment::kX, {variables[0], groups.rows}, room);
  const std::optional<double> of_y = variables[1] != nullptr && of_x
                                         ? CutChunk(Moment::kY, {variables[1], groups.rows}, room)
                                         : of_x;
  if (!of_x || !of_y) return AddByRow(groups, only_group, variables);
  if (groups.ids == nullptr) return AddToGroup(only_group, groups.rows, room);
  AddToGroups(groups, room, std::max({*of_x, *of_y, 1.0}));
}

std::optional<double> MomentSums::CutChunk(Moment::Factor variable,
                                           std::span<const std::int64_t> values, const Room& room) {
  const Cut& cut = cuts_[variable];
  const std::span limbs(room.limbs[variable]);
  const bool is_own_limb = !are_doubles_ && cut.limbs == 1;
  double* doubles = is_own_limb ? limbs[0] : room.uncut;
  const double greatest = ToDoubles(values.data(), values.size(), are_doubles_, doubles);
  if (is_own_limb && greatest < cut.limit) return greatest;
  if (!(greatest < (are_doubles_ ? 0x1p800 : 0x1p53))) return std::nullopt;
  const auto cuts_exactly = [&] {
    return greatest < cut.limit &&
           CutLimbs(doubles, values.size(), cut.scale, kLimbBits, limbs.first(cut.limbs));
  };
  if (!cuts_exactly() && !(Widen(variable, {doubles, values.size()}) && cuts_exactly())) {
    return std::nullopt;
  }
  return cut.limbs == 1 ? greatest * cut.scale : double{1 << kLimbBits};
}

// Returns whether the variable's limbs now hold these values, as well as the earlier ones.
bool MomentSums::Widen(Moment::Factor variable, std::span<const double> values) {
  Cut cut = cuts_[variable];
  for (const double value : values) {
    if (value == 0) continue;
    const Span own{.low = are_doubles_ ? LowestBit(value) : 0, .high = std::ilogb(value) + 1};
    const Span old = cut.seen.value_or(own);
    cut.seen = {.low = std::min(old.low, own.low), .high = std::max(old.high, own.high)};
  }
  const Span seen = cut.seen.value_or(Span());
  const int needed = seen.high - seen.low;
  cut.limbs = needed <= kLoneLimbBits ? 1 : (needed + kLimbBits - 1) / kLimbBits;
  if (cut.limbs > kMostLimbs || seen.low < -kMostExponent) return false;
  const int bits = cut.limbs == 1 ? kLoneLimbBits : kLimbBits * static_cast<int>(cut.limbs);
  // Doubles may yet grow at either end.
  cut.unit = seen.low - (are_doubles_ && cut.limbs > 1 ? (bits - needed) / 2 : 0);
  cut.scale = std::ldexp(1.0, -cut.unit - (kLimbBits * static_cast<int>(cut.limbs - 1)));
  cut.limit = std::ldexp(1.0, cut.unit + bits);
  Spill();
  cuts_[variable] = cut;
  PlanParts();
  return true;
}

void MomentSums::PlanParts() {
  parts_.clear();
  for (std::size_t moment = 0; moment < moments_.size(); ++moment) AddParts(moment);
  cells_.assign((parts_.size() + kCellLanes - 1) / kCellLanes, {});
}

// Products of limbs share a part if they have the same unit. A plain sum's are so small that two
// neighbouring units can.
void MomentSums::AddParts(std::size_t moment) {
  const auto [a, b] = moments_[moment];
  const std::size_t first = parts_.size();
  const std::size_t units_in_part = a == Moment::kOne || b == Moment::kOne ? 2 : 1;
  for (std::size_t i = 0; i < cuts_[a].limbs; ++i) {
    for (std::size_t j = a == b ? i : 0; j < cuts_[b].limbs; ++j) {
      const std::size_t unit = (cuts_[a].limbs - 1 - i) + (cuts_[b].limbs - 1 - j);
      const std::size_t above = unit % units_in_part;
      parts_.resize(std::max(parts_.size(), first + (unit / units_in_part) + 1));
      Part& part = parts_[first + (unit / units_in_part)];
      part.moment = moment;
      part.exponent = cuts_[a].unit + cuts_[b].unit + (kLimbBits * static_cast<int>(unit - above));
      const double times = a == b && i != j ? 2 : 1;
      part.terms.push_back(
          {.a = i, .b = j, .factor = std::ldexp(times, kLimbBits * static_cast<int>(above))});
    }
  }
}

Product* MomentSums::ListProducts(const Part& part, const Room& room, Product* out) const {
  const auto [a, b] = moments_[part.moment];
  for (const Term& term : part.terms) {
    *out++ = {.a = room.limbs[a][term.a], .b = room.limbs[b][term.b], .factor = term.factor};
  }
  return out;
}

void MomentSums::AddToGroup(std::size_t group, std::size_t rows, const Room& room) {
  if (wide_.size() < groups_ * parts_.size()) wide_.resize(groups_ * parts_.size());
  Int128* total = &wide_[group * parts_.size()];
  for (const Part& part : parts_) {
    if (moments_[part.moment] == Moment()) {
      *total++ += rows;
      continue;
    }
    std::array<Product, kMostLimbs> products;
    std::array<std::int64_t, kMostLimbs> sums{};
    const std::span listed(products.data(), ListProducts(part, room, products.data()));
    SumEachProduct(listed, rows, sums.data());
    for (std::size_t i = 0; i < listed.size(); ++i) {
      *total += Int128{sums[i]} * static_cast<std::int64_t>(listed[i].factor);
    }
    ++total;
  }
}

void MomentSums::AddToGroups(const Groups& groups, const Room& room, double greatest_limb) {
  const auto most_limbs = static_cast<double>(std::max(cuts_[0].limbs, cuts_[1].limbs));
  const double more = most_limbs * greatest_limb * greatest_limb * static_cast<double>(groups.rows);
  if (reach_ + more >= 0x1p63) Carry();
  reach_ += more;

  const ScratchFrame frame;
  std::array<std::int64_t*, kCellLanes> columns{};
  for (std::int64_t*& column : columns) column = Take<std::int64_t>(groups.rows);
  for (std::size_t quad = 0; quad < cells_.size(); ++quad) {
    WorkVector<std::int64_t>& cells = cells_[quad];
    cells.resize(groups_ * kCellLanes);
    const std::size_t lanes = std::min(kCellLanes, parts_.size() - (quad * kCellLanes));
    // A spare lane repeats the first.
    std::fill(columns.begin() + static_cast<std::ptrdiff_t>(lanes), columns.end(), columns[0]);
    for (std::size_t lane = 0; lane < lanes; ++lane) {
      std::array<Product, kMostLimbs> products;
      Product* end = ListProducts(parts_[(quad * kCellLanes) + lane], room, products.data());
      SumProducts({products.data(), end}, groups.rows, columns[lane]);
    }
    AddToCells(groups.ids, columns, groups.rows, cells.data());
  }
}

void MomentSums::AddByRow(const Groups& groups, std::size_t only_group, Variables variables) {
  rest_.resize(groups_ * moments_.size());
  const std::int64_t one = are_doubles_ ? EncodeDouble(1) : 1;
  for (std::size_t row = 0; row < groups.rows; ++row) {
    ExactSum* sum =
        &rest_[(groups.ids == nullptr ? only_group : groups.ids[row]) * moments_.size()];
    const auto value = [&](Moment::Factor of) {
      return of == Moment::kOne ? one : variables[of][row];
    };
    for (const auto [a, b] : moments_) {
      if (Moment{a, b} == Moment()) {
        sum->AddScaled(1, 0);
      } else if (are_doubles_) {
        sum->AddProduct(DecodeDouble(value(a)), DecodeDouble(value(b)));
      } else {
        sum->AddProduct(value(a), value(b));
      }
      ++sum;
    }
  }
}

Int128 MomentSums::TotalOf(std::size_t part, std::size_t group) const {
  const std::size_t at = (group * parts_.size()) + part;
  Int128 total = at < wide_.size() ? wide_[at] : 0;
  const WorkVector<std::int64_t>& cells = cells_[part / kCellLanes];
  if (group * kCellLanes < cells.size()) total += cells[(group * kCellLanes) + (part % kCellLanes)];
  return total;
}

void MomentSums::Carry() {
  if (std::exchange(reach_, 0) == 0) return;
  wide_.resize(groups_ * parts_.size());
  for (std::size_t group = 0; group < groups_; ++group) {
    for (std::size_t part = 0; part < parts_.size(); ++part) {
      wide_[(group * parts_.size()) + part] = TotalOf(part, group);
    }
  }
  for (WorkVector<std::int64_t>& cells : cells_) cells.clear();
}

void MomentSums::Spill() {
  if (reach_ == 0 && wide_.empty()) return;
  rest_.resize(groups_ * moments_.size());
  for (std::size_t group = 0; group < groups_; ++group) {
    for (std::size_t part = 0; part < parts_.size(); ++part) {
      rest_[(group * moments_.size()) + parts_[part].moment].AddScaled(TotalOf(part, group),
                                                                       parts_[part].exponent);
    }
  }
  reach_ = 0;
  wide_.clear();
  for (WorkVector<std::int64_t>& cells : cells_) cells.clear();
}

ExactSum MomentSums::Of(Moment moment, std::size_t group) const {
  const std::size_t index = std::ranges::find(moments_, moment) - moments_.begin();
  const std::size_t at = (group * moments_.size()) + index;
  ExactSum sum = at < rest_.size() ? rest_[at] : ExactSum();
  for (std::size_t part = 0; part < parts_.size(); ++part) {
    if (parts_[part].moment == index) sum.AddScaled(TotalOf(part, group), parts_[part].exponent);
  }
  return sum;
}

std::size_t MomentSums::memory_bytes() const {
  return queues_.memory_bytes() + (8 * kCellLanes * groups_ * cells_.size()) + (16 * wide_.size()) +
         (sizeof(ExactSum) * rest_.size());
}

}  // namespace shellcube::query::scan
