// The hard mix's dashboards: a few dozen fixed pages, whose filters change at every view.
#pragma once

#include <vector>

#include "workload/classes.h"
#include "workload/question.h"

namespace shellcube::workload {

class Pages {
 public:
  // The pages depend only on the sample's shape, not on its rows or any seed.
  explicit Pages(const generate::Rows& sample);

  // One view of a page, a statement for each tile. Some pages are far more popular than others.
  Statements Open(Analyst& analyst) const;

 private:
  // A menu that a viewer may set.
  struct Control {
    const Dimension* dimension;
    std::size_t depth;
  };
  struct Page {
    std::vector<Control> controls;
    std::vector<Question> tiles;
  };

  std::vector<Page> pages_;
  generate::WeightedChoice popularity_;
};

}  // namespace shellcube::workload
