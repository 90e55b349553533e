#include "query/scan/entity/entity_top.h"

#include <algorithm>
#include <limits>

#include "query/cuboid/building.h"
#include "query/merge/top.h"
#include "query/scan/group/grouper.h"
#include "query/scan/values.h"

namespace shellcube::query::scan {
namespace {

using pb::Aggregate;

// Groups that share a cell only make its bound looser.
constexpr std::uint32_t kCellsPerEntity = 16;
constexpr double kInfinity = std::numeric_limits<double>::infinity();

pb::Cuboid BoundingPass(const pb::Cuboid& cuboid) {
  pb::Cuboid pass;
  if (cuboid.has_filter()) *pass.mutable_filter() = cuboid.filter();
  for (const std::uint32_t index : cuboid.sets(0).keys()) {
    const pb::Expr& key = cuboid.keys(static_cast<int>(index));
    if (!IsEntity(key)) *pass.add_keys() = key;
  }
  Aggregate& bound = *pass.add_aggregates() = BoundOnTop(cuboid).value_or(Bound()).total;
  if (bound.function() != Aggregate::SUM && bound.function() != Aggregate::MAX) bound.Clear();
  return pass;
}

// Negative values could hide another group's, so they count as 0.
template <class Combine>
void CombineValues(const std::uint32_t* cell_of, std::span<const std::int64_t> values,
                   bool are_doubles, double* cells, Combine combine) {
  const auto add_all = [&](auto decode) {
    for (std::size_t row = 0; row < values.size(); ++row) {
      double& cell = cells[cell_of[row]];
      cell = combine(cell, decode(std::max<std::int64_t>(values[row], 0)));
    }
  };
  if (are_doubles) {
    // NaN sorts above infinity.
    add_all([last = EncodeDouble(kInfinity)](auto value) {
      return DecodeDouble(std::min(value, last));
    });
  } else {
    add_all([](std::int64_t value) { return static_cast<double>(value); });
  }
}

}  // namespace

bool EntityTopPlan::Suits(const pb::Cuboid& cuboid) {
  const std::optional<Bound> bound = BoundOnTop(cuboid);
  return bound && bound->is_upper && !bound->total.has_filter() &&
         cuboid.grain() == pb::Cuboid::FACTS &&
         std::ranges::any_of(cuboid.sets(0).keys(),
                             [&](int key) { return IsEntity(cuboid.keys(key)); });
}

EntityTopPlan::EntityTopPlan(const pb::Cuboid& cuboid)
    : pass_(BoundingPass(cuboid)), nulls_win_(cuboid.top().order(0).nulls_first()) {}

Result<WorkVector<double>> EntityTopPlan::BoundsOf(const Entities& entities,
                                                   const std::atomic<bool>& cancelled,
                                                   ScanStats& stats) const {
  std::vector<KeyReader> keys(pass_.cuboid.keys().begin(), pass_.cuboid.keys().end());
  const std::size_t width = keys.empty() ? 1 : kCellsPerEntity;
  WorkVector<double> cells(entities.size() * width);
  const auto take = [&](Selection& selection) -> Result<bool> {
    auto* cell_of = Take<std::uint32_t>(selection.size());
    selection.ReadEntities(cell_of);
    // The keys choose a stretch of cells, since neighbouring rows often share their values.
    const auto stride = static_cast<std::uint32_t>(entities.size());
    const std::size_t rows = selection.size();
    auto* mixed = Take<std::uint32_t>(rows);
    std::fill_n(mixed, rows, 0);
    for (KeyReader& key : keys) {
      JoinIndexes({.low = SC_TRY(key.Read(selection)), .high = mixed, .stride = 5}, rows, mixed);
    }
    for (std::size_t row = 0; !keys.empty() && row < rows; ++row) {
      cell_of[row] += mixed[row] % kCellsPerEntity * stride;
    }
    SC_TRY(Add(selection, cell_of, cells.data()));
    return true;
  };
  const auto bind = [&](Source& source) {
    for (KeyReader& key : keys) key.Bind(source);
  };
  SC_TRY(RunPass(pass_, entities, cancelled, {.bind = bind, .take = take}, stats));

  const std::span bounds = std::span(cells).first(entities.size());
  for (std::size_t first = bounds.size(); first < cells.size(); first += bounds.size()) {
    std::ranges::transform(bounds, std::span(cells).subspan(first), bounds.begin(),
                           [](double a, double b) { return std::max(a, b); });
  }
  // A sum of n doubles may have been rounded down by n parts in 2^53.
  const double slack = 1 + kBoundSlack + (static_cast<double>(entities.slice.rows()) * 0x1p-52);
  for (double& bound : bounds) bound *= slack;
  cells.resize(bounds.size());
  return cells;
}

Status EntityTopPlan::Add(Selection& selection, std::uint32_t* cell_of, double* cells) const {
  const Aggregate& bound = pass_.cuboid.aggregates(0);
  const std::size_t rows = selection.size();
  if (bound.args().empty()) {
    for (std::size_t row = 0; row < rows; ++row) ++cells[cell_of[row]];
    return {};
  }
  const Values read = SC_TRY(ReadValues(bound.args(0), selection, Nulls::kDropped));
  const Groups all{.ids = cell_of, .rows = rows};
  if (nulls_win_ && read.dropped != 0) {
    const Groups lacking = all.Where(read.present, read.dropped, true);
    for (const std::uint32_t cell : std::span(lacking.ids, lacking.rows)) cells[cell] = kInfinity;
  }
  const std::uint32_t* having = all.Where(read.present, read.values.size()).ids;
  const bool are_doubles = bound.args(0).is_double();
  if (bound.function() == Aggregate::SUM) {
    CombineValues(having, read.values, are_doubles, cells, std::plus());
  } else {
    CombineValues(having, read.values, are_doubles, cells, std::ranges::max);
  }
  return {};
}

}  // namespace shellcube::query::scan
