#include "query/scan/entity/entity_cells.h"

#include <algorithm>
#include <limits>
#include <optional>
#include <ranges>

#include "query/expression/expression.h"
#include "query/scan/values.h"

namespace shellcube::query::scan {
namespace {

using pb::Aggregate;
using Limits = std::numeric_limits<std::int64_t>;

bool Counts(const Aggregate& aggregate) {
  return aggregate.function() == Aggregate::COUNT || aggregate.function() == Aggregate::LIST;
}

}  // namespace

Groups OwnersOf(Selection& selection) {
  return {.ids = selection.entities(),
          .rows = selection.size(),
          .count = selection.block().source.entities.size()};
}

std::unexpected<Error> EntitySumOverflow() {
  return Fail(code::kOverflow, "one participant's sum is too large for 64 bits");
}

bool EntityCells::Handles(const Aggregate& aggregate) {
  return aggregate.function() != Aggregate::COUNT_DISTINCT &&
         (aggregate.function() != Aggregate::SUM || !aggregate.args(0).is_double());
}

EntityCells::EntityCells(const Aggregate& aggregate, std::size_t entities)
    : aggregate_(&aggregate) {
  const bool is_min = aggregate.function() == Aggregate::MIN;
  const bool is_max = aggregate.function() == Aggregate::MAX;
  column_.values.assign(entities, is_min ? Limits::max() : (is_max ? Limits::min() : 0));
  column_.nulls.assign(entities, Counts(aggregate) ? 0 : 1);
}

Status EntityCells::Add(Selection& selection, std::span<EntityCells> all) {
  std::optional<Groups> owners;
  for (auto cells = all.begin(); cells != all.end(); ++cells) {
    if (cells->aggregate_->args().empty()) {
      cells->CountRows(selection);
      continue;
    }
    const pb::Expr& arg = cells->aggregate_->args(0);
    const auto reads_arg = [&](const EntityCells& other) {
      return !other.aggregate_->args().empty() && SameExpr(other.aggregate_->args(0), arg);
    };
    if (std::any_of(all.begin(), cells, reads_arg)) continue;
    if (!owners) owners = OwnersOf(selection);
    const ScratchFrame frame;
    const Values read = SC_TRY(ReadValues(arg, selection, Nulls::kDropped));
    const Groups with_values = owners->Where(read.present, owners->rows - read.dropped);
    for (EntityCells& reader : std::span(cells, all.end()) | std::views::filter(reads_arg)) {
      reader.AddValues(with_values, read.values.data());
    }
  }
  return {};
}

void EntityCells::CountRows(Selection& selection) {
  std::int64_t* counts = column_.values.data();
  for (const std::uint32_t owner : std::span(selection.entities(), selection.size()))
    ++counts[owner];
}

void EntityCells::AddValues(const Groups& owners, const std::int64_t* values) {
  std::int64_t* cells = column_.values.data();
  const auto each = [=, nulls = column_.nulls.data()](auto add) {
    for (std::size_t row = 0; row < owners.rows; ++row) {
      const std::uint32_t owner = owners.ids[row];
      add(owner, row);
      nulls[owner] = 0;
    }
  };
  switch (aggregate_->function()) {
    case Aggregate::MIN:
      return each([=](auto at, auto row) { cells[at] = std::min(+cells[at], +values[row]); });
    case Aggregate::MAX:
      return each([=](auto at, auto row) { cells[at] = std::max(+cells[at], +values[row]); });
    case Aggregate::SUM:
      return each([=, this](auto at, auto row) {
        if (__builtin_add_overflow(cells[at], values[row], &cells[at])) [[unlikely]] {
          carries_[at] += values[row] > 0 ? 1 : -1;
        }
      });
    case Aggregate::LIST:
      list_owners_.insert(list_owners_.end(), owners.ids, owners.ids + owners.rows);
      list_values_.insert(list_values_.end(), values, values + owners.rows);
      [[fallthrough]];
    default:
      return each([=](auto at, auto) { ++cells[at]; });
  }
}

void EntityCells::SortLists(WorkVector<std::int64_t>& listed) {
  std::size_t end = listed.size();
  for (std::int64_t& cell : column_.values) {
    cell = ListPlace{.first = std::exchange(end, end + cell), .size = 0}.Packed();
  }
  listed.resize(end);
  for (const auto& [owner, value] : std::views::zip(list_owners_, list_values_)) {
    const ListPlace place = ListPlace::Of(column_.values[owner]++);
    listed[place.first + place.size] = value;
  }
  for (const std::int64_t cell : column_.values) {
    const ListPlace place = ListPlace::Of(cell);
    if (place.size > 1) std::ranges::sort(std::span(listed).subspan(place.first, place.size));
  }
}

Result<Column> EntityCells::Finish(WorkVector<std::int64_t>& listed) && {
  if (std::ranges::any_of(carries_, [](const auto& carry) { return carry.second != 0; })) {
    return EntitySumOverflow();
  }
  if (aggregate_->function() == Aggregate::LIST) {
    if (!std::in_range<std::int32_t>(listed.size() + list_values_.size())) {
      return Fail(code::kLimit, "the query compares too many facts of one slice with each other",
                  "Narrow the subquery's filter.");
    }
    SortLists(listed);
  }
  if (!Counts(*aggregate_)) {
    std::ranges::transform(column_.values, column_.nulls, column_.values.begin(),
                           [](std::int64_t value, auto is_null) { return is_null ? 0 : value; });
  }
  return std::move(column_);
}

}  // namespace shellcube::query::scan
