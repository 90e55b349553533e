#include "postgres/session/earlier_tables.h"

#include "gateway/set_aside_name.h"
#include "postgres/session/dropped_columns.h"
#include "postgres/session/rights.h"
#include "postgres/session/snapshot.h"

namespace shellcube::postgres {
namespace {

// `source` is the column's number in `present`, if it has it.
Node* ValueOf(const FormData_pg_attribute& column, Oid present, AttrNumber source) {
  if (column.attisdropped) return AsNode(makeNullConst(INT4OID, -1, InvalidOid));
  Node* value = nullptr;
  if (source != InvalidAttrNumber) {
    const FormData_pg_attribute now = AttributeOf(present, source);
    value = AsNode(makeVar(1, source, now.atttypid, now.atttypmod, now.attcollation, 0));
  } else {
    value = DroppedColumn(column);
  }
  return coerce_to_target_type(nullptr, value, exprType(value), column.atttypid, column.atttypmod,
                               COERCION_EXPLICIT, COERCE_EXPLICIT_CAST, -1);
}

void ReadPresentTable(RangeTblEntry& entry, RTEPermissionInfo& needed) {
  const Oid present = SuccessorOf(entry.relid);
  if (!OidIsValid(present)) RaiseDropped();
  if (entry.tablesample != nullptr) return;
  Query* query = makeNode(Query);
  query->commandType = CMD_SELECT;
  query->canSetTag = true;
  Relation relation = table_open(present, NoLock);
  ParseState* state = make_parsestate(nullptr);
  addRangeTableEntryForRelation(state, relation, AccessShareLock, nullptr, false, true);
  table_close(relation, NoLock);
  query->rtable = state->p_rtable;
  RangeTblRef* from = makeNode(RangeTblRef);
  from->rtindex = 1;
  query->jointree = makeFromExpr(ListOf(from), nullptr);

  const auto bit = [](int column) { return column - FirstLowInvalidHeapAttributeNumber; };
  Bitmapset* read = nullptr;
  for (AttrNumber number = 1; AttributeOf(entry.relid, number).attnum == number; ++number) {
    const FormData_pg_attribute column = AttributeOf(entry.relid, number);
    const bool is_read = bms_is_member(bit(number), needed.selectedCols) ||
                         bms_is_member(bit(InvalidAttrNumber), needed.selectedCols);
    const AttrNumber source = is_read && !column.attisdropped
                                  ? ColumnWithKey(present, KeyOf(entry.relid, number))
                                  : AttrNumber{InvalidAttrNumber};
    if (source != InvalidAttrNumber) read = bms_add_member(read, bit(source));
    char* name = pstrdup(NameStr(column.attname));
    query->targetList = lappend(
        query->targetList, makeTargetEntry(AsExpr(ValueOf(column, present, source)), number, name,
                                           /*resjunk=*/false));
    if (list_length(entry.eref->colnames) < number)
      entry.eref->colnames = lappend(entry.eref->colnames, makeString(name));
  }
  needed.relid = present;
  needed.selectedCols = read;
  query->rteperminfos = ListOf(Copy(&needed));

  entry.rtekind = RTE_SUBQUERY;
  entry.subquery = query;
  entry.relid = InvalidOid;
  entry.relkind = 0;
  entry.rellockmode = NoLock;
  entry.perminfoindex = 0;
  entry.inh = false;
}

}  // namespace

char* SuccessorName(Oid relation) {
  if (!TableIdOf(relation)) return nullptr;
  for (const auto* option : Each<DefElem>(GetForeignTable(relation)->options)) {
    if (strcmp(option->defname, gateway::kSuccessor) == 0) return strVal(option->arg);
  }
  return nullptr;
}

Oid SuccessorOf(Oid earlier) {
  const Oid present = RangeVarGetRelid(makeRangeVar(pstrdup("public"), SuccessorName(earlier), -1),
                                       AccessShareLock, /*missing_ok=*/true);
  return TableIdOf(present) == TableIdOf(earlier) ? present : InvalidOid;
}

void ReadPresentTables(Node* node) {
  ForEachChildWithQueries(node, ReadPresentTables);
  const auto* query = As<Query>(node);
  if (query == nullptr) return;
  for (int index = 1; auto* entry : Each<RangeTblEntry>(query->rtable)) {
    if (index++ != query->resultRelation && entry->relkind == RELKIND_FOREIGN_TABLE &&
        entry->perminfoindex != 0 && SuccessorName(entry->relid) != nullptr)
      ReadPresentTable(*entry, *getRTEPermissionInfo(query->rteperminfos, entry));
  }
}

AttrNumber ColumnWithKey(Oid relation, std::string_view key) {
  for (AttrNumber number = 1; AttributeOf(relation, number).attnum == number; ++number) {
    if (!AttributeOf(relation, number).attisdropped && KeyOf(relation, number) == key)
      return number;
  }
  return InvalidAttrNumber;
}

FormData_pg_attribute AttributeOf(Oid relation, AttrNumber column) {
  FormData_pg_attribute attribute{};
  if (HeapTuple row = SearchSysCache2(ATTNUM, ObjectIdGetDatum(relation), Int16GetDatum(column))) {
    memcpy(&attribute, GETSTRUCT(row), ATTRIBUTE_FIXED_PART_SIZE);
    ReleaseSysCache(row);
  }
  return attribute;
}

}  // namespace shellcube::postgres
