#include "postgres/derived/lineage.h"

#include "cluster/rights/id_labels.h"
#include "postgres/plan/tables.h"
#include "postgres/saved/id_columns.h"
#include "postgres/session/derived_rights.h"
#include "postgres/session/rights.h"
#include "postgres/session/statement.h"

extern "C" {
#include <catalog/dependency.h>
#include <common/hashfn.h>
}

namespace shellcube::postgres {
namespace {

struct Origin {
  enum class Kind : std::uint8_t { kData, kId, kFromIds };

  Kind kind = Kind::kData;
  const char* entity = nullptr;  // Of an id.
  // The same for values that follow from the same id of the same row. 0 if it takes others.
  std::uint64_t row = 0;
  bool is_level = false;
};
using Kind = Origin::Kind;

constexpr Origin kFromSeveral{.kind = Kind::kFromIds};

// A query, and those around it.
struct Scope {
  const Query& query;
  IdTracer ids;
  const Scope* outer = nullptr;
  std::uint64_t path = 0;  // Two uses of one WITH query have different rows.

  [[nodiscard]] const Scope& Up(Index levels) const {
    return levels == 0 ? *this : outer->Up(levels - 1);
  }
};

std::uint64_t Step(std::uint64_t path, std::uint64_t to) {
  return murmurhash64(path ^ to) + path + 1;
}
std::uint64_t Step(std::uint64_t path, const void* to) {
  return Step(path, reinterpret_cast<std::uintptr_t>(to));
}

bool IsWhole(Oid type) { return type == INT4OID || type == INT8OID; }

// Of a value that is the one or the other.
Origin Either(const Origin& a, const Origin& b, std::uint64_t row) {
  if (a.kind == Kind::kData && b.kind == Kind::kData) return {.is_level = a.is_level && b.is_level};
  const bool are_ids =
      a.kind == Kind::kId && b.kind == Kind::kId && strcmp(a.entity, b.entity) == 0;
  return are_ids ? Origin{.kind = Kind::kId, .entity = a.entity, .row = row} : kFromSeveral;
}

class Tracer {
 public:
  Tracer(const Query& statement, const FactTables& tables)
      : ids_(TracerOf(statement)), tables_(tables) {}

  Origin Of(Node* node, const Scope& scope) const {
    check_stack_depth();
    if (const auto* var = As<Var>(node)) return OfColumn(*var, scope.Up(var->varlevelsup));
    if (const auto* cast = As<FuncExpr>(node);
        cast != nullptr && (cast->funcid == F_INT8_INT4 || cast->funcid == F_INT4_INT8))
      return Of(Nth(cast->args, 0), scope);
    if (IsA(node, List) || IsA(node, TargetEntry) || IsA(node, CaseWhen) ||
        IsA(node, RangeTblFunction) || IsA(node, TableFunc))
      return OfParts(node, scope);
    if (IsA(node, CoalesceExpr) && IsWhole(exprType(node))) {  // As a full join has.
      const List* choices = castNode(CoalesceExpr, node)->args;
      Origin all = Of(Nth(choices, 0), scope);
      for (Node* one : Each(choices)) all = Either(all, Of(one, scope), Step(scope.path, node));
      if (all.kind == Kind::kId) return all;
    }
    if (IsBoolean(node)) return {};
    if (const auto* link = As<SubLink>(node))
      return OfOtherRows(OfResult(*As<Query>(link->subselect), 1, &scope, scope.path));
    if (const auto* call = As<Aggref>(node)) return OfCall(call->aggfnoid, call->args, scope);
    if (const auto* call = As<WindowFunc>(node)) return OfCall(call->winfnoid, call->args, scope);
    return OfParts(node, scope);
  }

  Origin OfResult(const Query& query, AttrNumber number, const Scope* outer,
                  std::uint64_t path) const {
    const Scope scope{.query = query,
                      .ids = outer != nullptr ? IdTracer(query, outer->ids) : ids_,
                      .outer = outer,
                      .path = path};
    if (query.setOperations == nullptr)
      return Of(AsNode(get_tle_by_resno(query.targetList, number)->expr), scope);
    std::optional<Origin> all;
    for (const auto* branch : Each<RangeTblEntry>(query.rtable)) {
      if (branch->rtekind != RTE_SUBQUERY) continue;
      const Origin one = OfResult(*branch->subquery, number, &scope, path);
      all = Either(all.value_or(one), one, Step(Step(path, &query), number));
    }
    return all.value_or(kFromSeveral);
  }

 private:
  static bool IsBoolean(Node* node) {
    return IsA(node, BoolExpr) || IsA(node, NullTest) || IsA(node, BooleanTest) ||
           ((IsA(node, OpExpr) || IsA(node, DistinctExpr) || IsA(node, ScalarArrayOpExpr) ||
             IsA(node, SubLink) || IsA(node, Aggref)) &&
            exprType(node) == BOOLOID);
  }

  static Origin OfOtherRows(const Origin& origin) {
    return origin.kind == Kind::kData ? Origin() : kFromSeveral;
  }

  Origin OfCall(Oid function, List* arguments, const Scope& scope) const {
    if (function == F_COUNT_ANY || arguments == NIL) return {};
    return OfOtherRows(OfParts(AsNode(arguments), scope));
  }

  Origin OfParts(Node* node, const Scope& scope) const {
    Origin all;
    ForEachChild(node, [&](Node* child) {
      const Origin part = Of(child, scope);
      if (part.kind == Kind::kData) return;
      all = {.kind = Kind::kFromIds,
             .row = all.kind == Kind::kData || all.row == part.row ? part.row : 0};
    });
    return all;
  }

  Origin OfColumn(const Var& var, const Scope& scope) const {
    const RangeTblEntry& entry = *rt_fetch(var.varno, scope.query.rtable);
    if (var.varattno == InvalidAttrNumber) return kFromSeveral;
    if (var.varattno < 0) return {};
    const std::uint64_t path = Step(scope.path, &entry);
    Var own = var;
    own.varlevelsup = 0;
    const IdTrace trace = scope.ids.Of(AsNode(&own));
    // By its label, or since this query keeps only the rows in which it equals an id.
    if (trace.IsProvedId() && trace.origin.source == &entry && entry.rtekind != RTE_GROUP) {
      const auto facts = std::ranges::find(tables_, trace.table, &FactTable::name);
      if (facts == tables_.end() || !IsWhole(var.vartype)) return kFromSeveral;
      return {
          .kind = Kind::kId, .entity = (*facts)->entity().c_str(), .row = Step(path, var.varattno)};
    }
    switch (entry.rtekind) {
      case RTE_SUBQUERY:
        return OfResult(*entry.subquery, var.varattno, &scope, path);
      case RTE_JOIN:
        return Of(Nth(entry.joinaliasvars, var.varattno - 1), scope);
      case RTE_GROUP:
        return Of(Nth(entry.groupexprs, var.varattno - 1), scope);
      case RTE_CTE:
        for (const Scope& home = scope.Up(entry.ctelevelsup);
             const auto* with : Each<CommonTableExpr>(home.query.cteList)) {
          if (strcmp(with->ctename, entry.ctename) == 0)
            return OfResult(*As<Query>(with->ctequery), var.varattno, &home, path);
        }
        return kFromSeveral;
      default:
        // A lateral function or list may unpack them.
        for (void* inputs :
             std::array<void*, 3>{entry.functions, entry.values_lists, entry.tablefunc}) {
          if (inputs != nullptr && OfParts(AsNode(inputs), scope).kind != Kind::kData)
            return kFromSeveral;
        }
        return OfStored(entry, var, trace, Step(path, var.varattno));
    }
  }

  Origin OfStored(const RangeTblEntry& entry, const Var& var, const IdTrace& trace,
                  std::uint64_t row) const {
    const FactTable* table = IsFactTable(entry) ? FindTable(tables_, entry.relid) : nullptr;
    const schema::ColumnRef* column =
        table != nullptr ? table->Find(entry.relid, var.varattno) : nullptr;
    if (column != nullptr && column->role == schema::Role::kEntity && IsWhole(var.vartype))
      return {.kind = Kind::kId, .entity = table->entity().c_str(), .row = row};
    // A doubt or a name is too little to delete rows by, and too much to pass over.
    const char* name = strVal(Nth(entry.eref->colnames, var.varattno - 1));
    if (trace.kind != IdTrace::kNone || trace.is_doubted ||
        (entry.rtekind != RTE_RELATION && cluster::IsTellingName(name) &&
         std::ranges::contains(tables_, name, &FactTable::entity)))
      return kFromSeveral;
    return {.is_level = column != nullptr && column->role == schema::Role::kLevel};
  }

  IdTracer ids_;
  const FactTables& tables_;
};

// It may read facts that no plan names, or write to another table.
bool IsOpaque(Oid function, void* /*context*/) {
  if (function >= FirstNormalObjectId)
    return get_func_retset(function) ||
           !OidIsValid(getExtensionOfObject(ProcedureRelationId, function));
  const std::string_view name = FunctionName(function);
  return name.contains("_to_xml") || name == "ts_stat" || name == "ts_rewrite";
}

bool IsTraceable(Node* node) {
  const auto* query = As<Query>(node);
  if (query != nullptr && (query->hasRecursive || query->hasModifyingCTE || query->rowMarks != NIL))
    return false;
  return !IsA(node, CoerceToDomain) && !check_functions_in_node(node, IsOpaque, nullptr) &&
         !AnyChild(node, [](Node* child) { return !IsTraceable(child); }, QTW_IGNORE_JOINALIASES);
}

bool IsReadByOwnRight(const RTEPermissionInfo* needed, const FactTables& tables) {
  if ((needed->requiredPerms & ACL_SELECT) == 0) return true;
  if (!TableIdOf(needed->relid)) {
    const Sources* sources = SourcesOf(needed->relid);
    const auto is_there = [](const auto& source) { return ForSession(source).table() != 0; };
    return sources == nullptr ||
           (std::ranges::all_of(*sources, is_there) &&
            WhyHidden(*sources, GetUserId(), /*is_ordinary=*/false) == nullptr);
  }
  RTEPermissionInfo own = *needed;
  own.checkAsUser = InvalidOid;
  return FindTable(tables, own.relid) != nullptr && ExecCheckOneRelPerms(&own);
}

}  // namespace

List* PermissionsIn(Query& query) {
  List* all = NIL;
  const auto collect = [&](this auto self, Node* node) -> void {
    if (const auto* part = As<Query>(node)) all = list_concat(all, part->rteperminfos);
    ForEachChildWithQueries(node, self);
  };
  collect(AsNode(&query));
  return all;
}

std::optional<ResultLineage> TraceResults(Query& query, const FactTables& tables) {
  // Such a user's results are few, and masked.
  if (LatestPolicies()->min_participants() != 0 || InLocalUserIdChange() ||
      !IsTraceable(AsNode(&query)) ||
      !std::ranges::all_of(Each<RTEPermissionInfo>(PermissionsIn(query)),
                           [&](const auto* needed) { return IsReadByOwnRight(needed, tables); }))
    return std::nullopt;
  if (query.resultRelation != 0 &&
      IsToBeDoubted(rt_fetch(query.resultRelation, query.rtable)->relid))
    return std::nullopt;
  const Tracer tracer(query, tables);

  Vector<std::pair<AttrNumber, Origin>> results;
  for (const auto* result : Each<TargetEntry>(query.targetList)) {
    if (!result->resjunk)
      results.emplace_back(result->resno, tracer.OfResult(query, result->resno, nullptr, 0));
  }
  ResultLineage lineage;
  std::uint64_t row = 0;
  for (const auto& [number, origin] : results) {
    if (origin.is_level) lineage.levels = bms_add_member(lineage.levels, number);
    if (origin.kind != Kind::kId || lineage.entity != nullptr) continue;
    lineage.id = number;
    lineage.entity = pstrdup(origin.entity);
    row = origin.row;
  }
  const auto goes_with_id = [&](const Origin& origin) {
    return origin.kind == Kind::kData || (row != 0 && origin.row == row);
  };
  if (!std::ranges::all_of(results | std::views::values, goes_with_id)) return std::nullopt;
  return lineage;
}

void AddSources(const List* permissions,
                google::protobuf::RepeatedPtrField<pb::DerivedSource>& all) {
  for (const auto* read : Each<RTEPermissionInfo>(permissions)) {
    if ((read->requiredPerms & ACL_SELECT) == 0) continue;
    if (const Sources* sources = SourcesOf(read->relid)) {
      for (const auto& source : *sources) *all.Add() = ForSession(source);
    } else if (IsDerived(read->relid)) {
      const FactTable* table = FindTable(*Snapshot::Latest().tables, read->relid);
      if (table == nullptr) RaiseDropped();
      all.MergeFrom(table->description().derived().sources());
    } else if (TableIdOf(read->relid)) {
      DescribeSource(read->relid, read->selectedCols, StatementPolicies(), *all.Add());
    }
  }
}

}  // namespace shellcube::postgres
