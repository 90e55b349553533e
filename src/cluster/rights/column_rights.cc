#include "cluster/rights/column_rights.h"

#include <algorithm>
#include <format>

#include "cluster/rights/users.h"
#include "cluster/snapshot.h"
#include "schema/column_changes.h"

namespace shellcube::cluster {
namespace {

struct Test {
  std::string policy;  // Such as "policy north of user ana".
  pb::Policy::Members* members;
};

std::vector<Test> TestsOf(pb::Access& access, std::string_view table) {
  std::vector<Test> tests;
  const auto add = [&](auto& holders, auto subject) {
    for (auto& holder : holders) {
      for (pb::Policy& policy : *holder.mutable_policies()) {
        const bool is_indirect = !policy.participants_in().empty();
        if ((is_indirect ? policy.participants_in() : policy.table()) != table) continue;
        for (pb::Policy::Members& members : *policy.mutable_where()) {
          tests.emplace_back(std::format("policy {} of {}", policy.name(), subject(holder.name())),
                             &members);
        }
      }
    }
  };
  add(*access.mutable_users(), UserSubject);
  add(*access.mutable_groups(), GroupSubject);
  return tests;
}

}  // namespace

std::optional<schema::ColumnRef> LevelOf(const pb::Policy::Members& members,
                                         const pb::TableSchema& table) {
  if (members.level_key().empty()) return schema::FindColumn(table, members.level());
  const auto level = schema::FindColumn(table, schema::IdInKey(members.level_key()));
  return level && schema::KeyOf(*level->column) == members.level_key() ? level : std::nullopt;
}

Status AlterRights(pb::State& state, const pb::TableSchema& before, const pb::TableSchema& after) {
  pb::Access& access = *state.mutable_access();
  if (!access.settled()) return Fail(code::kConflict, "the cluster is being recovered");
  for (const auto& [policy, members] : TestsOf(access, before.name())) {
    const auto old = LevelOf(*members, before);
    if (!old) continue;
    const auto level = schema::FindColumn(after, old->id());
    if (!level) {
      return Fail(code::kInvalid, std::format("{} tests column '{}'", policy, old->name()),
                  "Replace or remove that policy first.");
    }
    if (level->name() == members->level()) continue;
    members->set_level(level->name());
    members->set_level_key(schema::KeyOf(*level->column));
  }
  const std::uint32_t table = FindTable(state, before.name())->id();
  const auto revoke = [&](auto& holder) {
    for (pb::Grant& grant : *holder.mutable_grants()) {
      if (grant.table() != table) continue;
      google::protobuf::erase_if(*grant.mutable_columns(),
                                 std::bind_front(schema::IsDropped, std::cref(after)));
    }
    google::protobuf::erase_if(*holder.mutable_grants(), [&](const pb::Grant& grant) {
      return grant.table() == table && !grant.all_columns() && grant.columns().empty();
    });
  };
  std::ranges::for_each(*access.mutable_users(), revoke);
  std::ranges::for_each(*access.mutable_groups(), revoke);
  NoteEditOfAccess(state);
  return {};
}

void FollowColumnChanges(pb::Access& access, const pb::TableSchema& then,
                         const pb::TableSchema& now) {
  for (const auto& [policy, members] : TestsOf(access, then.name())) {
    const auto old = LevelOf(*members, then);
    if (!old) {
      // Nor may it test a column that has only been renamed so, or that has given the name up.
      const auto namesake = LevelOf(*members, now);
      if (namesake && members->level_key().empty() &&
          (schema::FirstName(*namesake->column) != members->level() ||
           schema::HasHad(then, *namesake->column))) {
        members->set_level_key("none");
      }
      continue;
    }
    const auto own = schema::FindByIdentity(now, schema::IdentityOf(*old->column));
    if (own && own->name() == members->level()) continue;
    // One that is yet to be added again is found by its name.
    if (!schema::HasHad(now, *old->column) && !schema::FindColumn(now, old->name())) continue;
    // The key of a missing level lets nothing be read, whichever column takes its name.
    members->set_level_key(schema::KeyOf(*old->column));
    if (own) members->set_level(own->name());
  }
}

void DetachPoliciesFrom(pb::State& state, const pb::TableSchema& table) {
  if (!state.access().settled()) return;
  bool is_edited = false;
  for (const auto& [policy, members] : TestsOf(*state.mutable_access(), table.name())) {
    const auto level = LevelOf(*members, table);
    if (!level) continue;
    is_edited |= !members->level_key().empty();
    members->clear_level_key();
    if (members->type() != pb::TYPE_UNSPECIFIED || members->values().empty() ||
        level->type() == pb::TYPE_TEXT) {
      continue;
    }
    members->set_type(level->type());
    is_edited = true;
  }
  if (is_edited) NoteEditOfAccess(state);
}

}  // namespace shellcube::cluster
