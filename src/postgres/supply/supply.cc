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

// A user's function may be replaced, or be less immutable than it says. Settings change how
// doubles are written. And a record's type may be known to this backend alone.
bool MayVary(Node* node) {
  if (const auto* entry = As<RangeTblEntry>(node)) {
    return entry->tablesample != nullptr || entry->rtekind == RTE_NAMEDTUPLESTORE;
  }
  if (const auto* query = As<Query>(node);
      query != nullptr && (query->hasRowSecurity || query->rowMarks != NIL)) {
    return true;
  }
  if (IsA(node, TargetEntry)) {
    const Oid type = exprType(AsNode(castNode(TargetEntry, node)->expr));
    if (type == RECORDOID || type == RECORDARRAYOID) return true;
  }
  const auto is_users = [](Oid function, void* /*context*/) {
    return function >= FirstNormalObjectId || func_volatile(function) != PROVOLATILE_IMMUTABLE;
  };
  return IsA(node, CoerceViaIO) || IsA(node, CoerceToDomain) ||
         check_functions_in_node(node, is_users, nullptr) ||
         AnyChild(node, MayVary, QTW_EXAMINE_RTES_BEFORE);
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
    if (entry->rtekind != RTE_RELATION || IsFactTable(*entry)) continue;
    const char* version = VersionOfTable(entry->relid);
    if (version == nullptr) return;
    appendStringInfo(text, " %s", version);
  }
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
  PlannedStmt* plan = pg_plan_query(Copy(query), kSource, 0, nullptr);
  ExecCheckPermissions(plan->rtable, plan->permInfos, /*ereport_on_violation=*/true);
  CheckRights(*plan, GetUserId());  // If the gateway has the rows, the plan is never run.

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
