// Gathering a row takes hundreds of times as long as testing it on a node. So a loaded table is
// filtered where it is: by the plan's conditions on it, and by the keys that it is joined to.
#include "postgres/logical/estimates.h"
#include "postgres/logical/passes.h"
#include "postgres/plan/subqueries.h"
#include "postgres/plan/tables.h"

namespace shellcube::postgres::logical {
namespace {

// A list of keys must drop most rows, and enough to pay for its request. One for the facts' keys
// may take a scan of them all.
constexpr double kMostShareMatched = 0.25;
constexpr double kRowsWorthRequest = 2000;
constexpr double kRowsWorthScan = 50'000;

// Whether it may be run once more, anywhere in the statement, with the same result.
bool MayRunAgain(Node* node) {
  return !ReachesOut(node) && IsRepeatable(node) && !DependsOnOrder(node);
}

// The same expression in a query of its one table. Null if an argument can't be moved there.
Node* OverTable(const Plan& plan, Node* expression) {
  bool is_whole = true;
  const auto move = [&](this auto self, Node* node) -> Node* {
    if (const auto* parameter = As<Param>(node)) {
      Node* argument = Nth(plan.arguments, parameter->paramid - 1);
      is_whole = is_whole && MayRunAgain(argument) && !ArgumentMayFail(argument);
      return Copy(argument);
    }
    Column* column = plan.ColumnOf(node);
    if (column == nullptr) return MapChildren(node, self);
    Var* var = WithVarno(*column->reference, 1);
    var->varattno = var->varattnosyn = column->As<Stored>()->attribute;
    return AsNode(var);
  };
  Node* moved = move(expression);
  return is_whole ? moved : nullptr;
}

class Filters {
 public:
  explicit Filters(Plan& plan) : plan_(plan), estimates_(plan, /*are_shown=*/false) {}

  // The smallest come first, so that a filter passes along a chain of tables.
  void Add(Vector<Rel*> tables) {
    std::ranges::sort(tables, {}, [&](Rel* rel) {
      return std::pair(estimates_.SizeOf(*rel).unfiltered, rel->id);
    });
    for (Rel* rel : tables) {
      List* filter = OwnFilter(*rel);
      for (const SharedKey& key : SharedKeys(plan_, *rel, estimates_.conditions_above(*rel))) {
        const double share = estimates_.ShareMatched(key);
        const bool takes_scan = key.other->owner->As<Facts>() != nullptr;
        const bool pays =
            share <= kMostShareMatched &&
            estimates_.SizeOf(*rel).rows() >= (takes_scan ? kRowsWorthScan : kRowsWorthRequest);
        if (Node* test = pays ? AmongKeys(key) : nullptr) {
          filter = lappend(filter, test);
          estimates_.Narrow(*rel, share);
        }
      }
      rel->As<Gathered>()->filter = filter;
    }
    for (Rel* rel : plan_.rels()) {
      if (auto* join = rel->As<Join>()) DropMoved(*join, tables);
    }
  }

 private:
  [[nodiscard]] List* OwnFilter(const Rel& rel) const {
    List* filter = NIL;
    for (Node* condition : Each(OwnConditions(plan_, rel, estimates_.conditions_above(rel)))) {
      if (Node* moved = OverTable(plan_, condition)) filter = lappend(filter, moved);
    }
    return filter;
  }

  // A column that only those conditions read then needn't be gathered.
  void DropMoved(Join& join, const Vector<Rel*>& tables) const {
    for (Join::Member& member : join.members) {
      if (!std::ranges::contains(tables, member.rows)) continue;
      List*& conditions = member.is_optional ? member.on : join.conditions;
      for (Node* condition : Each(OwnConditions(plan_, *member.rows, conditions))) {
        if (OverTable(plan_, condition) != nullptr)
          conditions = list_delete_ptr(list_copy(conditions), condition);
      }
    }
  }

  // own = ANY (ARRAY(SELECT other FROM ...)). Null if there is no such query.
  [[nodiscard]] Node* AmongKeys(const SharedKey& key) const {
    Rel& other = *key.other->owner;
    const auto* facts = other.As<Facts>();
    const auto* gathered = other.As<Gathered>();
    if (facts == nullptr && gathered == nullptr) return nullptr;
    Query* keys = Selecting(
        facts != nullptr ? *SelectFrom(*facts->query, facts->entry, nullptr) : *gathered->source,
        OverTable(plan_, AsNode(key.other->reference)),
        gathered != nullptr && gathered->filter != NIL ? gathered->filter : OwnFilter(other));
    Node* list =
        MayRunAgain(AsNode(keys)) ? ListFrom(keys, exprType(Nth(key.test->args, 1))) : nullptr;
    if (list == nullptr) return nullptr;
    return ArrayTest(key.test->opno, key.test->inputcollid, /*any=*/true,
                     OverTable(plan_, Nth(key.test->args, 0)), list);
  }

  Plan& plan_;
  Estimates estimates_;
};

}  // namespace

void FilterGathered(Plan& plan) {
  const auto is_loaded = [](Rel* rel) {
    return rel->As<Gathered>() != nullptr && rel->As<Gathered>()->is_small_table;
  };
  auto tables = plan.rels() | std::views::filter(is_loaded) | std::ranges::to<Vector<Rel*>>();
  if (!tables.empty()) Filters(plan).Add(std::move(tables));
}

}  // namespace shellcube::postgres::logical
