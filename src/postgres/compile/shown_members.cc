#include "postgres/compile/shown_members.h"

#include "postgres/session/coordinator.h"
#include "postgres/session/statement.h"

namespace shellcube::postgres {
namespace {

constexpr std::size_t kManyMembers = 1 << 21;  // Fewer are within all of a query's limits.

// Null if they are too many to list, unless `is_required`.
const std::vector<std::int64_t>* UsedMembers(const Snapshot& snapshot, const FactTable& table,
                                             const schema::ColumnRef& level, bool is_required) {
  auto& known = table.shown_members()[StatementPolicies().bytes()];
  if (const auto found = known.find(level.id()); found != known.end()) return &found->second;

  auto& cuboid = NewMessage<pb::Cuboid>(NewArena());
  pb::Expr& key = *cuboid.add_keys();
  key.set_op(pb::Expr::COLUMN);
  key.set_value(level.column->id());
  cuboid.add_sets()->add_keys(0);
  const Outcome outcome = snapshot.Run(table, cuboid, /*plan_only=*/false);
  const std::string_view state = outcome.reply->failure().sqlstate();
  if (!is_required && (state == code::kLimit || state == code::kOutOfMemory)) return nullptr;
  RaiseAnyFailure(*outcome.reply);
  const query::AnswerTable& found = outcome.answer->tables.front();
  std::vector<std::int64_t> members;
  for (std::size_t row = 0; row < found.rows; ++row) {
    if (const Value member = found.keys.front()[row]) members.push_back(*member);
  }
  std::ranges::sort(members);
  return &(known[level.id()] = std::move(members));
}

}  // namespace

const std::vector<std::int64_t>* ShownMembers(const Snapshot& snapshot, const FactTable& table,
                                              const schema::ColumnRef& level) {
  if (!StatementPolicies().Restrict(table.description().schema())) return nullptr;
  return UsedMembers(snapshot, table, level, /*is_required=*/true);
}

bool MayHaveManyRemoved(const FactTable& table, const schema::ColumnRef& level) {
  return table.description().has_erased_rows() && level.role == schema::Role::kLevel &&
         table.Members(level).values().size() > kManyMembers;
}

const std::vector<std::int64_t>* NeededMembers(const Snapshot& snapshot, const FactTable& table,
                                               const schema::ColumnRef& level) {
  const auto* shown = ShownMembers(snapshot, table, level);
  if (shown != nullptr || !MayHaveManyRemoved(table, level)) return shown;
  const auto* used = UsedMembers(snapshot, table, level, /*is_required=*/false);
  // A table of some members has their numbers too.
  return used != nullptr && used->size() < table.Members(level).values().size() / 2 ? used
                                                                                    : nullptr;
}

const std::vector<std::int64_t>* MembersForUsersCode(const Snapshot& snapshot,
                                                     const FactTable& table,
                                                     const schema::ColumnRef& level) {
  return table.description().has_erased_rows()
             ? UsedMembers(snapshot, table, level, /*is_required=*/true)
             : ShownMembers(snapshot, table, level);
}

}  // namespace shellcube::postgres
