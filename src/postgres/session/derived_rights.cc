#include "postgres/session/derived_rights.h"

#include "cluster/rights/policies.h"
#include "postgres/nodes.h"
#include "postgres/session/derived_names.h"
#include "postgres/session/earlier_tables.h"
#include "postgres/session/rights.h"

namespace shellcube::postgres {
namespace {

// The mirror waits for no transaction, so it is late only if this one is in its way.
constexpr std::chrono::seconds kPatience{10};

const pb::Derived* Latest(Oid relation) {
  const FactTable* table = FindTable(*Snapshot::Latest().tables, relation);
  return table != nullptr ? &table->description().derived() : nullptr;
}

Oid RelationOf(const pb::DerivedSource& source) {
  for (const auto& table : *Snapshot::Latest().tables) {
    if (table->description().id() == source.table()) return postgres::RelationOf(*table);
  }
  return InvalidOid;
}

// Only a grant of the whole table covers a column that has since been dropped.
bool MayRead(const pb::DerivedSource& source, Oid relation, Oid user) {
  if (pg_class_aclcheck(relation, user, ACL_SELECT) == ACLCHECK_OK) return true;
  return pg_attribute_aclcheck_all(relation, user, ACL_SELECT, ACLMASK_ANY) == ACLCHECK_OK &&
         std::ranges::all_of(source.columns(), [&](const std::string& key) {
           const AttrNumber column = ColumnWithKey(relation, key);
           return column != InvalidAttrNumber &&
                  pg_attribute_aclcheck(relation, column, user, ACL_SELECT) == ACLCHECK_OK;
         });
}

}  // namespace

std::uint64_t ShownDefinition(Oid relation) {
  for (const auto* option : Each<DefElem>(GetForeignTable(relation)->options)) {
    if (strcmp(option->defname, "definition") == 0)
      return strtou64(strVal(option->arg), nullptr, 10);
  }
  return 0;
}

bool AwaitDefinition(Oid relation) {
  const char* name = get_rel_name(relation);
  const auto deadline = Snapshot::Clock::now() + kPatience;
  for (int looks = 0;; ++looks) {
    const pb::Derived* table = Latest(relation);
    if (table == nullptr && looks > 0) RaiseDropped();
    if (table != nullptr && table->definition().stamp() == ShownDefinition(relation)) {
      if (strcmp(name, get_rel_name(relation)) != 0) RaiseTableChanged(name);
      return looks > 1;
    }
    if (Snapshot::Clock::now() > deadline) RaiseTableChanged(name);
    if (looks > 0) PauseForGateway();
    Snapshot::Look();
  }
}

void ConfirmDefinition(Oid relation) {
  CatchUpWithRights(Snapshot::Clock::now());
  if (AwaitDefinition(relation)) RaiseTableChanged(get_rel_name(relation));
}

const char* WhyHidden(const pb::Derived& table, Oid user) {
  const Policies& policies = *LatestPolicies();
  if (policies.min_participants() != 0) return "you are under a limit on small counts";
  for (const pb::DerivedSource& source : table.sources()) {
    const char* name = source.schema().name().c_str();
    for (const pb::Policy& policy : policies.list()) {
      if (cluster::HidesRowsOf(policy, source.schema()) &&
          !cluster::HasOneLike(source.policies(), policy))
        return psprintf("it was not made under your policy \"%s\"", policy.name().c_str());
    }
    if (superuser_arg(user)) continue;
    const Oid relation = RelationOf(source);
    if (!OidIsValid(relation)) return "it was made from a table that has been dropped";
    if (!MayRead(source, relation, user))
      return psprintf("it was made from columns of \"%s\" that you may not read", name);
  }
  return nullptr;
}

void CheckSources(Oid relation, Oid user) {
  const pb::Derived* table = Latest(relation);
  if (table == nullptr) RaiseDropped();
  if (const char* why = WhyHidden(*table, user)) {
    Raise(ERRCODE_INSUFFICIENT_PRIVILEGE,
          psprintf("permission denied for table %s, since %s", get_rel_name(relation), why),
          "Make your own from the facts that you may read.");
  }
}

}  // namespace shellcube::postgres
