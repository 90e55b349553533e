// Chooses the pieces of a query as an analyst would: some dimensions far more often than others,
// and members in proportion to their rows.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "generate/rows.h"

namespace shellcube::workload {

using generate::Dimension;
using generate::Level;

struct Aggregate {
  std::string function;
  std::string argument;
  std::string filter;  // May be empty.
};

// In a table of any size, a level has no more groups than this, with NULL's.
std::size_t GroupsOf(const Dimension& dimension, std::size_t depth);

class Analyst {
 public:
  // `sample` holds some of the table's rows, and must outlive the analyst.
  Analyst(const generate::Rows& sample, std::uint64_t seed);

  generate::Random& random() { return random_; }

  // Starts a new question about a randomly chosen visit. Every filter until the next call admits
  // that visit, so that filters agree with each other as real ones do, and answers aren't empty.
  void ChooseVisit();
  [[nodiscard]] std::int64_t Participant() const { return sample_.participant_ids[visit_]; }

  // A dimension of at least `levels` levels, in which the visit has a whole path. No dimension is
  // given twice for one visit, while any other is left.
  const Dimension& ChooseDimension(std::size_t levels = 1);
  const Dimension& ChooseObscureDimension();
  // As ChooseDimension, among those with text at every level.
  const Dimension& ChooseTextDimension(std::size_t levels);
  [[nodiscard]] const Dimension& Named(std::string_view name) const;
  // Any dimension that `wanted` accepts and that is still unused, whether or not the visit has it.
  // Null if there is none.
  const Dimension* ChooseAnyDimension(const std::function<bool(const Dimension&)>& wanted);
  [[nodiscard]] bool VisitHas(const Dimension& dimension) const;

  // A level with at most this many labels, to group by.
  const Level& ChooseKey(std::size_t max_labels);

  // In a table of any size, there are no more groups than this at `depth` under the visit's member
  // of the level above.
  [[nodiscard]] std::size_t GroupsUnder(const Dimension& dimension, std::size_t depth) const;

  // Conditions, as SQL.
  std::string Equals(const Dimension& dimension, std::size_t depth);
  std::string WeakFilter(const Dimension& dimension);
  std::string Period();
  std::string LastDays(std::size_t days);  // Of the table. It alone may not admit the visit.
  std::vector<std::string> WeakFilters(std::size_t fewest, std::size_t most);
  // Conditions that together admit about one row in 10,000 or fewer.
  std::vector<std::string> NarrowCell();

  // A clinical vocabulary's column, and between `fewest` and `most` of its codes as literals.
  struct CodeList {
    std::string column;
    std::vector<std::string> codes;
    [[nodiscard]] std::string Condition() const;
  };
  CodeList ChooseCodes(std::size_t fewest, std::size_t most);
  std::vector<std::string> Codes(const Dimension& dimension, std::size_t depth, std::size_t count);

  const generate::Measure& ChooseMeasure();
  // Usually several. Each call counts distinct participants with probability `people_share`.
  std::vector<Aggregate> ChooseAggregates(double people_share);
  Aggregate MeasureAggregate();

 private:
  const Dimension& ChooseBy(const generate::WeightedChoice& popularity, std::size_t levels);
  [[nodiscard]] std::int32_t LabelAt(const Dimension& dimension, std::size_t depth,
                                     std::size_t row) const;
  std::int32_t CommonLabel(const Dimension& dimension, std::size_t depth);

  const generate::Shape& shape_;
  const generate::Rows& sample_;
  generate::Random random_;
  generate::WeightedChoice popular_;
  generate::WeightedChoice obscure_;
  generate::WeightedChoice measures_;
  std::vector<double> key_weights_;
  std::size_t visit_ = 0;
  std::vector<bool> used_;
};

}  // namespace shellcube::workload
