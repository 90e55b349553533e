#include "query/relation/sources.h"

#include <algorithm>

namespace shellcube::query::relation {

std::vector<SourceName> SourcesOf(const pb::Cuboid& cuboid) {
  std::vector<SourceName> names(1);
  for (const pb::Step& step : cuboid.steps()) {
    SourceName name = SourceName::Of(step.scan());
    if (!std::ranges::contains(names, name)) names.push_back(std::move(name));
  }
  return names;
}

}  // namespace shellcube::query::relation
