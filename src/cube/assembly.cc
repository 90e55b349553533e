#include "cube/assembly.h"

#include <algorithm>
#include <limits>
#include <ranges>

#include "base/work.h"
#include "cube/needs.h"
#include "cube/state_id.h"
#include "cube/subtraction.h"
#include "query/cuboid/building.h"

namespace shellcube::cube {
namespace {

using pb::Aggregate;
using pb::Expr;

// Past these, the scan that is left and the cells together cost nearly as much as the whole scan.
constexpr double kMostExcludedShare = 0.2;   // Of the table's facts.
constexpr double kMostEdgeShare = 0.6;       // Of those in the range.
constexpr double kMostLaterShare = 1.0 / 3;  // Of the table's, which is half of a release's.
// Of a scan's cost. Cells that give only part of an answer must be cheap, since a scan follows.
constexpr double kMostReadShare = 0.4;
// Each query goes through a census, in about 10 ns for each of its rows.
constexpr std::uint32_t kMostCensusRows = 2000;

enum CensusColumn : std::uint8_t { kFacts, kLabelled, kLeast, kGreatest };

Expr ColumnOf(std::uint32_t id) {
  Expr column = query::Node(Expr::COLUMN, false);
  column.set_value(id);
  return column;
}

std::uint32_t LevelOf(const Expr& test) { return static_cast<std::uint32_t>(test.args(0).value()); }

// The level and those above it, the finest first.
std::vector<const pb::ColumnSchema*> PathOf(const pb::TableSchema& schema, std::uint32_t level) {
  for (const pb::DimensionSchema& dimension : schema.dimensions()) {
    std::vector<const pb::ColumnSchema*> path;
    for (const pb::ColumnSchema& column : dimension.levels()) {
      path.insert(path.begin(), &column);
      if (column.id() == level) return path;
    }
  }
  return {};
}

// The tests of plain levels that nothing else in the cuboid uses.
std::vector<const Expr*> LoneTests(const pb::Cuboid& cuboid, const pb::Form& form) {
  std::vector<const Expr*> tests = TestsOf(cuboid);
  std::vector<std::uint32_t> uses(form.grouped().begin(), form.grouped().end());
  for (const Expr* test : tests) {
    std::vector<std::uint32_t> columns;
    AddColumns(*test, columns);
    uses.insert(uses.end(), columns.begin(), columns.end());
  }
  std::erase_if(tests, [&](const Expr* test) {
    return !TestsColumn(*test) || test->args(0).is_double() ||
           std::ranges::count(uses, LevelOf(*test)) > 1;
  });
  return tests;
}

bool HasExtremes(const pb::Cuboid& cuboid) {
  return std::ranges::any_of(cuboid.aggregates(), IsExtreme, query::KindOf);
}

pb::Cuboid WithTests(pb::Cuboid cuboid, std::span<const Expr* const> tests) {
  cuboid.clear_filter();
  for (const Expr* test : tests) {
    cuboid.mutable_filter()->set_op(Expr::AND);
    *cuboid.mutable_filter()->add_args() = *test;
  }
  return cuboid;
}

Expr IsInBatches(std::int64_t first, std::int64_t last = std::numeric_limits<std::int64_t>::max()) {
  return query::IsWithin(ColumnOf(std::to_underlying(kBatchColumn)), first, last);
}

// That test goes first, so that no other column of the other batches' runs is read.
pb::Cuboid InBatches(const pb::Cuboid& cuboid, std::int64_t first, std::int64_t last) {
  const Expr is_among = IsInBatches(first, last);
  std::vector<const Expr*> tests = TestsOf(cuboid);
  tests.insert(tests.begin(), &is_among);
  return WithTests(cuboid, tests);
}

// The place in the set of the count of those inputs.
std::optional<std::size_t> FindCount(const pb::Cuboid& cuboid, const pb::GroupingSet& set,
                                     const Aggregate& inputs) {
  const auto found = std::ranges::find_if(set.aggregates(), [&](int index) {
    const Aggregate& other = cuboid.aggregates(index);
    return other.function() == Aggregate::COUNT && query::SameInputs(other, inputs);
  });
  if (found == set.aggregates().end()) return std::nullopt;
  return found - set.aggregates().begin();
}

// Counts tell which groups and which sums have nothing left after a subtraction.
void AddCounts(pb::Cuboid& cuboid) {
  for (pb::GroupingSet& set : *cuboid.mutable_sets()) {
    std::vector<Aggregate> counted(1);
    for (const int index : set.aggregates()) counted.push_back(cuboid.aggregates(index));
    for (Aggregate& inputs : counted) {
      if (FindCount(cuboid, set, inputs)) continue;
      set.add_aggregates(cuboid.aggregates_size());
      *cuboid.add_aggregates() = query::WithFunction(std::move(inputs), Aggregate::COUNT);
    }
  }
}

}  // namespace

Assembly WithLackedBatches(CellPlan plan, const pb::Cuboid& cuboid) {
  Assembly assembly{.plan = std::move(plan), .of_cells = cuboid};
  if (!assembly.plan.lags()) return assembly;
  assembly.of_facts = InBatches(cuboid, assembly.plan.totals->first_lacked_batch,
                                std::numeric_limits<std::int64_t>::max());
  return assembly;
}

std::optional<Assembly> UpToBatch(const Router& router, const pb::Cuboid& cuboid,
                                  std::uint32_t last) {
  if (CanFail(cuboid)) return std::nullopt;
  pb::Cuboid counted = cuboid;
  AddCounts(counted);
  const auto route = router.Route(counted, kMostReadShare);
  if (!route) return std::nullopt;
  const std::uint32_t has =
      route->first_lacked_batch != 0 ? route->first_lacked_batch - 1 : router.table().batches();
  Assembly assembly{.plan = {.totals = route}, .of_cells = cuboid, .subtracts = has > last};
  if (has == last) return assembly;
  const auto [before, end] = std::minmax(has, last);
  double facts = 0;
  for (const pb::Batch& batch : router.table().batch_log()) {
    if (before < batch.number() && batch.number() <= end && batch.retracted_epoch() == 0)
      facts += static_cast<double>(batch.rows());
  }
  if (facts > kMostLaterShare * static_cast<double>(router.facts())) return std::nullopt;
  if (assembly.subtracts && HasExtremes(cuboid)) return std::nullopt;
  if (assembly.subtracts) assembly.of_cells = std::move(counted);
  assembly.of_facts = InBatches(assembly.of_cells, before + 1, end);
  return assembly;
}

std::optional<query::Partial> Combine(const pb::Cuboid& whole, const Assembly& assembly,
                                      query::Partial cells, query::Partial facts) {
  if (!assembly.of_facts) return cells;
  const pb::Cuboid& asked = assembly.of_cells;
  for (int set = 0; assembly.subtracts && std::cmp_less(set, facts.tables.size()); ++set) {
    for (auto&& [kind, states] :
         std::views::zip(query::KindsOf(asked, asked.sets(set)), facts.tables[set].aggregates)) {
      if (!Negate(kind, states)) return std::nullopt;
    }
  }
  std::vector<query::Partial> parts;
  parts.push_back(std::move(cells));
  parts.push_back(std::move(facts));
  query::Partial merged = query::Merge(asked, std::move(parts));
  for (int index = 0; assembly.subtracts && index < asked.sets_size(); ++index) {
    const pb::GroupingSet& set = asked.sets(index);
    query::GroupTable& table = merged.tables[index];
    const auto counts = [&](const Aggregate& inputs) -> const Column& {
      return table.aggregates[FindCount(asked, set, inputs).value_or(0)].column;
    };
    for (auto&& [aggregate, states] : std::views::zip(set.aggregates(), table.aggregates)) {
      const Aggregate& inputs = asked.aggregates(static_cast<int>(aggregate));
      if (inputs.function() == Aggregate::SUM) ClearEmptySums(counts(inputs), states);
    }
    if (table.rows > 0) table = Gather(table, Occupied(counts({})));
    table.aggregates.resize(whole.sets(index).aggregates_size());
  }
  return merged;
}

Assembler::Census Assembler::CensusOf(std::uint32_t by, std::uint32_t level, const AskCube& ask) {
  {
    const Work::Outside outside;
    const std::scoped_lock lock(mutex_);
    const auto known = censuses_.find(std::pair(by, level));
    if (known != censuses_.end()) return known->second;
  }
  pb::Cuboid request;
  *request.add_keys() = ColumnOf(by);
  pb::GroupingSet& set = *request.add_sets();
  set.add_keys(0);
  for (const auto function : {Aggregate::COUNT, Aggregate::COUNT, Aggregate::MIN, Aggregate::MAX}) {
    set.add_aggregates(request.aggregates_size());
    request.add_aggregates()->set_function(function);
    if (request.aggregates_size() > 1)
      *request.mutable_aggregates()->rbegin()->add_args() = ColumnOf(level);
  }
  const auto& values = router_.table().layout().values();
  Census census;
  const auto route = router_.Route(request);
  if (route && std::cmp_less(by, values.size()) &&
      values[static_cast<int>(by)] <= kMostCensusRows) {
    Result<query::Partial> answer = ask(*route, request);
    if (!answer && !answer.error().Is(code::kUnavailable)) return {};
    census.lags = route->first_lacked_batch != 0;
    if (answer) census.cells = std::make_shared<query::GroupTable>(std::move(answer->tables[0]));
  }
  const Work::Outside outside;
  const std::scoped_lock lock(mutex_);
  return censuses_[{by, level}] = census;
}

std::optional<double> Assembler::Excluded(const Expr& test, const AskCube& ask) {
  const auto census = CensusOf(LevelOf(test), LevelOf(test), ask).cells;
  if (!census || census->rows == 0) return std::nullopt;
  double all = 0;
  double excluded = 0;
  for (std::size_t row = 0; row < census->rows; ++row) {
    const auto facts = static_cast<double>(census->aggregates[kFacts].column.values[row]);
    all += facts;
    excluded += query::Contains(test.set(), census->keys[0][row]) ? 0 : facts;
  }
  return excluded / all;
}

std::optional<pb::Form> Assembler::Describe(const pb::Cuboid& cuboid, const AskCube& ask) {
  const pb::TableSchema& schema = router_.table().schema();
  std::optional<pb::Form> form = FormOf(schema, cuboid);
  // Either part changes which facts reach each expression, so none may be one that can fail.
  if (!form || CanFail(cuboid)) return form;
  double excluded = 0;
  for (const Expr* test : LoneTests(cuboid, *form)) {
    const pb::ValueSet& set = test->set();
    if (set.bounds().empty() || set.bounds(0) == *set.bounds().rbegin()) continue;  // One label.
    const auto path = PathOf(schema, LevelOf(*test));
    if (set.bounds_size() == 2 && path.size() > 1 && path[0]->type() != pb::TYPE_TEXT) {
      form->add_ranged(LevelOf(*test));
    }
    if (HasExtremes(cuboid)) continue;
    if (const double more = Excluded(*test, ask).value_or(1);
        excluded + more <= kMostExcludedShare) {
      excluded += more;
      form->add_weak(LevelOf(*test));
    }
  }
  std::ranges::sort(*form->mutable_ranged());
  std::ranges::sort(*form->mutable_weak());
  return form;
}

std::optional<Assembly> Assembler::WithEdges(const pb::Cuboid& cuboid, const pb::Form& form,
                                             std::uint32_t level, const AskCube& ask) {
  std::vector<const Expr*> tests = TestsOf(cuboid);
  const auto place = std::ranges::find_if(
      tests, [&](const Expr* test) { return TestsColumn(*test) && LevelOf(*test) == level; });
  const Expr& range = **place;
  for (const pb::ColumnSchema* parent :
       PathOf(router_.table().schema(), level) | std::views::drop(1)) {
    const std::optional<pb::Form> coarser = WithWhole(form, level, parent->id());
    const auto plan =
        coarser ? router_.Plan(*coarser, NeedsTotals(cuboid), kMostReadShare) : std::nullopt;
    if (!plan || parent->type() == pb::TYPE_DOUBLE) continue;
    const auto [census, census_lags] = CensusOf(parent->id(), level, ask);
    // It must know of all the facts that the cells have.
    if (!census || (census_lags && !plan->lags())) continue;

    struct Part {
      WorkVector<std::int64_t> labels;
      bool has_null = false;
      double facts = 0;
    } whole, edges;
    for (std::size_t row = 0; row < census->rows; ++row) {
      const auto at = [&](CensusColumn column) {
        return census->aggregates[column].column.values[row];
      };
      const bool has_nulls = at(kLabelled) < at(kFacts);
      const bool some_pass =
          (has_nulls && range.set().has_null()) ||
          (at(kLabelled) > 0 && Overlaps(range.set(), at(kLeast), at(kGreatest)));
      if (!some_pass) continue;
      const bool all_pass = !has_nulls && range.set().bounds(0) <= at(kLeast) &&
                            at(kGreatest) <= range.set().bounds(1);
      Part& part = all_pass ? whole : edges;
      part.facts += static_cast<double>(at(kFacts));
      if (const Value label = census->keys[0][row]) {
        part.labels.push_back(*label);
      } else {
        part.has_null = true;
      }
    }
    // About half of each edge is in the range.
    if (edges.facts / 2 > kMostEdgeShare * (whole.facts + (edges.facts / 2))) return std::nullopt;
    const auto is_in = [&](const Part& part) {
      Expr test = query::IsAmong(ColumnOf(parent->id()), part.labels);
      test.mutable_set()->set_has_null(part.has_null);
      return test;
    };
    const Expr in_whole = is_in(whole);
    Expr in_edges = is_in(edges);
    if (plan->lags()) {
      const Expr is_lacked = IsInBatches(plan->totals->first_lacked_batch);
      in_edges = query::Node(Expr::OR, false, {&is_lacked, &in_edges});
    }
    *place = &in_whole;
    Assembly assembly{.plan = *plan, .of_cells = WithTests(cuboid, tests)};
    *place = &range;
    tests.insert(tests.begin(), &in_edges);
    if (edges.facts > 0 || plan->lags()) assembly.of_facts = WithTests(cuboid, tests);
    return assembly;
  }
  return std::nullopt;
}

std::optional<Assembly> Assembler::LessExcluded(const pb::Cuboid& cuboid, const pb::Form& form) {
  std::vector<const Expr*> others;
  Expr any_fails = query::Node(Expr::OR, false);
  for (const Expr* test : TestsOf(cuboid)) {
    if (TestsColumn(*test) && std::ranges::contains(form.weak(), LevelOf(*test))) {
      *any_fails.add_args() = query::Node(Expr::NOT, false, {test});
    } else {
      others.push_back(test);
    }
  }
  pb::Cuboid total = WithTests(cuboid, others);
  AddCounts(total);
  const auto route = router_.Route(total, kMostReadShare);
  if (!route || route->first_lacked_batch != 0) return std::nullopt;
  others.insert(others.begin(), any_fails.args_size() == 1 ? &any_fails.args(0) : &any_fails);
  return Assembly{.plan = {.totals = route},
                  .of_cells = total,
                  .of_facts = WithTests(total, others),
                  .subtracts = true};
}

std::optional<Assembly> Assembler::Plan(const pb::Cuboid& cuboid, const AskCube& ask) {
  const std::optional<pb::Form> form = Describe(cuboid, ask);
  if (!form) return std::nullopt;
  for (const std::uint32_t level : form->ranged()) {
    if (auto assembly = WithEdges(cuboid, *form, level, ask)) return assembly;
  }
  if (form->weak().empty() || form->counts_entities()) return std::nullopt;
  return LessExcluded(cuboid, *form);
}

}  // namespace shellcube::cube
