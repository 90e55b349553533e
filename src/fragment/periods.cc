#include "fragment/periods.h"

#include <absl/time/civil_time.h>

#include <algorithm>
#include <ranges>

#include "schema/schema.h"

namespace shellcube::fragment {
namespace {

// Each further run costs a scan about 1%, so a year must fill an eighth of one.
constexpr std::uint64_t kMostPeriodsInARun = 8;

std::optional<schema::ColumnRef> DateLevel(const pb::TableSchema& schema,
                                           const pb::Layout& layout) {
  std::vector<schema::ColumnRef> dates = schema::Columns(schema);
  std::erase_if(dates, [](const schema::ColumnRef& column) {
    return column.role != schema::Role::kLevel || column.type() != pb::TYPE_DATE;
  });
  if (dates.empty()) return std::nullopt;
  return std::ranges::min(dates, {}, [&](const schema::ColumnRef& level) {
    return std::ranges::find(layout.fragment_by(), schema.dimensions(level.dimension).name());
  });
}

}  // namespace

std::map<std::int32_t, std::vector<std::uint32_t>> RowsByPeriod(const pb::TableSchema& schema,
                                                                const pb::Layout& layout,
                                                                const Facts& facts,
                                                                std::uint64_t most_run_rows) {
  if (!IsSealed(facts.rows, most_run_rows)) return {};
  const std::optional<schema::ColumnRef> level = DateLevel(schema, layout);
  if (!level) return {};
  const DimensionFacts& time = facts.dimensions[level->dimension];
  const Column& dates = time.paths[level->position];
  std::vector<std::int32_t> periods(dates.size());  // Of each member.
  std::vector<std::uint64_t> rows(dates.size());
  for (const std::uint32_t member : time.members) ++rows[member];
  std::map<std::int32_t, std::uint64_t> sizes;
  for (std::size_t member = 0; member < dates.size(); ++member) {
    if (const Value day = dates[member]) {
      periods[member] = static_cast<std::int32_t>((absl::CivilDay(1970, 1, 1) + *day).year());
    }
    sizes[periods[member]] += rows[member];
  }
  for (std::int32_t& period : periods) {
    if (sizes[period] * kMostPeriodsInARun < most_run_rows) period = 0;
  }
  std::map<std::int32_t, std::vector<std::uint32_t>> by_period;
  if (std::ranges::count(periods, 0) == std::ssize(periods)) return by_period;
  for (const auto [row, member] : std::views::enumerate(time.members)) {
    by_period[periods[member]].push_back(row);
  }
  return by_period;
}

}  // namespace shellcube::fragment
