// Decides whether a plan that isn't local is to be exchanged, and prepares it. steps/exchanges.cc
// finds where the rows must go.
#include "postgres/compile/operand.h"
#include "postgres/logical/burden.h"
#include "postgres/logical/passes.h"
#include "postgres/logical/reach.h"
#include "postgres/plan/settle.h"
#include "postgres/plan/switches.h"
#include "postgres/settings.h"
#include "postgres/statistic.h"

namespace shellcube::postgres::logical {
namespace {

// Each part is tried as a whole, and then its inputs are.
constexpr std::size_t kMostOperators = 300;
// A probe of a rank's values takes about a second for so many.
constexpr double kFewValues = 500'000;
// Where groups have so many rows each, more rows bring few more groups.
constexpr double kRowsOfFullGroup = 10;
// Each takes a few aggregates in every probe, and a test of every row.
constexpr double kFewTiles = 100;
// About what one node can sort.
constexpr double kMostRowsOfKey = 8e6;

// Splitting a window takes two more scans. So it pays from so many times the rows that are worth an
// exchange, if the partitions are too few to keep the nodes busy, and from ten times that anyway.
constexpr double kSplitFrom = 4;
constexpr double kFewPartitions = 100;
constexpr double kMostRanges = 4096;

// Whether its value in one range of its order, and totals of the other ranges, give the whole.
// Doubles would be rounded twice.
bool CanSplit(const Windowed& windowed) {
  const WindowSpec& window = *windowed.window;
  if (window.order.empty()) return false;
  if (const auto* call = As<WindowFunc>(windowed.call)) {
    if (call->winfnoid == F_NTILE) {
      const auto* tiles = As<Const>(Nth(call->args, 0));
      return tiles != nullptr && !tiles->constisnull && DatumGetInt32(tiles->constvalue) > 0;
    }
    if (const std::string_view name = FunctionName(call->winfnoid);
        name == "lag" || name == "lead") {
      const auto* rows = list_length(call->args) > 1 ? As<Const>(Nth(call->args, 1)) : nullptr;
      return call->winfnoid < FirstGenbkiObjectId && OidIsValid(ComparisonFamily(call->wintype)) &&
             (call->wintype == FLOAT8OID || HasOneImage(Nth(call->args, 0))) &&
             (list_length(call->args) == 1 ||
              (rows != nullptr && !rows->constisnull && DatumGetInt32(rows->constvalue) == 1));
    }
    return std::ranges::contains(
        std::to_array<Oid>({F_ROW_NUMBER, F_RANK_, F_DENSE_RANK_, F_PERCENT_RANK_, F_CUME_DIST_}),
        call->winfnoid);
  }
  const auto& total = *As<Aggref>(windowed.call);
  const std::optional<Statistic> statistic = StatisticOf(total);
  const bool adds = (statistic == Statistic::kCount || statistic == Statistic::kSum ||
                     statistic == Statistic::kAverage) &&
                    (total.aggtype == INT8OID || total.aggtype == NUMERICOID);
  const bool chooses =
      (statistic == Statistic::kMin || statistic == Statistic::kMax) &&
      total.aggfnoid != F_ANY_VALUE && ComparisonFamily(total.aggtype) != TEXTOID &&
      OidIsValid(ComparisonFamily(total.aggtype)) && HasOneImage(ArgumentOf(total));
  if ((!adds && !chooses) || window.frame == WindowSpec::Frame::kWholePartition) return false;
  const auto has = [&](int options) { return (window.clause->frameOptions & options) == options; };
  return (window.clause->frameOptions & FRAMEOPTION_EXCLUSION) == 0 &&
         (has(FRAMEOPTION_START_UNBOUNDED_PRECEDING | FRAMEOPTION_END_CURRENT_ROW) ||
          has(FRAMEOPTION_START_CURRENT_ROW | FRAMEOPTION_END_UNBOUNDED_FOLLOWING));
}

// Whether they would have the same ranges.
bool SortAlike(const WindowSpec& a, const WindowSpec& b) {
  return equal(a.partition, b.partition) &&
         std::ranges::equal(a.order, b.order, [](const SortKey& x, const SortKey& y) {
           return equal(x.value, y.value) && x.clause->reverse_sort == y.clause->reverse_sort &&
                  x.clause->nulls_first == y.clause->nulls_first;
         });
}

// Whether nothing above it could use its exchange too.
bool IsLastToExchange(Rel& root, const Rel& rel) {
  bool is_grouped = false;
  for (Rel* above = &root; above != &rel; above = InputsOf(*above).front()) {
    const bool passes_rows = above->As<Derived>() != nullptr || above->As<Sort>() != nullptr ||
                             above->As<Join>() != nullptr;
    if (InputsOf(*above).size() != 1 ||
        (!passes_rows && (above->As<Group>() == nullptr || std::exchange(is_grouped, true))))
      return false;
  }
  return true;
}

// Nothing says how many values an aggregate has. Counts and days have few.
bool MayHaveManyValues(const Plan& plan, Node* key) {
  if (OriginOf(plan, key) != nullptr) return false;
  Column* column = plan.ColumnOf(key);
  const auto* passed = column != nullptr ? column->As<Passed>() : nullptr;
  if (passed != nullptr) return MayHaveManyValues(plan, passed->value);
  const auto* aggregated = column != nullptr ? column->As<Aggregated>() : nullptr;
  return ComparisonFamily(exprType(key)) != INT8OID ||
         (aggregated != nullptr && StatisticOf(*aggregated->call) == Statistic::kSum);
}

// Whether its rows are those of a UNION ALL, which PostgreSQL gives branch by branch.
bool FiltersBranches(Rel& rel) {
  if (const auto* operation = rel.As<SetOperation>()) return operation->is_union_all();
  const Vector<Rel*> inputs = InputsOf(rel);
  return (rel.As<Derived>() != nullptr || rel.As<Join>() != nullptr) && inputs.size() == 1 &&
         FiltersBranches(*inputs.front());
}

class Repartitioning {
 public:
  explicit Repartitioning(Plan& plan) : plan_(plan), estimates_(plan, /*are_shown=*/false) {}

  void Run() {
    const auto may_span = std::bind_front(&Repartitioning::MaySpanEntities, this);
    local_ = FindLocalParts(plan_, may_span);
    const bool has_other_facts = std::ranges::any_of(local_.other_subqueries, [](Column* column) {
      return HasFacts(*column->As<Subquery>()->rows);
    });
    const Burden burden(plan_, estimates_, local_, least_rows_);
    const bool is_needed =
        plan_.reader.counts_wide_tuples ||
        ((!local_.Has(*plan_.root) || has_other_facts) && burden.IsWorthExchanges());
    if (local_.parts.empty() || !is_needed) return plan_.Refuse(kLeftToOthers, {});
    // A subquery's operator comes after those in it.
    for (Rel* rel : plan_.rels() | std::views::reverse) {
      if (burden.IsBetterGathered(*rel))
        return plan_.Refuse(kLeftToOthers, Part::Small(rel->part.node));
    }

    for (Rel* rel : plan_.rels()) {
      if (least_rows_ != 0) rel->expected_rows = std::llround(std::min(RowsOf(*rel), 1e18));
      if (local_.Holds(*rel) || !HasFacts(*rel)) continue;
      if (auto* join = rel->As<Join>()) LinkMembers(*join);
      ChooseProbes(*rel);
      ChooseRanges(*rel);
    }
    for (const LocalPart& part : local_.parts)
      TieEntities(plan_, *part.rel, part.subqueries, may_span);
    for (const LocalPart& part : local_.parts) {
      *part.place = plan_.Add(Local{part.rel}, part.rel->part);
      for (Column* column : plan_.columns()) {
        auto* nullable = column->As<Nullable>();
        if (nullable != nullptr && nullable->side == part.rel) nullable->side = *part.place;
      }
    }
    for (Rel* rel : plan_.rels()) rel->is_local = true;
  }

 private:
  double RowsOf(Rel& rel) const { return estimates_.SizeOf(rel).rows(); }
  double RowsOfPartition(Rel& rel, const Windowed& windowed) const {
    return RowsOf(rel) / estimates_.GroupsOf(windowed.window->partition, RowsOf(rel));
  }

  // Probes suit few totals or ranked values, and a partition that no node could hold, if it can't
  // be split.
  bool MaySpanEntities(Rel& rel, const Windowed& windowed) const {
    if (!FollowsFromTotals(windowed) || least_rows_ == 0) return false;
    if (RowsOfPartition(rel, windowed) > kMostRowsOfKey && !CanSplit(windowed)) return true;
    const double rows = RowsOf(rel);
    const double most_rows = estimates_.SizeOf(rel).most_rows();  // Too large a probe is refused.
    List* keys = list_copy(windowed.window->partition);
    const auto* rank = As<WindowFunc>(windowed.call);
    if (rank != nullptr && rank->winfnoid == F_NTILE) {
      return CanSplit(windowed) && DatumGetInt32(Nth<Const>(rank->args, 0)->constvalue) *
                                           estimates_.GroupsOf(keys, rows) <=
                                       kFewTiles;
    }
    for (const SortKey& key : std::span(windowed.window->order)
                                  .first(rank != nullptr ? windowed.window->order.size() : 0)) {
      if (MayHaveManyValues(plan_, key.value)) return most_rows <= kFewValues;
      keys = lappend(keys, key.value);
    }
    const double groups = estimates_.GroupsOf(keys, rows);
    const bool grow_with_rows = kRowsOfFullGroup * groups > rows;
    return (grow_with_rows ? groups * most_rows / rows : groups) <= kFewValues;
  }

  // Above an exchange a probe repeats it, so it pays only for large partitions. ntile settles ties
  // by lots that follow from the keys' encoding, which a later exchange may change.
  void ChooseProbes(Rel& rel) const {
    for (Column* column : rel.columns) {
      auto* windowed = column->As<Windowed>();
      const auto* call = windowed != nullptr ? As<WindowFunc>(windowed->call) : nullptr;
      if (windowed == nullptr || plan_.has_copies || (call != nullptr && call->winfnoid == F_NTILE))
        continue;
      windowed->spans_entities = RowsOfPartition(rel, *windowed) > least_rows_ &&
                                 MaySpanEntities(rel, *windowed) && IsClosed(plan_, {{&rel}});
    }
  }

  // It is no use unless all the functions of a partition can be. That also keeps together those
  // which must agree on the order of tied rows.
  void ChooseRanges(Rel& rel) const {
    Vector<Windowed*> all;
    for (Column* column : rel.columns) {
      auto* windowed = column->As<Windowed>();
      if (windowed != nullptr && !windowed->spans_entities) all.push_back(windowed);
    }
    if (all.empty() || least_rows_ == 0 || !IsEnabled(PlannerPass::kSplitWindows) ||
        !IsClosed(plan_, {{&rel}}))
      return;
    for (Windowed* windowed : all) {
      const auto needs_whole = [&](const Windowed* other) {
        return !CanSplit(*other) &&
               list_difference(other->window->partition, windowed->window->partition) == NIL;
      };
      const double rows = RowsOfPartition(rel, *windowed);
      const double least =
          least_rows_ * kSplitFrom * (RowsOf(rel) < kFewPartitions * rows ? 1 : 10);
      if (rows > least && std::ranges::none_of(all, needs_whole))
        windowed->ranges = std::llround(std::min(rows / least_rows_, kMostRanges));
    }
    // The estimates may be far too low, so it is made ready to split where that costs nothing.
    if (plan_.has_copies || !IsLastToExchange(*plan_.root, rel)) return;
    const auto is_hindered = [&](const Windowed* own) {
      return std::ranges::any_of(all, [&](const Windowed* other) {
        const List* keys = other->window->partition;
        const bool is_apart = list_difference(keys, own->window->partition) != NIL &&
                              list_difference(own->window->partition, keys) != NIL;
        return !is_apart && (!CanSplit(*other) || !SortAlike(*own->window, *other->window));
      });
    };
    for (Windowed* windowed : all) {
      if (windowed->ranges == 0 && !is_hindered(windowed)) windowed->ranges = 1;
    }
  }

  // Members are joined from left to right, and each needs a key in common with those before it.
  void LinkMembers(Join& join) {
    const auto must_stay = [&](const Join::Member& member) {
      return member.is_optional || !IsClosed(plan_, {{member.rows}});
    };
    if (join.members.size() < 3 || plan_.has_copies || std::ranges::any_of(join.members, must_stay))
      return;
    Vector<Rel*> so_far;
    const auto is_linked = [&](const Join::Member& member) {
      Vector<Rel*> all = so_far;
      all.push_back(member.rows);
      return std::ranges::any_of(Each(join.conditions), [&](Node* condition) {
        return AsEquality(condition) && IsClosed(plan_, all, condition) &&
               !IsClosed(plan_, so_far, condition) && !IsClosed(plan_, {{member.rows}}, condition);
      });
    };
    for (auto next = join.members.begin(); next != join.members.end(); ++next) {
      const auto linked = std::find_if(next, join.members.end(), is_linked);
      if (linked != join.members.end()) std::rotate(next, linked, linked + 1);
      so_far.push_back(next->rows);
    }
    for (LocalPart& part : local_.parts) {
      const auto moved = std::ranges::find(join.members, part.rel, &Join::Member::rows);
      if (moved != join.members.end()) part.place = &moved->rows;
    }
  }

  Plan& plan_;
  const Estimates estimates_;
  const double least_rows_ = CurrentSettings().repartition_rows;
  LocalParts local_;
};

}  // namespace

void Repartition(Plan& plan) {
  GiveEntitiesToLists(plan);
  if (plan.rels().size() > kMostOperators || !HasFacts(*plan.root) ||
      (plan.reader.heeds_order && FiltersBranches(*plan.root)))
    return plan.Refuse(kLeftToOthers, {});
  Repartitioning(plan).Run();
}

}  // namespace shellcube::postgres::logical
