#include "postgres/logical/estimates.h"

#include "postgres/compile/evaluate.h"
#include "postgres/plan/joined_table.h"
#include "postgres/plan/subqueries.h"
#include "postgres/plan/table_sizes.h"
#include "postgres/plan/tables.h"

extern "C" {
#include <optimizer/plancat.h>
}

namespace shellcube::postgres::logical {
namespace {

// Of a subquery or a function that PostgreSQL has yet to plan. It is its own guess for a function.
constexpr double kUnplannedRows = 1000;

// Null unless the operator reads one table, perhaps through subqueries that only choose from it.
RangeTblEntry* TableOf(Rel& rel) {
  if (const auto* facts = rel.As<Facts>()) return facts->entry;
  const auto* gathered = rel.As<Gathered>();
  for (const Query* query = gathered != nullptr ? gathered->source : nullptr;
       query != nullptr && IsPlainSelect(*query) && !IsGrouped(*query) &&
       list_length(query->rtable) == 1;) {
    auto* entry = Nth<RangeTblEntry>(query->rtable, 0);
    if (IsFactTable(*entry) || (entry->rtekind == RTE_RELATION && query == gathered->source))
      return entry;
    query = entry->security_barrier ? nullptr : entry->subquery;
  }
  return nullptr;
}

// In that table. InvalidAttrNumber if a subquery computes it.
AttrNumber AttributeOf(Column& stored) {
  const AttrNumber own = stored.As<Stored>()->attribute;
  const auto* gathered = stored.owner->As<Gathered>();
  if (gathered == nullptr || TableOf(*stored.owner) == nullptr) return own;
  const std::optional<TableColumn> origin = TableColumnOf(*gathered->source, 1, own);
  return origin ? origin->attribute : AttrNumber{InvalidAttrNumber};
}

double RowsOfOwnTable(Oid table) {
  BlockNumber pages = 0;
  double rows = 0;
  double visible = 0;
  Relation relation = table_open(table, NoLock);
  if (!RELATION_IS_OTHER_TEMP(relation))
    estimate_rel_size(relation, nullptr, &pages, &rows, &visible);
  table_close(relation, NoLock);
  return rows > 0 ? rows : kUnplannedRows;
}

}  // namespace

Estimates::Estimates(const Plan& plan, bool are_shown)
    : plan_(plan), above_(ConditionsAbove(plan)), root_(makeNode(PlannerInfo)) {
  const std::size_t size = plan.rels().size() + 1;
  root_->glob = makeNode(PlannerGlobal);
  root_->parse = makeNode(Query);
  root_->query_level = are_shown ? 1 : kUnshownLevel;
  root_->simple_rel_array_size = static_cast<int>(size);
  root_->simple_rel_array = New<Vector<RelOptInfo*>>(size)->data();
  root_->simple_rte_array = New<Vector<RangeTblEntry*>>(size)->data();
  for (Rel* rel : plan.rels()) AddRelation(*rel);
  for (Rel* rel : plan.rels()) {
    if (InputsOf(*rel).empty())
      Narrow(*rel, ShareOf(OwnConditions(plan, *rel, conditions_above(*rel))));
  }
}

RelOptInfo& Estimates::RelationOf(const Rel& rel) const {
  return *root_->simple_rel_array[rel.id + 1];
}

void Estimates::AddRelation(Rel& rel) {
  RelOptInfo& relation = *(root_->simple_rel_array[rel.id + 1] = makeNode(RelOptInfo));
  RangeTblEntry*& entry = root_->simple_rte_array[rel.id + 1] = TableOf(rel);
  if (entry == nullptr) {
    entry = makeNode(RangeTblEntry);
    entry->rtekind = RTE_RESULT;
    relation.tuples = kUnplannedRows;
  } else {
    relation.tuples =
        IsFactTable(*entry) ? FactsIn(*root_, entry->relid) : RowsOfOwnTable(entry->relid);
  }
  relation.relid = static_cast<Index>(rel.id + 1);
  relation.relids = bms_make_singleton(rel.id + 1);
  relation.rtekind = entry->rtekind;
  relation.rows = relation.tuples;
}

// A column that is computed becomes one of the root, which has no statistics.
Node* Estimates::OverRelations(Node* expression) const {
  const auto* reference = As<Var>(expression);
  if (reference == nullptr)
    return MapChildren(expression, [&](Node* child) { return OverRelations(child); });
  Column* origin = OriginOf(plan_, expression);
  const AttrNumber attribute =
      origin != nullptr ? AttributeOf(*origin) : AttrNumber{InvalidAttrNumber};
  const bool is_stored = attribute != InvalidAttrNumber;
  Var* var = WithVarno(*reference, (is_stored ? origin->owner : plan_.root)->id + 1);
  var->varattno =
      is_stored ? attribute : static_cast<AttrNumber>(1 + (reference->varno % PG_INT16_MAX));
  return AsNode(var);
}

// Estimators evaluate what is constant. That may fail, though no row would ever have reached it.
double Estimates::ShareOf(const List* conditions) const {
  double share = 1;
  if (conditions == NIL) return share;
  Succeeds([&] {
    Node* all = eval_const_expressions(root_, OverRelations(Conjunction(list_copy(conditions))));
    share = clauselist_selectivity(root_, Conjuncts(all), 0, JOIN_INNER, nullptr);
  });
  return share;
}

double Estimates::GroupsOf(List* keys, double rows) const {
  List* columns = NIL;
  for (Node* key : Each(keys)) {
    const int before = list_length(columns);
    ForEachSource(plan_, key,
                  [&](Column& source) { columns = lappend(columns, source.reference); });
    if (list_length(columns) == before) columns = list_concat(columns, pull_var_clause(key, 0));
  }
  return estimate_num_groups(root_, AsList(OverRelations(AsNode(columns))), rows, nullptr, nullptr);
}

double Estimates::ShareMatched(const SharedKey& key) const {
  VariableStatData column;
  bool is_guess = false;
  examine_variable(root_, OverRelations(AsNode(key.own->reference)), 0, &column);
  const double values = get_variable_numdistinct(&column, &is_guess);
  ReleaseVariableStats(column);
  return std::min(
      GroupsOf(ListOf(key.other->reference), RelationOf(*key.other->owner).rows) / values, 1.0);
}

void Estimates::Narrow(const Rel& table, double share) {
  double& rows = root_->simple_rel_array[table.id + 1]->rows;
  rows = clamp_row_est(rows * share);
}

Estimates::Size Estimates::SizeOf(Rel& rel) const {
  check_stack_depth();
  if (rel.As<Facts>() != nullptr || rel.As<Gathered>() != nullptr) {
    const RelOptInfo& relation = RelationOf(rel);
    return {.unfiltered = relation.tuples, .share = relation.rows / relation.tuples};
  }
  Size size;
  if (const auto* join = rel.As<Join>()) {
    for (const Join::Member& member : join->members) {
      const Size own = SizeOf(*member.rows);
      size.unfiltered = std::max(size.unfiltered, member.is_optional ? own.rows() : own.unfiltered);
      if (!member.is_optional) size.share *= own.share;
    }
    return size;
  }
  const Vector<Rel*> inputs = InputsOf(rel);
  if (inputs.size() == 2) return {SizeOf(*inputs.front()).rows() + SizeOf(*inputs.back()).rows()};
  if (!inputs.empty()) size = SizeOf(*inputs.front());
  if (const auto* group = rel.As<Group>()) return {GroupsOf(group->keys, size.rows())};
  if (const auto* first = rel.As<First>()) {
    return {std::min(size.rows(),
                     GroupsOf(first->partition, size.rows()) * static_cast<double>(first->count))};
  }
  return size;
}

const Estimates& ScanSize::Known() {
  if (estimates_ == nullptr) {
    estimates_ = New<Estimates>(plan_, /*are_shown=*/true);
    input_rows_ = estimates_->SizeOf(*plan_.root).rows();
  }
  return *estimates_;
}

double ScanSize::Rows() {
  const Estimates& estimates = Known();
  double rows = sets_ == NIL ? input_rows_ : 0;
  for (const List* set : Each<List>(sets_)) {
    List* keys = NIL;
    for (const int key : EachInt(set)) keys = lappend(keys, Nth(keys_, key));
    rows += estimates.GroupsOf(keys, input_rows_);
  }
  return rows;
}

double ScanSize::ValuesOf(int key) {
  const Estimates& estimates = Known();
  return estimates.GroupsOf(ListOf(Nth(keys_, key)), input_rows_);
}

}  // namespace shellcube::postgres::logical
