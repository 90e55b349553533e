#include "postgres/plan/table_sizes.h"

#include "postgres/compile/operand.h"
#include "postgres/plan/tables.h"
#include "postgres/session/derived_rights.h"
#include "postgres/session/policies.h"
#include "postgres/session/rights.h"
#include "postgres/session/snapshot.h"

extern "C" {
#include <catalog/pg_statistic.h>
}

namespace shellcube::postgres {
namespace {

// Of a table whose size is hidden: large beside an analyst's own.
constexpr double kHiddenFacts = 1e6;
// No dictionary counts them. With none, IS NULL would seem to leave a single row.
constexpr float kShareOfNulls = 0.05F;
constexpr std::ptrdiff_t kMostListed = 50;

struct Planning {
  MemoryContext parent = CurrentMemoryContext;
  MemoryContext memory = nullptr;
  Snapshot* snapshot = nullptr;  // Not the statement's: planning mustn't start an epoch.
  bool offers_sizes = false;
  bool has_chosen = false;
};
Planning* planning = nullptr;
get_relation_stats_hook_type next_statistics = nullptr;

// Null if the cluster has none such.
const FactTable* Newest(Oid table) {
  if (planning->memory == nullptr) {
    planning->memory =
        AllocSetContextCreate(planning->parent, "shellcube sizes", ALLOCSET_SMALL_SIZES);
    planning->snapshot = InContext(planning->memory, [] { return Own<Snapshot>(); });
  }
  planning->snapshot->PinVersion();
  return FindTable(planning->snapshot->tables(), table);
}

std::pair<const FactTable*, const schema::ColumnRef*> NewestColumn(Oid table,
                                                                   AttrNumber attribute) {
  const FactTable* facts = Newest(table);
  return {facts, facts != nullptr ? facts->Find(table, attribute) : nullptr};
}

// Without an attribute, any will do. A grant may have come with a policy, so it is tested first.
bool MayKnow(const FactTable& facts, Oid table, std::optional<AttrNumber> attribute) {
  const Oid user = GetUserId();
  const pb::TableSchema& schema = facts.description().schema();
  return (pg_class_aclcheck(table, user, ACL_SELECT) == ACLCHECK_OK ||
          (attribute
               ? pg_attribute_aclcheck(table, *attribute, user, ACL_SELECT)
               : pg_attribute_aclcheck_all(table, user, ACL_SELECT, ACLMASK_ANY)) == ACLCHECK_OK) &&
         !PresentPolicies().Restrict(schema) && !RunsForNarrowerUser(schema) &&
         (!facts.description().has_derived() ||
          WhyHidden(facts.description().derived(), user) == nullptr);
}

double Magnitude(double number) { return std::pow(10, std::round(std::log10(number))); }

double RowsOf(const FactTable& facts) {
  return std::max(static_cast<double>(facts.description().rows()), 1.0);
}

// Few tables have an estimate of their entities, so each fact is taken to have its own, as in a
// look-up table.
double ValuesOf(const FactTable& facts, const schema::ColumnRef& column) {
  const auto& sampled = facts.description().layout().values();
  const auto id = static_cast<int>(column.column->id());
  double values = RowsOf(facts);
  if (column.role == schema::Role::kLevel) {
    values = static_cast<double>(facts.Members(column).values().size());
  } else if (column.role != schema::Role::kEntity && id < sampled.size() && sampled[id] != 0) {
    values = sampled[id];
  }
  return std::clamp(values, 1.0, RowsOf(facts));
}

// All of a level's members if they are few, or else evenly spaced integers or dates. Otherwise
// null.
ArrayType* SampleOf(const FactTable& facts, const schema::ColumnRef& column, Oid type) {
  const bool is_text = column.column->type() == pb::TYPE_TEXT;
  if (column.role != schema::Role::kLevel ||
      (is_text ? type != TEXTOID : type != DATEOID && ComparisonFamily(type) != INT8OID))
    return nullptr;
  const auto members = facts.Members(column).values();
  const std::ptrdiff_t listed = std::min<std::ptrdiff_t>(std::ssize(members), kMostListed);
  if (listed < 2 || (is_text && listed < std::ssize(members))) return nullptr;
  Operand stored{.type = type, .form = type == DATEOID ? Form::kDate : Form::kInteger};
  if (is_text) stored = {.type = type, .form = Form::kLabel, .labels = &facts.Members(column)};
  ArrayBuildState* array = initArrayResult(type, CurrentMemoryContext, false);
  for (std::ptrdiff_t i = 0; i < listed; ++i) {
    const std::int64_t member = members[i * (std::ssize(members) - 1) / (listed - 1)];
    accumArrayResult(array, Decode(stored, member), false, type, CurrentMemoryContext);
  }
  return DatumGetArrayTypeP(makeArrayResult(array, CurrentMemoryContext));
}

// As if each member had as many facts. A sample of them all is given as the common values, and any
// other as a histogram.
void SetStatistics(VariableStatData& column, double values, ArrayType* sample) {
  std::array<Datum, Natts_pg_statistic> fields{};
  std::array<bool, Natts_pg_statistic> nulls{};
  std::fill(nulls.begin() + Anum_pg_statistic_stanumbers1 - 1, nulls.end(), true);
  const auto set = [&](std::size_t attribute, Datum value) {
    fields[attribute - 1] = value;
    nulls[attribute - 1] = false;
  };
  set(Anum_pg_statistic_stanullfrac, Float4GetDatum(kShareOfNulls));
  set(Anum_pg_statistic_stadistinct, Float4GetDatum(static_cast<float>(values)));
  if (sample != nullptr) {
    const int listed = *ARR_DIMS(sample);
    const bool is_all = listed >= values;
    const TypeCacheEntry& type =
        *lookup_type_cache(ARR_ELEMTYPE(sample), TYPECACHE_EQ_OPR | TYPECACHE_LT_OPR);
    set(Anum_pg_statistic_stakind1,
        Int16GetDatum(is_all ? STATISTIC_KIND_MCV : STATISTIC_KIND_HISTOGRAM));
    set(Anum_pg_statistic_staop1, ObjectIdGetDatum(is_all ? type.eq_opr : type.lt_opr));
    set(Anum_pg_statistic_stacoll1, ObjectIdGetDatum(type.typcollation));
    set(Anum_pg_statistic_stavalues1, PointerGetDatum(sample));
    Vector<Datum> shares(static_cast<std::size_t>(listed),
                         Float4GetDatum((1 - kShareOfNulls) / static_cast<float>(listed)));
    if (is_all)
      set(Anum_pg_statistic_stanumbers1,
          PointerGetDatum(construct_array_builtin(shares.data(), listed, FLOAT4OID)));
  }
  Relation catalog = table_open(StatisticRelationId, AccessShareLock);
  column.statsTuple = heap_form_tuple(RelationGetDescr(catalog), fields.data(), nulls.data());
  table_close(catalog, AccessShareLock);
  column.freefunc = heap_freetuple;
  column.acl_ok = true;
}

bool FindStatistics(PlannerInfo* root, RangeTblEntry* entry, AttrNumber attribute,
                    VariableStatData* found) {
  const bool is_shown = root->query_level != kUnshownLevel;
  if (planning == nullptr || attribute <= 0 || (is_shown && !OffersSizes()) || !IsFactTable(*entry))
    return next_statistics != nullptr && next_statistics(root, entry, attribute, found);
  Entered([&] {
    const Oid table = entry->relid;
    const auto [facts, column] = NewestColumn(table, attribute);
    if (column == nullptr) return;
    if (MayKnow(*facts, table, attribute)) {
      SetStatistics(*found, ValuesOf(*facts, *column),
                    SampleOf(*facts, *column, get_atttype(table, attribute)));
    } else if (!is_shown) {
      SetDistinctValues(*found, ValuesIn(table, attribute));
    }
  });
  return true;
}

bool HasJoin(Node* node) {
  const auto* query = As<Query>(node);
  if (query != nullptr && query->jointree != nullptr) {
    const List* from = query->jointree->fromlist;
    if (list_length(from) > 1 || (from != NIL && IsA(Nth(from, 0), JoinExpr)) ||
        query->commandType == CMD_MERGE || checkExprHasSubLink(query->jointree->quals))
      return true;
  }
  return AnyChildWithQueries(node, HasJoin);
}

}  // namespace

void InstallTableSizes() {
  next_statistics = std::exchange(get_relation_stats_hook, FindStatistics);
}

PlannedStmt* WithTableSizes(absl::FunctionRef<PlannedStmt*()> plan) {
  Planning* const outer = std::exchange(planning, New<Planning>());
  PlannedStmt* volatile planned = nullptr;
  PG_TRY();
  {
    planned = Entered(plan);
  }
  PG_FINALLY();
  {
    if (MemoryContext memory = std::exchange(planning, outer)->memory) MemoryContextDelete(memory);
  }
  PG_END_TRY();
  return planned;
}

void OfferSizesForJoins(Query& query) { planning->offers_sizes = HasJoin(AsNode(&query)); }

bool OffersSizes() { return planning != nullptr && planning->offers_sizes; }

void OfferSizes() { planning->offers_sizes = true; }

double FactsIn(const PlannerInfo& root, Oid table) {
  const bool is_shown = root.query_level != kUnshownLevel;
  if (!is_shown) planning->has_chosen = true;
  const FactTable* facts = !is_shown || OffersSizes() ? Newest(table) : nullptr;
  if (facts == nullptr) return kHiddenFacts;
  if (MayKnow(*facts, table, std::nullopt)) return RowsOf(*facts);
  return is_shown ? kHiddenFacts : Magnitude(RowsOf(*facts));
}

bool HasChosenBySize() { return planning->has_chosen; }

double ValuesIn(Oid table, AttrNumber attribute) {
  const auto [facts, column] = NewestColumn(table, attribute);
  if (column == nullptr) return kHiddenFacts;
  const double values = ValuesOf(*facts, *column);
  return MayKnow(*facts, table, attribute) ? values : Magnitude(values);
}

int DimensionOf(Oid table, AttrNumber attribute) {
  const schema::ColumnRef* column = NewestColumn(table, attribute).second;
  return column != nullptr ? column->dimension : -1;
}

void SetDistinctValues(VariableStatData& column, double values) {
  SetStatistics(column, values, nullptr);
}

}  // namespace shellcube::postgres
