#include "workload/pages.h"

#include <algorithm>

#include "workload/keys.h"

namespace shellcube::workload {
namespace {

constexpr std::size_t kPages = 40;

Question DesignTile(Analyst& designer) {
  generate::Random& random = designer.random();
  Question tile{.aggregates = {{"count", "*"}}};
  if (random.Chance(0.45)) {
    tile.aggregates.insert(tile.aggregates.begin(), {"count", "DISTINCT participant_id"});
  }
  for (std::size_t more = random.Between(0, 2); more > 0; --more) {
    tile.aggregates.push_back(designer.MeasureAggregate());
  }
  const double kind = random.Uniform();
  if (kind < 0.22) {  // A trend.
    if (random.Chance(0.5)) tile.keys = ChooseKeys(designer, 1, 12);
    const char* period = random.Chance(0.2) && tile.keys.empty() ? "visit_date" : "visit_month";
    tile.keys.insert(tile.keys.begin(), period);
    tile.sort_by_keys = true;
  } else if (kind < 0.47) {  // A breakdown.
    tile.keys = ChooseKeys(designer, 1, 300);
  } else if (kind < 0.67) {  // A cross table.
    tile.keys = ChooseKeys(designer, 2, 600);
    tile.rollup = random.Chance(0.4);
  } else if (kind < 0.73) {  // A map or a heat map.
    tile.keys = ChooseKeys(designer, 2, 6000);
  } else if (kind < 0.88) {  // A league table.
    tile.keys = ChooseKeys(designer, 1, kAnyGroups);
    tile.top = 10 * random.Between(1, 5);
  }
  return tile;
}

}  // namespace

Pages::Pages(const generate::Rows& sample) : popularity_(generate::ZipfWeights(kPages, 0.8)) {
  Analyst designer(sample, generate::StreamNamed("pages"));
  generate::Random& random = designer.random();
  const auto suits_a_menu = [](const Dimension& dimension) {
    return !dimension.is_calendar && dimension.null_share < 0.2;
  };
  pages_.resize(kPages);
  for (Page& page : pages_) {
    designer.ChooseVisit();
    designer.ChooseAnyDimension(&Dimension::is_calendar);  // Every page has a period already.
    for (std::size_t controls = random.Between(2, 4); controls > 0; --controls) {
      const Dimension* dimension = designer.ChooseAnyDimension(suits_a_menu);
      page.controls.emplace_back(dimension,
                                 dimension->levels.size() > 1 && random.Chance(0.2) ? 1 : 0);
    }
    const std::size_t tiles = random.Between(4, 8);
    while (page.tiles.size() < tiles) {
      Question tile = DesignTile(designer);
      if (!std::ranges::contains(page.tiles, tile.keys, &Question::keys)) {
        page.tiles.push_back(std::move(tile));
      }
    }
  }
}

Statements Pages::Open(Analyst& analyst) const {
  generate::Random& random = analyst.random();
  const Page& page = pages_[popularity_.Pick(random.Next())];
  std::vector<std::string> filters;
  if (random.Chance(0.85)) filters.push_back(analyst.Period());
  for (const auto [dimension, depth] : page.controls) {
    if (!analyst.VisitHas(*dimension) || !random.Chance(0.4)) continue;
    filters.push_back(depth > 0 ? analyst.Equals(*dimension, depth)
                                : analyst.WeakFilter(*dimension));
  }
  Statements statements;
  for (Question tile : page.tiles) {
    tile.filters = filters;
    statements.push_back(Render(tile));
  }
  return statements;
}

}  // namespace shellcube::workload
