#include "query/scan/accumulate/decimal_sums.h"

#include <algorithm>
#include <bit>

#include "base/work.h"
#include "query/aggregate/states.h"
#include "query/scan/scratch.h"
#include "query/scan/values.h"

namespace shellcube::query::scan {
namespace {

using decimal::PartOf;
using pb::Aggregate;

constexpr std::size_t kChunkRows = 1024;
constexpr std::int64_t kHalfUnit = 1'000'000'000;

// A participant's sum has only 64 bits, so it takes a limb's two halves apart.
bool AddsHalves(const Aggregate& aggregate) {
  if (aggregate.function() != Aggregate::SUM) return false;
  const pb::Expr& arg = aggregate.args(0);
  return (arg.op() == pb::Expr::DIVIDE || arg.op() == pb::Expr::MODULO) &&
         arg.args(1).op() == pb::Expr::CONSTANT && arg.args(1).value() == kHalfUnit;
}

void AddProducts(const std::uint32_t* ids, const std::int64_t* a, const std::int64_t* b,
                 std::size_t rows, Int128* sums, std::int64_t* wraps) {
  for (std::size_t row = 0; row < rows; ++row) {
    const Int128 product = Int128{a[row]} * b[row];
    if (__builtin_add_overflow(sums[ids[row]], product, &sums[ids[row]])) [[unlikely]] {
      wraps[ids[row]] += product < 0 ? -1 : 1;
    }
  }
}

}  // namespace

const pb::Expr& DecimalSums::NumberOf(const Aggregate& aggregate) {
  return AddsHalves(aggregate) ? aggregate.args(0).args(0) : aggregate.args(0);
}

bool DecimalSums::Takes(const Aggregate& aggregate) {
  if (AddsHalves(aggregate)) {
    const pb::Expr& limb = NumberOf(aggregate);
    return limb.op() == pb::Expr::DECIMAL && PartOf(limb) < decimal::kScale;
  }
  const Aggregate::Function function = aggregate.function();
  const bool adds = function == Aggregate::SUM || function == Aggregate::SUM_OF_PRODUCTS;
  return (adds || function == Aggregate::MAX) &&
         std::ranges::all_of(aggregate.args(), [&](const pb::Expr& arg) {
           return arg.op() == pb::Expr::DECIMAL &&
                  (adds ? PartOf(arg) < decimal::kScale : PartOf(arg) == decimal::kScale) &&
                  decimal::AreOfOneNumber(arg, aggregate.args(0));
         });
}

DecimalSums::DecimalSums(std::span<const Aggregate* const> aggregates) {
  for (const Aggregate* aggregate : aggregates) totals_.push_back({.aggregate = aggregate});
}

Status DecimalSums::Add(const pb::Expr& number, Selection& selection,
                        std::span<const Target> targets) {
  const ScratchFrame frame;
  const std::size_t words = fragment::WordsFor(selection.size());
  Word* present = Take<Word>(words);
  std::fill_n(present, words, ~Word{0});
  present[words - 1] >>= -selection.size() % 64;
  std::vector<Input> args;
  for (const pb::Expr& arg : number.args()) {
    if (arg.op() == pb::Expr::CONSTANT) {
      auto* copies = Take<std::int64_t>(Input::kConstantRows);
      std::fill_n(copies, Input::kConstantRows, arg.value());
      args.push_back({.values = copies, .mask = Input::kConstant});
      continue;
    }
    const Vector values = SC_TRY(EvaluateVector(FormulaFor(arg, selection), selection));
    for (std::size_t w = 0; w < words; ++w) present[w] &= values.present[w];
    args.push_back({.values = values.values});
  }

  decimal::Parts parts{};
  for (int part = 0; part <= decimal::kScale; ++part) parts[part] = Take<std::int64_t>(kChunkRows);
  static constexpr std::array<std::uint32_t, kChunkRows> kOnlyGroup{};
  for (std::size_t first = 0; first < selection.size(); first += kChunkRows) {
    Checkpoint();
    const std::size_t rows = std::min(kChunkRows, selection.size() - first);
    const std::span wanted(present + (first / 64), fragment::WordsFor(rows));
    SC_TRY(targets.front().sums->recall_.Evaluate(number, args, wanted, parts));
    for (Input& arg : args) arg.values += rows & arg.mask;
    for (std::size_t w = 0; w < wanted.size(); ++w) {
      for (Word absent = ~wanted[w]; absent != 0; absent &= absent - 1)
        parts[decimal::kScale][(64 * w) + std::countr_zero(absent)] = -1;
    }
    decimal::Parts used = parts;
    for (std::int64_t*& limb : std::span(used).first(decimal::kScale)) {
      if (std::all_of(limb, limb + rows, std::logical_not())) limb = nullptr;
    }
    for (const auto& [sums, groups] : targets) {
      sums->AddParts(groups.ids == nullptr ? kOnlyGroup.data() : groups.ids + first, groups.count,
                     used, rows);
    }
  }
  return {};
}

void DecimalSums::AddParts(const std::uint32_t* ids, std::size_t groups,
                           const decimal::Parts& parts, std::size_t rows) {
  scales_.resize(groups, -1);
  std::int64_t* scales = scales_.data();
  const std::int64_t* own = parts[decimal::kScale];
  for (std::size_t row = 0; row < rows; ++row) {
    if (own[row] > scales[ids[row]]) [[unlikely]] {
      scales[ids[row]] = own[row];
    }
  }
  for (auto& [aggregate, all_sums, wraps] : totals_) {
    const std::int64_t* a = parts[PartOf(NumberOf(*aggregate))];
    const std::int64_t* b = aggregate->args_size() > 1 ? parts[PartOf(aggregate->args(1))] : a;
    if (aggregate->function() == Aggregate::MAX || a == nullptr || b == nullptr) continue;
    all_sums.resize(groups);
    Int128* sums = all_sums.data();
    if (const pb::Expr::Op op = aggregate->args(0).op(); op == pb::Expr::DIVIDE) {
      for (std::size_t row = 0; row < rows; ++row) sums[ids[row]] += a[row] / kHalfUnit;
    } else if (op == pb::Expr::MODULO) {
      for (std::size_t row = 0; row < rows; ++row) sums[ids[row]] += a[row] % kHalfUnit;
    } else if (aggregate->function() == Aggregate::SUM) {
      for (std::size_t row = 0; row < rows; ++row) sums[ids[row]] += a[row];
    } else {
      wraps.resize(groups);
      AddProducts(ids, a, b, rows, sums, wraps.data());
    }
  }
}

States DecimalSums::Finish(std::size_t aggregate, std::size_t groups) const {
  const Total& total = totals_[aggregate];
  const Aggregate::Function function = total.aggregate->function();
  States states = EmptyStates(KindOf(*total.aggregate), groups);
  for (std::size_t group = 0; group < std::min(groups, scales_.size()); ++group) {
    if (scales_[group] < 0) continue;
    states.column.nulls[group] = 0;
    if (function == Aggregate::MAX) states.column.values[group] = scales_[group];
    if (group >= total.sums.size()) continue;
    if (function == Aggregate::SUM) {
      states.sums[group] = total.sums[group];
    } else {
      states.exact[group].AddScaled(total.sums[group], 0);
      if (total.wraps[group] != 0) states.exact[group].AddScaled(total.wraps[group], 128);
    }
  }
  return states;
}

std::size_t DecimalSums::memory_bytes() const {
  std::size_t bytes = 8 * scales_.size();
  for (const Total& total : totals_) bytes += (16 * total.sums.size()) + (8 * total.wraps.size());
  return bytes;
}

}  // namespace shellcube::query::scan
