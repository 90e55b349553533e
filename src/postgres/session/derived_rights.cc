#include "postgres/session/derived_rights.h"

#include "cluster/rights/policies.h"
#include "postgres/nodes.h"
#include "postgres/session/derived_names.h"
#include "postgres/session/earlier_tables.h"
#include "postgres/session/holders.h"
#include "postgres/session/rights.h"
#include "postgres/session/shared_tables.h"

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

constexpr const char* kUnderLimit = "you are under a limit on small counts";

const char* WhyPoliciesHide(const pb::DerivedSource& source) {
  for (const pb::Policy& policy : LatestPolicies()->list()) {
    if (cluster::HidesRowsOf(policy, source.schema()) &&
        !cluster::HasOneLike(source.policies(), policy))
      return psprintf("it was not made under your policy \"%s\"", policy.name().c_str());
  }
  return nullptr;
}

const char* WhyGrantsHide(const pb::DerivedSource& source, Oid user) {
  if (superuser_arg(user)) return nullptr;
  const Oid relation = RelationOf(source);
  if (!OidIsValid(relation)) return "it was made from a table that has been dropped";
  if (MayRead(source, relation, user)) return nullptr;
  return psprintf("it was made from columns of \"%s\" that you may not read",
                  source.schema().name().c_str());
}

bool HasToken(Oid role, const std::string& token) {
  const std::optional<Holder> holder = HolderFor(role);
  return holder && token == holder->token;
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
  if (LatestPolicies()->min_participants() != 0) return kUnderLimit;
  for (const pb::DerivedSource& source : table.sources()) {
    if (const char* why = WhyPoliciesHide(source)) return why;
    if (const char* why = WhyGrantsHide(source, user)) return why;
  }
  return nullptr;
}

// As with facts, a view lends its owner's grants, and policies are the session's.
const char* WhyHidden(const Sources& sources, Oid user, bool is_ordinary) {
  for (const auto& one : sources) {
    const auto is_author = [&](Oid role) {
      return is_ordinary && HasToken(role, one.first.second);
    };
    const bool has_policies = !LatestPolicies()->empty() && !is_author(GetOuterUserId());
    const bool needs_grants = !superuser_arg(user) && !is_author(user);
    if (!has_policies && !needs_grants) continue;
    if (has_policies && LatestPolicies()->min_participants() > one.second.min_participants)
      return kUnderLimit;
    if (!Snapshot::Latest().tables) Snapshot::Look();
    const auto& source = *Own<pb::DerivedSource>(ForSession(one));
    if (const char* why = has_policies ? WhyPoliciesHide(source) : nullptr) return why;
    if (const char* why = needs_grants ? WhyGrantsHide(source, user) : nullptr) return why;
  }
  return nullptr;
}

void CheckSources(Oid relation, Oid user) {
  const char* why = nullptr;
  if (IsDerived(relation)) {
    const pb::Derived* table = Latest(relation);
    if (table == nullptr) RaiseDropped();
    why = WhyHidden(*table, user);
  } else if (const Sources* sources = SourcesOf(relation)) {
    if (MyProcPort != nullptr && !IsGatewaysOwn())
      why = WhyHidden(*sources, user, /*is_ordinary=*/true);
    // A group's rules and refreshes run as the group, which may have fewer grants than its member.
    if (why != nullptr && HolderFor(user).value_or(Holder()).is_group &&
        has_privs_of_role(GetOuterUserId(), user))
      why = WhyHidden(*sources, GetOuterUserId(), /*is_ordinary=*/true);
  }
  if (why == nullptr) return;
  Raise(ERRCODE_INSUFFICIENT_PRIVILEGE,
        psprintf("permission denied for table %s, since %s", get_rel_name(relation), why),
        "Make your own from the facts that you may read, or ask its author to hand it over with "
        "shellcube.share.");
}

const Sources* SourcesOfDerived(Oid relation) {
  const pb::Derived* table = IsDerived(relation) ? Latest(relation) : nullptr;
  if (table == nullptr || table->sources().empty()) return nullptr;
  auto* all = Own<Sources>();
  for (const pb::DerivedSource& source : table->sources()) AddSource(source, 0, *all);
  return all;
}

void DescribeSource(Oid facts, const Bitmapset* columns, const Policies& policies,
                    pb::DerivedSource& source) {
  const FactTable* table = FindTable(*Snapshot::Latest().tables, facts);
  if (table == nullptr) RaiseDropped();
  const pb::PinnedTable& described = table->description();
  source.set_table(described.id());
  source.mutable_schema()->set_name(table->name());
  if (described.schema().has_entity())
    source.mutable_schema()->mutable_entity()->set_name(table->entity());
  for (const pb::Policy& policy : policies.list()) {
    if (cluster::HidesRowsOf(policy, described.schema())) *source.add_policies() = policy;
  }
  const auto is_read = [&](int column) {
    return bms_is_member(column - FirstLowInvalidHeapAttributeNumber, columns);
  };
  for (AttrNumber column = 1; get_attname(facts, column, true) != nullptr; ++column) {
    if (!is_read(column) && !is_read(InvalidAttrNumber)) continue;
    if (const std::string_view key = KeyOf(facts, column); !key.empty()) source.add_columns(key);
  }
}

}  // namespace shellcube::postgres
