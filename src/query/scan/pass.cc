#include "query/scan/pass.h"

#include <algorithm>
#include <format>
#include <numeric>
#include <ranges>

#include "base/work.h"
#include "query/scan/chosen_words.h"

namespace shellcube::query::scan {
namespace {

void FindColumns(const pb::Expr& expr, std::vector<ColumnId>& columns) {
  const auto id = static_cast<ColumnId>(expr.value());
  if (expr.op() == pb::Expr::COLUMN && id != kEntityColumn && !std::ranges::contains(columns, id)) {
    columns.push_back(id);
  }
  for (const pb::Expr& arg : expr.args()) FindColumns(arg, columns);
}

std::vector<ColumnId> ColumnsIn(const pb::Expr& expr) {
  std::vector<ColumnId> columns;
  FindColumns(expr, columns);
  return columns;
}

bool CountsDistinct(const pb::Aggregate& aggregate) {
  return aggregate.function() == pb::Aggregate::COUNT_ENTITIES ||
         aggregate.function() == pb::Aggregate::COUNT_DISTINCT;
}

// The pieces that the filter can't rule out by their zones.
std::vector<std::uint32_t> Prune(Source& source, const Filter& filter, std::size_t first_part) {
  std::vector<std::uint32_t> kept;
  kept.reserve(source.pieces().size());
  for (const auto [number, piece] : std::views::enumerate(source.pieces())) {
    if (piece.part < first_part) continue;
    const bool is_skipped = filter.Skips(piece);
    ++(is_skipped ? source.stats.fragments_skipped : source.stats.fragments_read);
    if (!is_skipped) kept.push_back(number);
  }
  return kept;
}

void ExcludeOtherParts(Source& source, std::span<const std::uint32_t> pieces) {
  const auto part_of = [&](std::uint32_t piece) { return source.pieces()[piece].part; };
  for (std::size_t part = 0; part < source.entities.slice.parts().size(); ++part) {
    if (!std::ranges::binary_search(pieces, part, {}, part_of)) source.Exclude(part);
  }
}

bool Asks(const Entities& entities) {
  return entities.has_parts != nullptr &&
         !std::ranges::contains(entities.slice.parts(), nullptr, &Slice::Part::run);
}

Status Await(const HasParts& has_parts, std::vector<std::string_view> ranges) {
  if (has_parts(std::move(ranges))) return {};
  return Fail(code::kUnavailable, "a slice has yet to be read from its disk");
}

// What it takes to judge the zones.
Status AwaitZones(const PassPlan& plan, const Entities& entities) {
  std::vector<std::string_view> ranges;
  for (const Slice::Part& part : entities.slice.parts()) {
    for (const ColumnId column : std::span(plan.columns).first(plan.filter_columns))
      part.run->ListMissing(column, {}, ranges);
  }
  return Await(*entities.has_parts, std::move(ranges));
}

Status AwaitRows(std::vector<ColumnId> columns, const Source& source,
                 std::span<const std::uint32_t> pieces) {
  columns.push_back(kEntityColumn);  // So many scans need it that it is seldom missing.
  const auto are_of_one_part = [&](std::uint32_t a, std::uint32_t b) {
    return source.pieces()[a].part == source.pieces()[b].part;
  };
  std::vector<std::string_view> ranges;
  std::vector<std::uint32_t> fragments;
  for (const auto own : pieces | std::views::chunk_by(are_of_one_part)) {
    fragments.clear();
    for (const std::uint32_t piece : own) fragments.push_back(source.pieces()[piece].fragment);
    const fragment::Run& run = *source.entities.slice.parts()[source.pieces()[own[0]].part].run;
    for (const ColumnId column : columns) run.ListMissing(column, fragments, ranges);
  }
  return Await(*source.entities.has_parts, std::move(ranges));
}

Status Scan(const PassPlan& plan, Source& source, const std::atomic<bool>& cancelled,
            const Consumer& consumer, std::size_t first_part) {
  if (source.pieces().empty()) return {};
  const bool asks = Asks(source.entities) && !source.is_of_entities;
  if (asks) SC_TRY(AwaitZones(plan, source.entities));
  source.Foresee(std::span(plan.columns).first(plan.filter_columns));
  const Filter filter(plan.filter, source);
  const std::vector<std::uint32_t> pieces = Prune(source, filter, first_part);
  if (pieces.empty()) return {};
  if (asks) SC_TRY(AwaitRows(plan.columns, source, pieces));
  ExcludeOtherParts(source, pieces);
  source.Foresee(std::span(plan.columns).subspan(plan.filter_columns));
  bool is_bound = false;
  const auto take = [&](Selection& selection) {
    if (!std::exchange(is_bound, true)) consumer.bind(source);
    return consumer.take(selection);
  };
  ChosenWords chosen(source, cancelled, pieces);
  std::vector<std::uint32_t> having_rows;
  having_rows.reserve(pieces.size());
  const std::uint32_t halvings = plan.cuboid.sample().row_halvings();
  for (const std::uint32_t piece : pieces) {
    if (SC_TRY(chosen.Add(piece, filter, halvings)) != 0) having_rows.push_back(piece);
    // A listing may need no more than the first piece.
    if (plan.cuboid.has_row_limit() && !SC_TRY(chosen.HandOn(false, take))) return {};
  }
  ExcludeOtherParts(source, having_rows);
  SC_TRY(chosen.HandOn(plan.counts_distinct, take));
  return {};
}

}  // namespace

PassPlan::PassPlan(pb::Cuboid request)
    : cuboid(std::move(request)),
      filter(cuboid.has_filter() ? &cuboid.filter() : nullptr),
      aggregates(cuboid),
      columns(ColumnsOf(cuboid)),
      filter_columns(ColumnsIn(cuboid.filter()).size()),
      counts_distinct(std::ranges::any_of(cuboid.aggregates(), CountsDistinct)) {}

std::vector<ColumnId> ColumnsOf(const pb::Cuboid& cuboid) {
  std::vector<ColumnId> columns;
  FindColumns(cuboid.filter(), columns);
  for (const pb::Expr& key : cuboid.keys()) FindColumns(key, columns);
  for (const pb::Screen::Key& key : cuboid.screen().keys()) FindColumns(key.expr(), columns);
  for (const pb::Aggregate& aggregate : cuboid.aggregates()) {
    FindColumns(aggregate.filter(), columns);
    for (const pb::Expr& arg : aggregate.args()) FindColumns(arg, columns);
  }
  return columns;
}

std::unexpected<Error> OutOfMemory(std::size_t limit_bytes) {
  return Fail(
      code::kOutOfMemory,
      std::format("the query needs more than its {} MiB of memory on a node", limit_bytes >> 20),
      "Filter more, or group by fewer or coarser levels.");
}

Status RunPass(const PassPlan& plan, const Entities& entities, const std::atomic<bool>& cancelled,
               const Consumer& consumer, ScanStats& stats, std::size_t first_part) {
  const bool is_of_entities = plan.cuboid.grain() == pb::Cuboid::ENTITIES;
  ScanStats uncounted;
  Source source(entities, is_of_entities ? uncounted : stats, is_of_entities);
  return Attempt([&] { return Scan(plan, source, cancelled, consumer, first_part); });
}

Status AwaitPass(const PassPlan& plan, const Entities& entities) {
  if (!Asks(entities) || entities.slice.rows() == 0) return {};
  SC_TRY(AwaitZones(plan, entities));
  ScanStats uncounted;
  Source source(entities, uncounted, false);
  return Attempt([&] {
    return AwaitRows(plan.columns, source, Prune(source, Filter(plan.filter, source), 0));
  });
}

Status AwaitColumns(std::vector<ColumnId> columns, const Entities& entities) {
  if (!Asks(entities)) return {};
  ScanStats uncounted;
  const Source source(entities, uncounted, false);
  std::vector<std::uint32_t> pieces(source.pieces().size());
  std::ranges::iota(pieces, 0);
  return AwaitRows(std::move(columns), source, pieces);
}

}  // namespace shellcube::query::scan
