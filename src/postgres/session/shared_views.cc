#include "postgres/session/shared_views.h"

#include "postgres/compile/evaluate.h"
#include "postgres/session/coordinator.h"
#include "postgres/session/earlier_tables.h"
#include "postgres/session/holders.h"
#include "postgres/session/shared_tables.h"
#include "postgres/session/sharing.h"
#include "postgres/session/snapshot.h"
#include "postgres/session/typed_ids.h"
#include "schema/sql_names.h"

extern "C" {
#include <commands/view.h>
#include <executor/spi.h>
#include <parser/analyze.h>
#include <parser/parse_type.h>
#include <parser/parser.h>
#include <rewrite/rewriteHandler.h>
}

namespace shellcube::postgres {
namespace {

using Attributes = Vector<FormData_pg_attribute>;

Attributes AttributesOf(Oid relation) {
  Attributes all;
  for (AttrNumber column = 1;; ++column) {
    const FormData_pg_attribute attribute = AttributeOf(relation, column);
    if (attribute.attnum == InvalidAttrNumber) return all;
    if (!attribute.attisdropped) all.push_back(attribute);
  }
}

// What a query's text depends on.
struct Reads {
  List* relations = NIL;
  List* permissions = NIL;
  List* aliased = NIL;  // Relations whose columns it names by their places.
  bool has_named_join = false;
  List* join_fields = NIL;  // The names in each join's row that it takes as one value.
  List* scopes = NIL;

  void Add(Node* node) {
    if (const auto* entry = As<RangeTblEntry>(node)) {
      has_named_join |= entry->rtekind == RTE_JOIN && entry->alias != nullptr;
      if (entry->rtekind != RTE_RELATION) return;
      relations = list_append_unique_oid(relations, entry->relid);
      if (entry->alias != nullptr && entry->alias->colnames != NIL)
        aliased = lappend_oid(aliased, entry->relid);
      return;
    }
    if (const auto* row = As<Var>(node); row != nullptr && row->varattno == InvalidAttrNumber) {
      const RangeTblEntry& entry =
          *rt_fetch(row->varno, Nth<Query>(scopes, static_cast<int>(row->varlevelsup))->rtable);
      if (entry.rtekind == RTE_JOIN) join_fields = lappend(join_fields, entry.eref->colnames);
    }
    const auto* query = As<Query>(node);
    if (query != nullptr) {
      permissions = list_concat(permissions, query->rteperminfos);
      scopes = lcons(node, scopes);
    }
    ForEachChild(
        node, [&](Node* child) { Add(child); }, QTW_EXAMINE_RTES_BEFORE | QTW_IGNORE_JOINALIASES);
    if (query != nullptr) scopes = list_delete_first(scopes);
  }

  [[nodiscard]] bool Has(Oid relation, AttrNumber column) const {
    return std::ranges::any_of(Each<RTEPermissionInfo>(permissions), [&](const auto* read) {
      return read->relid == relation &&
             bms_is_member(column - FirstLowInvalidHeapAttributeNumber, read->selectedCols);
    });
  }
};

Reads ReadsOf(Query* query) {
  Reads reads;
  reads.Add(AsNode(query));
  return reads;
}

void Describe(Oid relation, const Reads& reads, std::string_view text, pb::ViewSource& source) {
  const bool is_facts = TableIdOf(relation).has_value();
  if (!is_facts) source.set_group(get_namespace_name(get_rel_namespace(relation)));
  source.set_name(get_rel_name(relation));
  source.set_is_by_place(reads.has_named_join || list_member_oid(reads.aliased, relation));
  for (const FormData_pg_attribute& attribute : AttributesOf(relation)) {
    const char* name = NameStr(attribute.attname);
    const bool may_be_field = reads.Has(relation, InvalidAttrNumber) && schema::MayName(text, name);
    if (!(source.is_by_place() || may_be_field || reads.Has(relation, attribute.attnum))) continue;
    pb::ViewSource::Column& column = *source.add_columns();
    column.set_name(name);
    column.set_type(format_type_with_typemod(attribute.atttypid, attribute.atttypmod));
    if (is_facts) column.set_key(KeyOf(relation, attribute.attnum));
  }
}

// Whether a cast between these modifiers of a numeric could round. The scale has the low 11 bits.
bool DifferInScale(int32 one, int32 other) {
  return one != other && (one < 0 || other < 0 || (one - other) % (1 << 11) != 0);
}

[[noreturn]] void RaiseUnfit(int sqlstate, const pb::ViewSource& source, const char* why) {
  Raise(sqlstate,
        psprintf("\"%s\" %s, so the view must be shared again", source.name().c_str(), why));
}

bool IsWidening(Oid from, Oid to) {
  return (from == INT4OID && to == INT8OID) || (from == INT4ARRAYOID && to == INT8ARRAYOID);
}

SelectStmt* ParseSelect(const char* sql) {
  const List* statements = raw_parser(sql, RAW_PARSE_DEFAULT);
  if (list_length(statements) != 1 || !IsA(Nth<RawStmt>(statements, 0)->stmt, SelectStmt))
    Raise(ERRCODE_SYNTAX_ERROR, "a view's text must be one SELECT");
  return castNode(SelectStmt, Nth<RawStmt>(statements, 0)->stmt);
}

Query* Analyse(SelectStmt* select, const char* sql) {
  RawStmt* statement = makeNode(RawStmt);
  statement->stmt = AsNode(select);
  return parse_analyze_fixedparams(statement, sql, nullptr, 0, nullptr);
}

// A column as the text knew it, and the SQL that gives it now.
struct WrittenColumn {
  const char* name;
  const char* type;
  const char* value;
  bool is_read = true;
};

// A table or view that the text would not find as it knew it.
struct Changed {
  const char* schema;
  const char* name;
  Vector<WrittenColumn> columns;
};

// Its columns as the text knew them. None if it still has those.
Vector<WrittenColumn> AsWritten(Oid relation, const pb::ViewSource& source,
                                const pb::Shared& shared) {
  const Attributes now = AttributesOf(relation);
  const bool is_facts = source.group().empty();
  Vector<std::optional<WrittenColumn>> placed(now.size());
  Vector<WrittenColumn> in_order;
  Vector<WrittenColumn> dropped;
  bool differs = false;
  std::size_t next = 0;
  for (const pb::ViewSource::Column& column : source.columns()) {
    const char* name = column.name().c_str();
    const char* type_name = column.type().c_str();
    const AttrNumber number =
        is_facts ? ColumnWithKey(relation, column.key()) : get_attnum(relation, name);
    const std::size_t place =
        std::ranges::find(now, number, &FormData_pg_attribute::attnum) - now.begin();
    if (place == now.size() && is_facts && !column.key().empty() && column.last_name().empty()) {
      in_order.push_back(
          dropped.emplace_back(name, type_name,
                               psprintf("shellcube.dropped_column(NULL::%1$s, %2$s)::%1$s",
                                        type_name, quote_literal_cstr(name))));
      continue;
    }
    if (place == now.size()) {
      if (shared.sources().are_inferred() && !source.is_by_place()) continue;
      RaiseUnfit(ERRCODE_UNDEFINED_COLUMN, source,
                 psprintf("lacks what was its column \"%s\"", name));
    }
    if (source.is_by_place() && place != next++)
      RaiseUnfit(ERRCODE_INVALID_COLUMN_REFERENCE, source, "has its columns in another order");
    const FormData_pg_attribute& present = now[place];
    Oid type = InvalidOid;
    int32 modifier = -1;
    parseTypeString(type_name, &type, &modifier, nullptr);
    const bool may_round =
        type == NUMERICOID && modifier >= 0 && DifferInScale(modifier, present.atttypmod);
    if ((may_round && shared.query().contains("WITH RECURSIVE")) ||
        (!IsWidening(type, present.atttypid) &&
         !can_coerce_type(1, &present.atttypid, &type, COERCION_IMPLICIT)))
      RaiseUnfit(ERRCODE_DATATYPE_MISMATCH, source, psprintf("has another type for \"%s\"", name));
    // A cast to a modifier would round a number, or cut a text short.
    if (may_round || type != NUMERICOID) type_name = format_type_with_typemod(type, -1);
    const bool has_type = type == present.atttypid &&
                          (type != NUMERICOID || may_round || modifier == present.atttypmod);
    const char* value = quote_identifier(pstrdup(NameStr(present.attname)));
    differs |= !has_type || strcmp(name, NameStr(present.attname)) != 0;
    in_order.push_back(placed[place].emplace(
        name, type_name, has_type ? value : psprintf("%s::%s", value, type_name)));
  }
  if (source.is_by_place()) {
    if (!differs && dropped.empty() && next == now.size()) in_order.clear();
    return in_order;
  }
  // The others count only in a whole row, and one with a name in the text could be taken for that.
  Vector<WrittenColumn> all;
  for (const auto& [present, written] : std::views::zip(now, placed)) {
    const char* name = pstrdup(NameStr(present.attname));
    const bool could_mislead = !written && schema::MayName(shared.query(), name);
    differs |= could_mislead;
    if (written) all.push_back(*written);
    if (!written && !could_mislead)
      all.emplace_back(name, format_type_be(present.atttypid), quote_identifier(name));
  }
  std::ranges::copy(dropped, std::back_inserter(all));
  if (!differs && dropped.empty()) all.clear();
  return all;
}

// The alias of the relation inside the subquery that stands for it.
constexpr const char* kStandIn = "as it is now";

Node* StandInFor(const Changed& changed, const RangeVar& named) {
  StringInfo list = makeStringInfo();
  for (const WrittenColumn& column : changed.columns) {
    appendStringInfo(list, "%s %s AS %s", list->len == 0 ? "" : ",",
                     column.is_read ? column.value : psprintf("NULL::%s", column.type),
                     quote_identifier(column.name));
  }
  RangeSubselect* subquery = makeNode(RangeSubselect);
  subquery->subquery = AsNode(
      ParseSelect(psprintf("SELECT%s FROM %s \"%s\"", list->data,
                           quote_qualified_identifier(changed.schema, changed.name), kStandIn)));
  subquery->alias = named.alias != nullptr ? named.alias : makeAlias(changed.name, NIL);
  return AsNode(subquery);
}

bool PutStandIns(Node* raw, void* context) {
  if (raw == nullptr) return false;
  raw_expression_tree_walker_impl(raw, PutStandIns, context);
  const auto find = [&](const char* schema, const char* name) -> const Changed* {
    for (const Changed& changed : *static_cast<Vector<Changed>*>(context)) {
      if (schema != nullptr && strcmp(schema, changed.schema) == 0 &&
          strcmp(name, changed.name) == 0)
        return &changed;
    }
    return nullptr;
  };
  const auto replaced = [&](Node* from) {
    if (!IsA(from, RangeVar)) return from;
    const RangeVar& named = *castNode(RangeVar, from);
    const Changed* changed = find(named.schemaname, named.relname);
    return changed != nullptr ? StandInFor(*changed, named) : from;
  };
  // A whole row is written t.*::public.t, which would match it to today's columns by place.
  if (IsA(raw, TypeCast)) {
    List*& type = castNode(TypeCast, raw)->typeName->names;
    if (list_length(type) == 2 && find(strVal(Nth(type, 0)), strVal(Nth(type, 1))) != nullptr)
      type = SystemFuncName(pstrdup("record"));
  }
  if (auto* join = As<JoinExpr>(raw)) {
    join->larg = replaced(join->larg);
    join->rarg = replaced(join->rarg);
  } else if (IsA(raw, SelectStmt)) {
    for (ListCell& from : Cells(castNode(SelectStmt, raw)->fromClause))
      from.ptr_value = replaced(AsNode(from.ptr_value));
  }
  return false;
}

// Marks the columns of stand-ins that the query reads.
void MarkRead(Node* node, List* scopes, Vector<Changed>& all) {
  const auto* var = As<Var>(node);
  if (var == nullptr) {
    if (IsA(node, Query)) scopes = lcons(node, list_copy(scopes));
    return ForEachChild(
        node, [&](Node* child) { MarkRead(child, scopes, all); }, QTW_IGNORE_JOINALIASES);
  }
  scopes = list_copy_tail(scopes, static_cast<int>(var->varlevelsup));
  const RangeTblEntry& entry = *rt_fetch(var->varno, Nth<Query>(scopes, 0)->rtable);
  if (entry.rtekind == RTE_JOIN && var->varattno == InvalidAttrNumber)
    return MarkRead(AsNode(entry.joinaliasvars), scopes, all);
  if (entry.rtekind != RTE_SUBQUERY || list_length(entry.subquery->rtable) != 1) return;
  const auto& source = *Nth<RangeTblEntry>(entry.subquery->rtable, 0);
  if (source.rtekind != RTE_RELATION || strcmp(source.eref->aliasname, kStandIn) != 0) return;
  for (Changed& changed : all) {
    if (get_relname_relid(changed.name, get_namespace_oid(changed.schema, false)) != source.relid)
      continue;
    for (int number = 0; WrittenColumn& column : changed.columns)
      column.is_read |= ++number == var->varattno || var->varattno == InvalidAttrNumber;
  }
}

Query* ParseAsWritten(const pb::Shared& shared) {
  Vector<Changed> all;
  for (const pb::ViewSource& source : shared.sources().sources()) {
    const bool is_facts = source.group().empty();
    const char* schema = is_facts ? "public" : source.group().c_str();
    const Oid relation = get_relname_relid(source.name().c_str(), get_namespace_oid(schema, false));
    if (is_facts ? TableIdOf(relation).has_value() : OidIsValid(relation)) {
      if (Vector<WrittenColumn> columns = AsWritten(relation, source, shared); !columns.empty())
        all.emplace_back(schema, source.name().c_str(), std::move(columns));
    } else if (!shared.sources().are_inferred()) {
      Raise(ERRCODE_UNDEFINED_TABLE, psprintf("there is no \"%s\" to read", source.name().c_str()));
    }
  }
  const auto parse = [&] {
    SelectStmt* select = ParseSelect(shared.query().c_str());
    PutStandIns(AsNode(select), &all);
    return Analyse(select, shared.query().c_str());
  };
  Query* query = parse();
  if (all.empty()) return query;
  // Its readers must need no grant on the other columns.
  for (Changed& changed : all) {
    for (WrittenColumn& column : changed.columns) column.is_read = false;
  }
  MarkRead(AsNode(query), NIL, all);
  return parse();
}

// A member's own object may have taken the name of one that was shared, and could run their code.
void CheckReadsNoMembers(Node* node) {
  const auto* entry = As<RangeTblEntry>(node);
  if (entry == nullptr)
    return ForEachChildWithQueries(node, CheckReadsNoMembers, QTW_EXAMINE_RTES_BEFORE);
  if (entry->rtekind == RTE_RELATION && !IsShared(entry->relid) &&
      HolderOfSchema(get_rel_namespace(entry->relid)))
    Raise(ERRCODE_UNDEFINED_TABLE,
          psprintf("\"%s\" is no longer shared", get_rel_name(entry->relid)));
}

bool HasDependents(Oid relation) {
  SPI_connect();
  SPI_execute(psprintf("SELECT WHERE shellcube.has_dependents('%u')", relation), false, 0);
  const bool has_any = SPI_processed != 0;
  SPI_finish();
  return has_any;
}

// A SELECT that has the query's columns, and reads nothing.
const char* Outline(const Query& query) {
  StringInfo list = makeStringInfo();
  for (const auto* target : Each<TargetEntry>(query.targetList)) {
    if (target->resjunk) continue;
    Node* value = AsNode(target->expr);
    appendStringInfo(list, "%s NULL::%s", list->len == 0 ? "" : ",",
                     format_type_with_typemod(exprType(value), exprTypmod(value)));
    if (OidIsValid(exprCollation(value)))
      appendStringInfo(list, " COLLATE %s", generate_collation_name(exprCollation(value)));
    appendStringInfo(list, " AS %s", quote_identifier(target->resname));
  }
  return psprintf("SELECT%s", list->data);
}

}  // namespace

void DescribeView(Relation view, pb::Shared& shared) {
  const char* sql = TextDatumGetCString(
      DirectFunctionCall1(pg_get_viewdef, ObjectIdGetDatum(RelationGetRelid(view))));
  Query* own = get_view_query(view);
  Query* read = nullptr;
  const auto has_its_type = [&](const TargetEntry* target) {
    if (target->resjunk) return true;
    const Oid type = exprType(AsNode(target->expr));
    const Oid written = exprType(AsNode(get_tle_by_resno(read->targetList, target->resno)->expr));
    return type == written;
  };
  if (!Succeeds([&] { read = Analyse(ParseSelect(sql), sql); }) ||
      !equal(ReadsOf(own).join_fields, ReadsOf(read).join_fields) ||
      ExecCleanTargetListLength(read->targetList) != RelationGetNumberOfAttributes(view) ||
      !std::ranges::all_of(Each<TargetEntry>(own->targetList), has_its_type)) {
    Raise(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE,
          psprintf("\"%s\" can't be written out, since columns that it reads have changed",
                   RelationGetRelationName(view)),
          "Make the view again, and share that.");
  }
  shared.set_query(sql);
  FindTypedIds(*read, sql, *shared.mutable_typed_ids());
  pb::ViewSources& sources = *shared.mutable_sources();
  const Reads reads = ReadsOf(read);
  for (const ListCell& relation : Cells(reads.relations))
    Describe(relation.oid_value, reads, sql, *sources.add_sources());
}

void CheckMayReplace(Relation view, const char* group) {
  const char* name = RelationGetRelationName(view);
  const Oid old = get_relname_relid(name, get_namespace_oid(group, true));
  if (get_rel_relkind(old) != RELKIND_VIEW) return;
  for (const FormData_pg_attribute& was : AttributesOf(old)) {
    const FormData_pg_attribute now = AttributeOf(RelationGetRelid(view), was.attnum);
    if (strcmp(NameStr(now.attname), NameStr(was.attname)) == 0 && now.atttypid == was.atttypid &&
        now.atttypmod == was.atttypmod && now.attcollation == was.attcollation)
      continue;
    if (!HasDependents(old)) return;
    Raise(ERRCODE_INVALID_TABLE_DEFINITION,
          psprintf("other objects depend on %s, so its column %d must stay \"%s\" of type %s",
                   quote_qualified_identifier(group, name), was.attnum, NameStr(was.attname),
                   format_type_with_typemod(was.atttypid, was.atttypmod)),
          "Add columns only at the end, or share under another name. Or unshare it first, and "
          "what depends on it will fail until it is made again.");
  }
}

std::string_view MakeView(std::string_view record) {
  auto& shared = NewMessage<pb::Shared>(NewArena());
  if (!shared.ParseFromString(record)) Raise(ERRCODE_PROTOCOL_VIOLATION, "that is no shared view");
  const int level = UseStandardSpelling();
  Query* query = ParseAsWritten(shared);
  CheckReadsNoMembers(AsNode(query));
  const auto find = [&] {
    return get_relname_relid(shared.name().c_str(),
                             get_namespace_oid(shared.group().c_str(), false));
  };
  const char* outline = psprintf(
      "CREATE OR REPLACE VIEW %s WITH (security_invoker) AS %s",
      quote_qualified_identifier(shared.group().c_str(), shared.name().c_str()), Outline(*query));
  SPI_connect();
  SPI_execute(psprintf("SELECT shellcube.as_keeper(%s)", quote_literal_cstr(outline)), false, 0);
  SPI_finish();
  StoreViewQuery(find(), query, /*replace=*/true);
  CommandCounterIncrement();

  auto& described = NewMessage<pb::ViewSource>(NewArena());
  described.set_group(shared.group());
  described.set_name(shared.name());
  for (const auto* target : Each<TargetEntry>(query->targetList)) {
    if (target->resjunk) continue;
    Node* value = AsNode(target->expr);
    const char* type = format_type_with_typemod(exprType(value), exprTypmod(value));
    pb::ViewSource::Column& column = *described.add_columns();
    column.set_name(target->resname);
    column.set_type(type);
  }
  AtEOXact_GUC(true, level);
  return *Own<std::string>(described.SerializeAsString());
}

}  // namespace shellcube::postgres
