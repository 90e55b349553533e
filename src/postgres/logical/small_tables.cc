// Where facts are joined to facts by anything but the entity, the nodes can make the join only if
// each has all of one side. So the smaller side is gathered, as an analyst's own table would be.
#include "postgres/logical/entities.h"
#include "postgres/logical/estimates.h"
#include "postgres/logical/order.h"
#include "postgres/logical/passes.h"
#include "postgres/logical/sources.h"
#include "postgres/plan/tables.h"

namespace shellcube::postgres::logical {
namespace {

// PostgreSQL joins and adds up so many partial groups in a tenth of a second.
constexpr double kFewGroups = 100'000;
// The rows that a fact may match. The nodes take a pass for each, or run a subquery over them all.
constexpr double kFewMatches = 4;
constexpr double kMostSubqueryMatches = 100;
// Joined to itself, a table must be filtered down to a sixteenth: see Weight.
constexpr double kSelfJoinFactor = 4;

bool AreSlicedAlike(Oid a, Oid b) {
  return a == b || (HasNumberedEntity(a) && HasNumberedEntity(b));
}

class SmallTables {
 public:
  SmallTables(Plan& plan, Vector<Rel*> scans) : plan_(plan), scans_(std::move(scans)) {}

  // The whole, if nothing is to be gathered.
  Part Choose() {
    for (Rel* rel : plan_.rels()) {
      if (rel->As<Join>() == nullptr && rel->As<FullJoin>() == nullptr) continue;
      if (const Part part = ChooseMember(InputsOf(*rel)); part != Part()) return part;
    }
    for (Column* column : plan_.columns()) {
      const auto* subquery = column->As<Subquery>();
      if (subquery != nullptr && SuitsSubquery(*subquery->rows))
        return Part::Small(column->part.node);
    }
    return {};
  }

 private:
  // 0 if it isn't read.
  int ClassOfEntity(const Rel& scan) {
    for (const Column* column : scan.columns) {
      if (AsEntity(plan_, AsNode(column->reference))) return equated_.ClassOf(*column);
    }
    return 0;
  }

  bool AreTied(Rel* a, Rel* b) {
    return a == b || (ClassOfEntity(*a) != 0 && ClassOfEntity(*a) == ClassOfEntity(*b) &&
                      AreSlicedAlike(a->As<Facts>()->table, b->As<Facts>()->table));
  }

  [[nodiscard]] Vector<Rel*> ScansIn(const Rel& rel) const {
    return scans_ | std::views::filter([&](Rel* scan) { return Holds(rel, scan); }) |
           std::ranges::to<Vector<Rel*>>();
  }

  // The scans that must stay on the nodes if the operator's do.
  Vector<Rel*> TiedTo(const Rel& rel) {
    const Vector<Rel*> own = ScansIn(rel);
    return scans_ | std::views::filter([&](Rel* scan) {
             return std::ranges::any_of(own, [&](Rel* other) { return AreTied(scan, other); });
           }) |
           std::ranges::to<Vector<Rel*>>();
  }

  const Estimates& Known() {
    if (estimates_ == nullptr) estimates_ = New<Estimates>(plan_, /*are_shown=*/false);
    return *estimates_;
  }

  // Some members have far more facts than others, so a filter is only half believed.
  double Weight(Rel* scan) {
    const Estimates::Size size = Known().SizeOf(*scan);
    return size.unfiltered * std::sqrt(size.share);
  }

  Rel* Heaviest(const Rel& rel) {
    return std::ranges::max(TiedTo(rel), {}, [&](Rel* scan) { return Weight(scan); });
  }

  // Its Stored columns that conditions compare with others'.
  List* JoinColumns(const Rel& rel, bool only_equated) {
    List* columns = NIL;
    for (Node* condition : Each(conditions_)) {
      if (only_equated && !AsEquality(condition)) continue;
      List* own = NIL;
      bool reads_other = false;
      ForEachSource(plan_, condition, [&](Column& column) {
        const bool is_own = Holds(rel, column.owner);
        if (is_own) own = lappend(own, column.reference);
        reads_other = reads_other || !is_own;
      });
      if (reads_other) columns = list_concat_unique_ptr(columns, own);
    }
    return columns;
  }

  double RowsOf(Rel& rel) { return Known().SizeOf(rel).rows(); }

  // How many of its rows have any one key.
  double Matches(Rel& rel) {
    return RowsOf(rel) / Known().GroupsOf(JoinColumns(rel, /*only_equated=*/true), RowsOf(rel));
  }

  // FilterGathered leaves a table only the rows whose keys the other side has.
  double GatheredRows(Rel& small) {
    double rows = RowsOf(small);
    for (const SharedKey& key : SharedKeys(plan_, small, Known().conditions_above(small)))
      rows = std::min(rows, RowsOf(small) * Known().ShareMatched(key));
    return rows;
  }

  bool IsSmallBeside(Rel& small, const Rel& large) {
    Rel* light = Heaviest(small);
    Rel* heavy = Heaviest(large);
    const bool is_self_join = light->As<Facts>()->table == heavy->As<Facts>()->table;
    return Weight(light) * (is_self_join ? kSelfJoinFactor : 1) <= Weight(heavy) &&
           GatheredRows(small) <= kMostGatheredRows;
  }

  bool SuitsPartialGroups(Rel& small, Rel& large) {
    if (!plan_.reader.adds_up || Matches(small) <= kFewMatches ||
        std::ranges::any_of(ScansIn(large), [&](Rel* scan) { return ClassOfEntity(*scan) != 0; }))
      return false;
    return Known().GroupsOf(JoinColumns(large, /*only_equated=*/false), RowsOf(large)) <=
           std::max(RowsOf(small), kFewGroups);
  }

  bool AreApart(const Rel& a, const Rel& b) {
    return std::ranges::none_of(TiedTo(a), [&](Rel* scan) { return Holds(b, scan); });
  }

  // PostgreSQL runs a LATERAL subquery for each sorted row in turn, and the nodes keep no such
  // order.
  static bool SetsOrderOf(Rel& small, Rel& large) {
    return large.As<Derived>() != nullptr && large.As<Derived>()->is_lateral &&
           OrderOf(small) != RowOrder::kNone;
  }

  Part ChooseMember(Vector<Rel*> members) {
    if (members.size() < 2) return {};
    std::erase_if(members, [&](Rel* member) { return ScansIn(*member).empty(); });
    if (std::ranges::none_of(members, [&](Rel* rel) { return AreApart(*rel, *members.front()); }))
      return {};
    Rel* large = std::ranges::max(members, {}, [&](Rel* rel) { return Weight(Heaviest(*rel)); });
    for (Rel* small : members) {
      if (!AreApart(*small, *large) || SetsOrderOf(*small, *large) ||
          !IsSmallBeside(*small, *large) || SuitsPartialGroups(*small, *large))
        continue;
      return Part::Small(small->As<Derived>() != nullptr
                             ? small->part.node
                             : ScansIn(*small).front()->As<Facts>()->entry);
    }
    return {};
  }

  bool SuitsSubquery(Rel& rows) {
    const std::size_t scans = ScansIn(rows).size();
    return scans != 0 && TiedTo(rows).size() == scans && !ScansIn(*plan_.root).empty() &&
           IsSmallBeside(rows, *plan_.root) && Matches(rows) <= kMostSubqueryMatches;
  }

  Plan& plan_;
  Vector<Rel*> scans_;
  List* conditions_ = AllConditions(plan_);
  EquatedColumns equated_{plan_};
  const Estimates* estimates_ = nullptr;
};

}  // namespace

void GatherSmallTables(Plan& plan) {
  auto scans = plan.rels() | std::views::filter(&Rel::As<Facts>) | std::ranges::to<Vector<Rel*>>();
  if (scans.size() < 2) return;
  if (const Part part = SmallTables(plan, std::move(scans)).Choose(); part != Part())
    plan.Refuse(kUntiedJoin, part);
}

void CheckTables(Plan& plan) {
  for (Rel* rel : plan.rels()) {
    const auto* facts = rel->As<Facts>();
    if (facts == nullptr || facts->table == plan.table ||
        (plan.takes_steps && AreSlicedAlike(plan.table, facts->table)))
      continue;
    plan.Refuse(psprintf("the join with %s", quote_identifier(facts->entry->eref->aliasname)),
                rel->part);
  }
}

}  // namespace shellcube::postgres::logical
