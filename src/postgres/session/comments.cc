#include "postgres/session/comments.h"

#include "postgres/nodes.h"
#include "postgres/session/derived_rights.h"

extern "C" {
#include <catalog/index.h>
#include <catalog/pg_description.h>
#include <catalog/pg_seclabel.h>
#include <catalog/pg_statistic.h>
#include <catalog/pg_statistic_ext_data.h>
#include <commands/defrem.h>
#include <optimizer/plancat.h>
}

namespace shellcube::postgres {
namespace {

get_relation_info_hook_type next_info = nullptr;

// Null in a database that lacks the extension's present version.
Node* IsShown(Oid catalog, Index table) {
  const std::array<Oid, 3> types = {OIDOID, OIDOID, INT4OID};
  const Oid schema = get_namespace_oid("shellcube", /*missing_ok=*/true);
  const Oid function = GetSysCacheOid3(
      PROCNAMEARGSNSP, Anum_pg_proc_oid, CStringGetDatum("may_see_comment"),
      PointerGetDatum(buildoidvector(types.data(), types.size())), ObjectIdGetDatum(schema));
  if (!OidIsValid(function)) return nullptr;
  const auto column = [&](AttrNumber number, Oid type) {
    return AsNode(makeVar(static_cast<int>(table), number, type, -1, InvalidOid, 0));
  };
  const auto call = [&](Node* of_catalog, Node* object, Node* part) {
    return AsNode(makeFuncExpr(function, BOOLOID, ListOf(of_catalog, object, part), InvalidOid,
                               InvalidOid, COERCE_EXPLICIT_CALL));
  };
  if (catalog == DescriptionRelationId) {
    return call(column(Anum_pg_description_classoid, OIDOID),
                column(Anum_pg_description_objoid, OIDOID),
                column(Anum_pg_description_objsubid, INT4OID));
  }
  if (catalog == SecLabelRelationId) {
    Node* object = column(Anum_pg_seclabel_objoid, OIDOID);
    return call(ConstantLike(object, ObjectIdGetDatum(catalog)), object,
                column(Anum_pg_seclabel_objsubid, INT4OID));
  }
  static_assert(Anum_pg_statistic_starelid == Anum_pg_statistic_ext_data_stxoid);
  Node* sampled = column(Anum_pg_statistic_starelid, OIDOID);
  return call(ConstantLike(sampled, ObjectIdGetDatum(catalog)), sampled,
              ConstantLike(column(1, INT4OID), 0));
}

bool MaySeeSample(Oid table) {
  const char kind = get_rel_relkind(table);
  if (kind == RELKIND_INDEX) table = IndexGetRelation(table, /*missing_ok=*/true);
  const Sources* sources = SourcesOf(table);
  if (sources == nullptr) return table != DescriptionRelationId;
  return WhyHidden(*sources, GetUserId(), /*is_ordinary=*/true) == nullptr;
}

// A branch of a UNION ALL is met only after the query's conditions have been given their levels.
void PostponeConditions(PlannerInfo& root) {
  root.qual_security_level = 1;
  const auto postpone = [](const List* conditions) {
    for (auto* condition : Each<RestrictInfo>(conditions)) condition->security_level = 1;
  };
  for (const RelOptInfo* table : std::span(root.simple_rel_array, root.simple_rel_array_size)) {
    if (table != nullptr) postpone(list_concat_copy(table->baserestrictinfo, table->joininfo));
  }
  for (auto* equals : Each<EquivalenceClass>(root.eq_classes)) {
    equals->ec_min_security = equals->ec_max_security = 1;
    postpone(list_concat_copy(equals->ec_sources, equals->ec_derives_list));
  }
}

// As a row policy would, which a catalog can't have. Here it reaches inlined functions too.
void HideComments(PlannerInfo* root, Oid relation, bool is_parent, RelOptInfo* scanned) {
  if (next_info != nullptr) next_info(root, relation, is_parent, scanned);
  Node* is_shown = HoldsComments(relation) ? IsShown(relation, scanned->relid) : nullptr;
  if (is_shown == nullptr) return;
  planner_rt_fetch(scanned->relid, root)->securityQuals = ListOf(ListOf(is_shown));
  if (root->qual_security_level == 0) PostponeConditions(*root);
}

}  // namespace

void InstallCommentsHook() { next_info = std::exchange(get_relation_info_hook, HideComments); }

bool HoldsComments(Oid relation) {
  return relation == DescriptionRelationId || relation == StatisticRelationId ||
         relation == StatisticExtDataRelationId || relation == SecLabelRelationId;
}

bool MaySeeComment(Oid catalog, Oid object, std::int32_t column) {
  if (catalog == SecLabelRelationId)
    return column != 0 || superuser() || get_rel_relkind(object) == '\0';
  if (catalog == StatisticRelationId) return MaySeeSample(object);
  if (catalog == StatisticExtDataRelationId)
    return MaySeeSample(StatisticsGetRelation(object, /*missing_ok=*/true));
  if (catalog != RelationRelationId || get_rel_relkind(object) != RELKIND_FOREIGN_TABLE)
    return true;
  const Oid user = GetUserId();
  bool is_gone = false;
  if (pg_class_aclcheck_ext(object, user, ACL_SELECT, &is_gone) == ACLCHECK_OK) return true;
  // A table's own has the formulas of its named measures, which may quote any column's labels.
  return column != 0 && pg_attribute_aclcheck_ext(object, static_cast<AttrNumber>(column), user,
                                                  ACL_SELECT, &is_gone) == ACLCHECK_OK;
}

}  // namespace shellcube::postgres
