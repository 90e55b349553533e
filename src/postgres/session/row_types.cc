#include "postgres/session/row_types.h"

#include "postgres/nodes.h"
#include "postgres/session/dropped_columns.h"
#include "postgres/session/earlier_tables.h"
#include "postgres/session/rights.h"
#include "postgres/session/snapshot.h"

extern "C" {
#include <access/relation.h>
#include <parser/parse_type.h>
}

namespace shellcube::postgres {
namespace {

// Whether the table that now has its name begins with its columns.
bool KeepsPlaces(Oid table) {
  if (get_rel_namespace(table) == PG_PUBLIC_NAMESPACE) return true;
  const Oid present = SuccessorName(table) != nullptr ? SuccessorOf(table) : InvalidOid;
  if (!OidIsValid(present)) return false;
  AttrNumber place = 0;
  for (AttrNumber number = 1; AttributeOf(table, number).attnum == number; ++number) {
    if (AttributeOf(table, number).attisdropped) continue;
    ++place;
    if (AttributeOf(present, place).attnum != place ||
        KeyOf(table, number) != KeyOf(present, place))
      return false;
  }
  return true;
}

// Releases 0.4.0 and 0.4.1 left stored rows such a type when they widened a table in place. Its
// name ends in the table's OID.
bool IsOutdatedCopyOfRowType(Oid rows) {
  const char* name = get_rel_name(rows);
  if (!std::string_view(name).starts_with("earlier row ") ||
      get_rel_namespace(rows) != get_namespace_oid("shellcube private", true))
    return false;
  const Oid table = atooid(strrchr(name, ' '));
  for (AttrNumber column = 1; AttributeOf(rows, column).attnum == column; ++column) {
    if (AttributeOf(table, column).attisdropped != AttributeOf(rows, column).attisdropped)
      return true;
  }
  return !KeepsPlaces(table);
}

// Each of its functions gives true at the first outdated thing that it finds.
class Search {
 public:
  bool InType(Oid type) {
    if (type < FirstNormalObjectId) return false;
    check_stack_depth();
    if (const Oid element = get_base_element_type(type)) return InType(element);
    if (!SearchSysCacheExists1(TYPEOID, ObjectIdGetDatum(type))) return true;
    const Oid rows = typeOrDomainTypeRelid(type);
    if (!OidIsValid(rows)) return false;
    if (InColumn(rows, InvalidAttrNumber) || IsOutdatedCopyOfRowType(rows)) return true;
    // An own table's rows may hold earlier ones rightly, since they are stored.
    const char kind = get_rel_relkind(rows);
    if (kind == RELKIND_RELATION || kind == RELKIND_PARTITIONED_TABLE) return false;
    for (AttrNumber field = 1; AttributeOf(rows, field).attnum == field; ++field) {
      if (InType(AttributeOf(rows, field).atttypid)) return true;
    }
    return false;
  }

 private:
  // With InvalidAttrNumber, in any.
  bool InColumn(Oid relation, AttrNumber column) {
    if (relation < FirstNormalObjectId || column < 0) return false;
    check_stack_depth();
    Relation open = try_relation_open(relation, AccessShareLock);
    if (open == nullptr) return true;
    const bool is_facts = TableIdOf(relation).has_value();
    const bool is_outdated = IsSetAside(relation) || (is_facts && InFacts(relation, column)) ||
                             InOutputs(relation, DefinitionOf(open), column);
    relation_close(open, is_facts ? NoLock : AccessShareLock);
    return is_outdated;
  }

  static bool InFacts(Oid table, AttrNumber column) {
    if (column == InvalidAttrNumber) return !KeepsPlaces(table);
    if (SuccessorName(table) == nullptr) return false;
    const Oid present = SuccessorOf(table);
    return !OidIsValid(present) ||
           ColumnWithKey(present, KeyOf(table, column)) == InvalidAttrNumber;
  }

  // Null unless it is a view, materialized or not. A copy, since the cache's can go at any lock.
  static Query* DefinitionOf(Relation relation) {
    const RuleLock* rules = relation->rd_rules;
    if (rules == nullptr) return nullptr;
    for (const RewriteRule* rule : std::span(rules->rules, rules->numLocks)) {
      if (rule->event == CMD_SELECT) return Copy(Nth<Query>(rule->actions, 0));
    }
    return nullptr;
  }

  // PostgreSQL notes the origin of a plain column. Any other may come from all that the view reads.
  bool InOutputs(Oid view, Query* query, AttrNumber column) {
    for (const auto* output : Each<TargetEntry>(query != nullptr ? query->targetList : NIL)) {
      if (output->resjunk || (column != InvalidAttrNumber && output->resno != column)) continue;
      if (OidIsValid(output->resorigtbl)) {
        if (InColumn(output->resorigtbl, output->resorigcol)) return true;
      } else if (!list_member_oid(searched_whole_, view)) {
        searched_whole_ = lappend_oid(searched_whole_, view);
        if (InReads(AsNode(query))) return true;
      }
    }
    return false;
  }

  bool InReads(Node* node) {
    if (NameOfDropped(node) != nullptr) return true;
    if (IsA(node, FieldSelect) && InType(exprType(AsNode(castNode(FieldSelect, node)->arg))))
      return true;
    if (IsA(node, RangeTblFunction) && InType(exprType(castNode(RangeTblFunction, node)->funcexpr)))
      return true;
    const auto* query = As<Query>(node);
    for (const auto* read : Each<RTEPermissionInfo>(query != nullptr ? query->rteperminfos : NIL)) {
      for (int bit = -1; (bit = bms_next_member(read->selectedCols, bit)) >= 0;) {
        const auto column = static_cast<AttrNumber>(bit + FirstLowInvalidHeapAttributeNumber);
        if (InColumn(read->relid, column)) return true;
      }
    }
    return AnyChild(node, [&](Node* child) { return InReads(child); }, QTW_IGNORE_JOINALIASES);
  }

  List* searched_whole_ = NIL;
};

}  // namespace

void CheckRowsAreCurrent(Oid function, Oid type) {
  if (!Search().InType(type)) return;
  Raise(ERRCODE_UNDEFINED_TABLE,
        psprintf("function \"%s\" takes, holds or returns the rows of a table or view that has "
                 "been dropped or replaced, or has lost a column",
                 OidIsValid(function) ? get_func_name(function) : "DO"),
        "Make the function again, and any type or view of yours by which it names those rows.");
}

void CheckSignatureIsCurrent(Oid function) {
  if (function < FirstNormalObjectId) return;
  HeapTuple row = SearchSysCacheCopy1(PROCOID, ObjectIdGetDatum(function));
  if (row == nullptr || !heap_attisnull(row, Anum_pg_proc_prosqlbody, nullptr)) return;
  Oid* types = nullptr;
  char** names = nullptr;
  char* modes = nullptr;
  const int count = get_func_arg_info(row, &types, &names, &modes);
  for (const Oid type : std::span(types, count)) CheckRowsAreCurrent(function, type);
  CheckRowsAreCurrent(function, get_func_rettype(function));
  heap_freetuple(row);
}

}  // namespace shellcube::postgres
