#include "postgres/session/sharing.h"

#include "base/uptime.h"
#include "postgres/harmless.h"
#include "postgres/plan/tables.h"
#include "postgres/session/coordinator.h"
#include "postgres/session/rights.h"
#include "postgres/session/shared_tables.h"
#include "postgres/session/shared_views.h"
#include "postgres/session/statement.h"

extern "C" {
#include <executor/spi.h>
#include <rewrite/rewriteHandler.h>
#include <utils/jsonb.h>
#include <utils/ruleutils.h>
}

namespace shellcube::postgres {
namespace {

// A withdrawal rewrites whole parts. With a long row, one is still less than a request may be.
constexpr std::size_t kPartBytes = 4 << 20;
constexpr std::size_t kMostPartBytes = 24 << 20;
constexpr int kRowsAtOnce = 1000;

[[noreturn]] void Refuse(const char* what) {
  Raise(ERRCODE_FEATURE_NOT_SUPPORTED, psprintf("what is shared can't use %s", what),
        "Every gateway must have it, and others run it with their own rights. So use only fact "
        "tables, what is already shared with the group, built-in types, and built-in functions "
        "that aren't volatile.");
}

// Those such as regclass hold numbers that mean something on one gateway only.
void CheckType(Oid type) {
  const Oid element = OidIsValid(get_element_type(type)) ? get_element_type(type) : type;
  const char* name = format_type_be(element);
  if (type >= FirstGenbkiObjectId || std::string_view(name).starts_with("reg") ||
      element == ACLITEMOID || get_typtype(element) == TYPTYPE_COMPOSITE) {
    Refuse(psprintf("the type %s", name));
  }
}

void CheckPortable(Node* node, Oid group_schema) {
  if (const auto* entry = As<RangeTblEntry>(node)) {
    const bool is_facts = TableIdOf(entry->relid) && !IsDerived(entry->relid);
    if (entry->tablesample != nullptr) Refuse("TABLESAMPLE");
    if (entry->rtekind == RTE_RELATION &&
        (IsSetAside(entry->relid) ||
         (is_facts && get_rel_namespace(entry->relid) != PG_PUBLIC_NAMESPACE)))
      Refuse("what has been dropped, taken back or altered since the view was made");
    if (entry->rtekind != RTE_RELATION || is_facts ||
        (get_rel_namespace(entry->relid) == group_schema && IsShared(entry->relid))) {
      return;
    }
    Refuse(psprintf("\"%s\", which is not shared with the group", get_rel_name(entry->relid)));
  }
  if (!CallsNothingHarmful(node)) Refuse("a user's or a volatile function, or one that runs SQL");
  if (IsA(node, Const) || IsA(node, RelabelType) || IsA(node, CoerceViaIO) || IsA(node, RowExpr) ||
      IsA(node, ArrayCoerceExpr) || IsA(node, ArrayExpr) || IsA(node, JsonExpr) ||
      IsA(node, FuncExpr)) {
    CheckType(exprType(node));
  }
  if (const auto* function =
          IsA(node, RangeTblFunction) ? castNode(RangeTblFunction, node) : nullptr)
    for (const ListCell& type : Cells(function->funccoltypes)) CheckType(type.oid_value);
  if (IsA(node, TableFunc)) Refuse("XMLTABLE or JSON_TABLE");
  const auto is_users = [](Oid object) { return object >= FirstNormalObjectId; };
  if ((IsA(node, OpExpr) && is_users(As<OpExpr>(node)->opno)) ||
      (IsA(node, CollateExpr) && is_users(castNode(CollateExpr, node)->collOid)) ||
      (IsA(node, Query) && As<Query>(node)->rowMarks != NIL)) {
    Refuse("a user's operator or collation, or FOR UPDATE");
  }
  ForEachChild(
      node, [&](Node* child) { CheckPortable(child, group_schema); },
      QTW_EXAMINE_RTES_BEFORE | QTW_IGNORE_JOINALIASES);
}

// As in a table's definition.
const char* TypeOf(const FormData_pg_attribute& column) {
  CheckType(column.atttypid);
  const char* type = format_type_with_typemod(column.atttypid, column.atttypmod);
  if (column.attcollation == get_typcollation(column.atttypid)) return type;
  if (!OidIsValid(column.attcollation)) Refuse("a column whose collation is undecided");
  const char* collation = generate_collation_name(column.attcollation);
  if (column.attcollation >= FirstNormalObjectId) Refuse(psprintf("the collation %s", collation));
  return psprintf("%s COLLATE %s", type, collation);
}

// Gateways make the value from its text, which some of PostgreSQL's own types don't allow.
void CheckReadsBack(const FormData_pg_attribute& column, char* text) {
  Oid input = InvalidOid;
  Oid parameter = InvalidOid;
  getTypeInputInfo(column.atttypid, &input, &parameter);
  OidInputFunctionCall(input, text, parameter, column.atttypmod);
}

const pb::BackendReply& Send(const pb::BackendRequest& request) {
  StatementSnapshot();  // It makes sure of the connection, and of the audit record.
  const pb::BackendReply& reply = *Call(request).message;
  RaiseAnyFailure(reply);
  return reply;
}

// The caller's own SELECT, so that it gets only what the caller may read. It sends all parts but
// the last, and gives the number of rows.
std::uint64_t ReadRows(Relation relation, pb::BackendRequest& whole) {
  pb::SharingRequest& request = *whole.mutable_sharing();
  SPI_connect();
  const char* name = quote_qualified_identifier(get_namespace_name(RelationGetNamespace(relation)),
                                                RelationGetRelationName(relation));
  Portal cursor = SPI_cursor_open_with_args(nullptr, psprintf("TABLE %s", name), 0, nullptr,
                                            nullptr, nullptr, true, 0);
  TupleDesc columns = cursor->tupDesc;
  if (columns->natts == 0) Refuse("a table without columns");
  for (int i = 0; i < columns->natts; ++i) {
    const FormData_pg_attribute& attribute = *TupleDescAttr(columns, i);
    const char* type = TypeOf(attribute);
    pb::Shared::Column& column = *request.mutable_shared()->add_columns();
    column.set_name(NameStr(attribute.attname));
    column.set_type(type);
  }
  std::size_t bytes = 0;
  std::uint64_t rows = 0;
  MemoryContext texts =
      AllocSetContextCreate(CurrentMemoryContext, "shellcube shared rows", ALLOCSET_DEFAULT_SIZES);
  const auto add = [&](HeapTuple tuple, TupleDesc described) {
    if (bytes > kPartBytes) {
      request.set_has_more(true);
      Send(whole);
      request.set_has_more(false);
      request.set_part(request.part() + 1);
      request.mutable_rows()->clear_rows();
      bytes = 0;
    }
    pb::SharedRows::Row& row = *request.mutable_rows()->add_rows();
    for (int i = 0; i < columns->natts; ++i) {
      char* value = SPI_getvalue(tuple, described, i + 1);
      if (value == nullptr) row.add_null_at(static_cast<std::uint32_t>(i));
      const std::string_view text = value != nullptr ? value : "";
      bytes += text.size() + 8;
      if (bytes > kMostPartBytes) {
        Raise(ERRCODE_PROGRAM_LIMIT_EXCEEDED, psprintf("a row of %s is too large to share", name),
              "Leave out its longest values.");
      }
      if (value != nullptr) CheckReadsBack(*TupleDescAttr(columns, i), value);
      row.add_values(text);
    }
    return ++rows;
  };
  for (SPI_cursor_fetch(cursor, true, kRowsAtOnce); SPI_processed != 0;
       SPI_cursor_fetch(cursor, true, kRowsAtOnce)) {
    SPITupleTable* fetched = SPI_tuptable;
    for (HeapTuple tuple : std::span(fetched->vals, SPI_processed))
      InContext(texts, [&] { return add(tuple, fetched->tupdesc); });
    SPI_freetuptable(fetched);
    MemoryContextReset(texts);
  }
  SPI_cursor_close(cursor);
  SPI_finish();
  return rows;
}

void ReadIds(Jsonb* json, pb::SharedIds& ids) {
  const auto require = [](bool holds) {
    if (holds) return;
    Raise(ERRCODE_INVALID_PARAMETER_VALUE, "ids must be an object that maps columns to fact tables",
          R"(Write it as '{"id": "visits"}', or as '{}' if no column holds ids.)");
  };
  const auto text = [&](const JsonbValue& value) {
    require(value.type == jbvString);
    return std::string_view(value.val.string.val, static_cast<std::size_t>(value.val.string.len));
  };
  require(JB_ROOT_IS_OBJECT(json));
  JsonbIterator* iterator = JsonbIteratorInit(&json->root);
  JsonbValue value{};
  while (const JsonbIteratorToken token = JsonbIteratorNext(&iterator, &value, true)) {
    if (token == WJB_KEY) ids.add_columns()->set_name(text(value));
    if (token == WJB_VALUE) ids.mutable_columns()->rbegin()->add_tables(text(value));
  }
}

pb::SharingRequest& NewRequest(pb::BackendRequest& request, const char* name, const char* group) {
  if (GetUserId() != GetSessionUserId())
    Raise(ERRCODE_INSUFFICIENT_PRIVILEGE, "only the user who logged in can share or unshare");
  PreventCommandIfReadOnly("shellcube.share");
  pb::Shared& shared = *request.mutable_sharing()->mutable_shared();
  shared.set_author(GetUserNameFromId(GetSessionUserId(), false));
  shared.set_group(group);
  shared.set_name(name);
  request.mutable_sharing()->set_called_ms(UptimeMs());
  return *request.mutable_sharing();
}

// A fact table whose ids the column holds, or null.
const char* FactsBehind(const pb::Shared& shared, const pb::Shared::Column& column) {
  if (shared.has_ids()) {
    const auto found =
        std::ranges::find(shared.ids().columns(), column.name(), &pb::IdColumn::name);
    return found != shared.ids().columns().end() ? found->tables(0).c_str() : nullptr;
  }
  const bool is_text = column.type().starts_with("text") || column.type().starts_with("character");
  for (const auto& table : StatementSnapshot().tables()) {
    const pb::PinnedTable& facts = table->description();
    if (table->entity() == column.name() && !facts.has_derived() &&
        (facts.schema().entity().type() == pb::TYPE_TEXT) == is_text)
      return table->name().c_str();
  }
  return nullptr;
}

const char* Summary(const pb::SharingRequest& request, std::uint64_t rows) {
  if (!request.shared().query().empty()) return "a view";
  const char* names = nullptr;
  for (const pb::Shared::Column& column : request.shared().columns()) {
    const char* name = column.name().c_str();
    if (FactsBehind(request.shared(), column) != nullptr)
      names = names == nullptr ? name : psprintf("%s or %s", names, name);
  }
  return names == nullptr
             ? psprintf("a list of %zu rows with no ids, so no withdrawal will reach it", rows)
             : psprintf("a cohort of %zu rows, less any whose %s is withdrawn", rows, names);
}

}  // namespace

int UseStandardSpelling() {
  const int level = NewGUCNestLevel();
  for (const auto& [name, value] : std::to_array<std::pair<const char*, const char*>>(
           {{"search_path", "pg_catalog"},
            {"datestyle", "ISO"},
            {"intervalstyle", "postgres"},
            {"extra_float_digits", "3"},
            {"quote_all_identifiers", "off"},
            {"xmloption", "content"},
            {"standard_conforming_strings", "on"}})) {
    set_config_option(name, value, PGC_USERSET, PGC_S_SESSION, GUC_ACTION_SAVE, true, 0, false);
  }
  return level;
}

const char* Share(Oid relation, const char* group, std::optional<Datum> ids, IdLabels labels) {
  if (!object_ownercheck(RelationRelationId, relation, GetUserId()))
    aclcheck_error(ACLCHECK_NOT_OWNER, OBJECT_TABLE, get_rel_name(relation));
  Relation source = table_open(relation, AccessShareLock);
  const char* name = pstrdup(RelationGetRelationName(source));
  auto& request = NewMessage<pb::BackendRequest>(NewArena());
  pb::SharingRequest& sharing = NewRequest(request, name, group);
  const int level = UseStandardSpelling();
  std::uint64_t rows = 0;
  if (source->rd_rel->relkind == RELKIND_VIEW) {
    if (ids) Raise(ERRCODE_INVALID_PARAMETER_VALUE, "a view stores no rows, so it takes no ids");
    Query* query = Copy(get_view_query(source));
    AcquireRewriteLocks(query, false, false);
    CheckPortable(AsNode(query), get_namespace_oid(group, true));
    DescribeView(source, *sharing.mutable_shared());
    CheckMayReplace(source, group);
  } else {
    if (ids) ReadIds(DatumGetJsonbP(*ids), *sharing.mutable_shared()->mutable_ids());
    rows = ReadRows(source, request);
    for (const pb::Shared::Column& column : sharing.shared().columns())
      labels.check(relation, column.name().c_str(), FactsBehind(sharing.shared(), column), !ids);
  }
  AtEOXact_GUC(true, level);
  table_close(source, NoLock);
  AwaitSharedTable(group, name, Send(request).pin().access_serial());
  for (const pb::Shared::Column& column : sharing.shared().columns()) {
    if (const char* facts = FactsBehind(sharing.shared(), column))
      labels.settle(relation, column.name().c_str(), facts);
  }
  return psprintf("%s is %s", quote_qualified_identifier(group, name), Summary(sharing, rows));
}

void Unshare(const char* name, const char* group) {
  auto& request = NewMessage<pb::BackendRequest>(NewArena());
  NewRequest(request, name, group).set_unshare(true);
  AwaitSerial(Send(request).pin().access_serial());
}

}  // namespace shellcube::postgres
