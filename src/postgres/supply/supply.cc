#include "postgres/supply/supply.h"

#include "postgres/plan/tables.h"
#include "postgres/session/coordinator.h"
#include "postgres/session/rights.h"
#include "postgres/session/statement.h"
#include "postgres/supply/claim.h"
#include "postgres/supply/column_coder.h"
#include "postgres/supply/table_versions.h"
#include "postgres/supply/upload.h"

extern "C" {
#include <parser/parse_coerce.h>
#include <rewrite/rewriteHandler.h>
#include <utils/fmgrprotos.h>
}

namespace shellcube::postgres {
namespace {

constexpr const char* kSource = "/* reads a joined table for the nodes */";

Node* WithValues(Node* node, ParamListInfo parameters) {
  const auto* parameter = As<Param>(node);
  if (parameter == nullptr || parameter->paramkind != PARAM_EXTERN) {
    return MapChildren(node, [&](Node* child) { return WithValues(child, parameters); });
  }
  if (parameters == nullptr || parameter->paramid > parameters->numParams) return node;
  ParamExternData space{};
  const ParamExternData* given =
      parameters->paramFetch != nullptr
          ? parameters->paramFetch(parameters, parameter->paramid, false, &space)
          : &parameters->params[parameter->paramid - 1];
  if (given->ptype != parameter->paramtype) return node;
  return ConstantLike(node, given->isnull ? SqlValue() : given->value);
}

bool IsClause(const Node* node) {
  static constexpr std::array kTags{T_List,
                                    T_FromExpr,
                                    T_JoinExpr,
                                    T_RangeTblRef,
                                    T_RangeTblFunction,
                                    T_SetOperationStmt,
                                    T_CommonTableExpr,
                                    T_SortGroupClause,
                                    T_WindowClause,
                                    T_TargetEntry,
                                    T_CaseWhen};
  return std::ranges::contains(kTags, nodeTag(node));
}

// The others may read settings, or call a type's input or output function, though PostgreSQL counts
// them as immutable.
bool IsPlainValue(const Node* node) {
  static constexpr std::array kTags{
      T_Var,          T_Const,          T_Param,           T_FuncExpr,
      T_OpExpr,       T_DistinctExpr,   T_NullIfExpr,      T_ScalarArrayOpExpr,
      T_BoolExpr,     T_BooleanTest,    T_NullTest,        T_CaseExpr,
      T_CaseTestExpr, T_CoalesceExpr,   T_MinMaxExpr,      T_RelabelType,
      T_CollateExpr,  T_ArrayExpr,      T_ArrayCoerceExpr, T_SubscriptingRef,
      T_RowExpr,      T_RowCompareExpr, T_SubLink,         T_Aggref,
      T_WindowFunc,   T_GroupingFunc};
  return std::ranges::contains(kTags, nodeTag(node));
}

// A composite type may be altered with no write to the tables that use it, and a record's may be
// known to this backend alone. A cstring comes from an output function. An oid of any kind stands
// for something that may be altered too, such as a configuration of text search.
bool IsFixedType(Oid type) {
  type = getBaseType(type);
  if (const Oid element = get_element_type(type); OidIsValid(element)) return IsFixedType(element);
  if (IsBinaryCoercible(OIDOID, type)) return false;
  return type_is_enum(type) || (type < FirstGenbkiObjectId && get_typtype(type) != TYPTYPE_PSEUDO);
}

// A user's function may be replaced, or be less immutable than it says. So may an aggregate be less
// so than its parts.
bool FunctionMayVary(Oid function, void* /*context*/) {
  if (function >= FirstNormalObjectId || func_volatile(function) != PROVOLATILE_IMMUTABLE) {
    return true;
  }
  HeapTuple row = SearchSysCacheCopy1(AGGFNOID, ObjectIdGetDatum(function));
  if (row == nullptr) return false;
  const auto& aggregate = *static_cast<Form_pg_aggregate>(GETSTRUCT(row));
  return std::ranges::any_of(std::array{aggregate.aggtransfn, aggregate.aggfinalfn}, [](Oid part) {
    return OidIsValid(part) && FunctionMayVary(part, nullptr);
  });
}

bool MayVary(Node* node);

// The planner puts their expressions in the query only later.
bool VirtualColumnsMayVary(const RTEPermissionInfo* read) {
  Relation table = table_open(read->relid, NoLock);
  bool may_vary = false;
  for (int bit = -1; (bit = bms_next_member(read->selectedCols, bit)) >= 0;) {
    const int column = bit + FirstLowInvalidHeapAttributeNumber;
    may_vary |=
        column > 0 &&
        TupleDescAttr(table->rd_att, column - 1)->attgenerated == ATTRIBUTE_GENERATED_VIRTUAL &&
        MayVary(build_generation_expression(table, column));
  }
  table_close(table, NoLock);
  return may_vary;
}

bool MayVary(Node* node) {
  if (const auto* entry = As<RangeTblEntry>(node)) {
    return entry->tablesample != nullptr || entry->rtekind == RTE_NAMEDTUPLESTORE;
  }
  if (const auto* query = As<Query>(node)) {
    if (query->hasRowSecurity || query->rowMarks != NIL) return true;
    if (std::ranges::any_of(Each<RTEPermissionInfo>(query->rteperminfos), VirtualColumnsMayVary))
      return true;
  } else if (IsPlainValue(node)) {
    if (!IsFixedType(exprType(node)) || check_functions_in_node(node, FunctionMayVary, nullptr))
      return true;
  } else if (!IsClause(node)) {
    return true;
  }
  return AnyChild(node, MayVary, QTW_EXAMINE_RTES_BEFORE | QTW_IGNORE_JOINALIASES);
}

// PostgreSQL checks a cursor's rights as whoever opened it.
void CheckAs(Oid user, Node* node) {
  const auto* query = As<Query>(node);
  for (auto* needed : Each<RTEPermissionInfo>(query != nullptr ? query->rteperminfos : NIL)) {
    if (!OidIsValid(needed->checkAsUser)) needed->checkAsUser = user;
  }
  ForEachChildWithQueries(node, [&](Node* child) { CheckAs(user, child); });
}

// The settings by which PostgreSQL reads, writes or reckons values. Whether a query follows them
// can't be told from it: age() of two instants is marked immutable, and a window's frame has
// functions of its own.
void AppendSettings(StringInfo text) {
  for (const char* name :
       {"TimeZone", "timezone_abbreviations", "DateStyle", "IntervalStyle", "extra_float_digits",
        "lc_monetary", "lc_numeric", "lc_time", "bytea_output", "xmlbinary", "xmloption",
        "default_text_search_config", "array_nulls", "quote_all_identifiers"}) {
    appendStringInfoChar(text, '\0');
    appendStringInfoString(
        text, GetConfigOption(name, /*missing_ok=*/false, /*restrict_privileged=*/false));
  }
}

// Leaves the key empty unless the same one is sure to stand for the same rows.
void FindKey(const Snapshot& snapshot, const Query& query, const PlannedStmt& plan,
             pb::SupplyRequest::Key& key) {
  Node* node = AsNode(Shallow(&query));
  if (contain_mutable_functions(node) || MayVary(node)) return;
  key.set_reads_facts(ReadsFacts(node));
  if (key.reads_facts() && snapshot.reads_release()) return;
  StringInfo text = makeStringInfo();
  appendStringInfoString(text, nodeToString(node));
  for (const auto* entry : Each<RangeTblEntry>(plan.rtable)) {
    if (entry->rtekind == RTE_RELATION && IsDerived(entry->relid)) {
      if (snapshot.has_drafts()) return;
      appendStringInfo(text, " " UINT64_FORMAT,
                       snapshot.Table(entry->relid).description().derived().stamp());
    }
    if (entry->rtekind != RTE_RELATION || IsFactTable(*entry)) continue;
    const char* version = VersionOfTable(entry->relid);
    if (version == nullptr) return;
    appendStringInfo(text, " %s", version);
  }
  AppendSettings(text);
  if (key.reads_facts()) {
    const std::string& policies = StatementPolicies().bytes();
    appendStringInfoChar(text, '\0');
    appendBinaryStringInfo(text, policies.data(), static_cast<int>(policies.size()));
  }
  key.set_text(
      TextOf(DirectFunctionCall1(sha256_bytea, TextDatum({text->data, text->data + text->len}))));
}

const Supplied& FromSummary(std::string_view name, std::string_view bytes, bool was_read) {
  auto& summary = NewMessage<pb::SupplySummary>(NewArena());
  if (!summary.ParseFromString(bytes)) Raise(ERRCODE_INTERNAL_ERROR, "a summary is malformed");
  auto& supplied = *New<Supplied>(name, summary.rows(), summary.has_null_key(), was_read);
  for (const pb::SupplySummary::Column& column : summary.columns()) {
    supplied.columns.push_back(ColumnOf(column));
  }
  return supplied;
}

}  // namespace

const Supplied& Supply(const Snapshot& snapshot, Query* rows, ParamListInfo parameters) {
  auto* query = As<Query>(WithValues(AsNode(Copy(rows)), parameters));
  AcquireRewriteLocks(query, /*forExecute=*/true, /*forUpdatePushedDown=*/false);
  if (StatementUser() != GetUserId()) CheckAs(StatementUser(), AsNode(query));
  PlannedStmt* plan = pg_plan_query(Copy(query), kSource, 0, nullptr);
  ExecCheckPermissions(plan->rtable, plan->permInfos, /*ereport_on_violation=*/true);
  CheckRights(*plan, StatementUser());  // If the gateway has the rows, the plan is never run.

  auto& request = NewMessage<pb::BackendRequest>(NewArena());
  pb::SupplyRequest::Key& key = *request.mutable_supply()->mutable_find();
  FindKey(snapshot, *query, *plan, key);
  if (!key.text().empty()) {
    const pb::SupplyReply& kept = Own<Claim>(snapshot.version())->Ask(request);
    if (!kept.name().empty()) return FromSummary(kept.name(), kept.summary(), /*was_read=*/false);
  }
  const Uploaded uploaded = Upload({.version = snapshot.version(),
                                    .plan = plan,
                                    .source = kSource,
                                    .may_run_twice = !contain_volatile_functions(AsNode(query)),
                                    .key = key});
  return FromSummary(uploaded.name, uploaded.summary, /*was_read=*/true);
}

}  // namespace shellcube::postgres
