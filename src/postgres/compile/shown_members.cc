#include "postgres/compile/shown_members.h"

#include "postgres/session/coordinator.h"
#include "postgres/session/statement.h"

namespace shellcube::postgres {

const std::vector<std::int64_t>* ShownMembers(const Snapshot& snapshot, const FactTable& table,
                                              const schema::ColumnRef& level) {
  const Policies& policies = StatementPolicies();
  if (!policies.Restrict(table.description().schema())) return nullptr;
  auto& known = table.shown_members()[policies.bytes()];
  if (const auto found = known.find(level.id()); found != known.end()) return &found->second;

  auto& cuboid = NewMessage<pb::Cuboid>(NewArena());
  pb::Expr& key = *cuboid.add_keys();
  key.set_op(pb::Expr::COLUMN);
  key.set_value(level.column->id());
  cuboid.add_sets()->add_keys(0);
  const Outcome outcome = snapshot.Run(table, cuboid, /*plan_only=*/false);
  RaiseAnyFailure(*outcome.reply);
  const query::AnswerTable& found = outcome.answer->tables.front();
  std::vector<std::int64_t> members;
  for (std::size_t row = 0; row < found.rows; ++row) {
    if (const Value member = found.keys.front()[row]) members.push_back(*member);
  }
  std::ranges::sort(members);
  return &(known[level.id()] = std::move(members));
}

}  // namespace shellcube::postgres
