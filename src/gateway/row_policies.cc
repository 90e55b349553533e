#include "gateway/row_policies.h"

#include <format>
#include <set>

#include "base/work.h"
#include "cluster/placement/families.h"
#include "cluster/rights/column_rights.h"
#include "cluster/rights/policies.h"
#include "gateway/hidden_rows.h"
#include "query/cuboid/answer.h"
#include "query/cuboid/building.h"
#include "schema/schema.h"

namespace shellcube::gateway {
namespace {

using pb::Expr;

// It names no table and no column, since the analyst may have no right to know of them.
std::unexpected<Error> Unfit(const pb::Policy& policy) {
  return Fail(
      code::kDenied,
      std::format("policy \"{}\" needs a table or a level that is not there", policy.name()),
      "An operator can replace it. `shellcube policy list` shows what it needs.");
}

Expr ColumnAt(ColumnId id) {
  Expr column = query::Node(Expr::COLUMN, false);
  column.set_value(std::to_underlying(id));
  return column;
}

// Whether its members mean the same in a level of that type.
bool Suits(const pb::Policy::Members& members, pb::Type type) {
  const auto is_whole = [](pb::Type one) {
    return one == pb::TYPE_INTEGER || one == pb::TYPE_BIGINT;
  };
  if (members.type() == pb::TYPE_UNSPECIFIED)
    return (type == pb::TYPE_TEXT) != members.labels().empty();
  return members.type() == type || (is_whole(members.type()) && is_whole(type));
}

Status AddMembers(const pb::Policy& policy, const TableView& table, Expr& all) {
  for (const pb::Policy::Members& members : policy.where()) {
    const auto level = cluster::LevelOf(members, table.table->schema());
    if (!level || level->role != schema::Role::kLevel || !Suits(members, level->type())) {
      return Unfit(policy);
    }
    std::set<std::int64_t> values(members.values().begin(), members.values().end());
    const schema::ColumnDictionary& labels = table.dictionary->dictionary.column(level->id());
    for (const std::string& label : members.labels()) {
      if (const auto number = labels.Find(label)) values.insert(*number);
    }
    *all.add_args() = query::IsAmong(ColumnAt(level->id()), {values.begin(), values.end()});
  }
  return {};
}

// A backend reads a derived table only if that was made under the same policies. But a list of
// participants may have lost some since.
bool AppliesTo(const pb::Policy& policy, const pb::Table& table) {
  if (!table.has_derived()) return cluster::HidesRowsOf(policy, table.schema());
  return !policy.participants_in().empty() && table.schema().has_entity() &&
         std::ranges::any_of(table.derived().sources(), [&](const pb::DerivedSource& source) {
           return source.schema().entity().name() == table.derived().entity() &&
                  cluster::HidesRowsOf(policy, source.schema());
         });
}

// Those that `source` lists, as `table` numbers them.
WorkVector<std::int64_t> Entities(const query::AnswerTable& listed, const TableView& source,
                                  const TableView& table) {
  const bool is_text = table.table->schema().entity().type() == pb::TYPE_TEXT;
  const auto& theirs = source.dictionary->dictionary.column(kEntityColumn);
  const auto& ours = table.dictionary->dictionary.column(kEntityColumn);
  WorkVector<std::int64_t> entities;
  for (std::size_t row = 0; row < listed.rows; ++row) {
    Value entity = listed.keys.front()[row];
    if (entity && is_text) entity = ours.Find(theirs.Label(*entity));
    if (entity) entities.push_back(*entity);
  }
  return entities;
}

}  // namespace

Result<RowPolicies::Condition> RowPolicies::Participants(const pb::Policy& policy,
                                                         const TableView& table,
                                                         const View& present,
                                                         const pb::RunRequest& request, Ask ask) {
  const pb::Table* listing = cluster::FindTable(present.state(), policy.participants_in());
  const auto is_text = [](const pb::Table& of) {
    return of.schema().entity().type() == pb::TYPE_TEXT;
  };
  if (listing == nullptr || !listing->schema().has_entity() ||
      !table.table->schema().has_entity() || is_text(*listing) != is_text(*table.table) ||
      listing->schema().entity().name() != cluster::EntityOf(*table.table)) {
    return Unfit(policy);
  }
  const std::pair epoch(present.state().lineage(), present.state().epoch());
  std::string key = policy.SerializeAsString();
  if (is_text(*listing)) key += table.dictionary->path.string();
  {
    const std::scoped_lock lock(mutex_);
    if (epoch.first != kept_for_.first || epoch > kept_for_) {
      participants_.clear();
      kept_for_ = epoch;
    }
    if (epoch == kept_for_ && participants_.contains(key)) return participants_.at(key);
  }

  const TableView& source = *present.FindTable(listing->id());
  pb::RunRequest list;
  list.set_table(listing->id());
  list.set_use_result_cache(true);  // So that statements that come together share one scan.
  list.set_backend_pid(request.backend_pid());
  list.set_user(request.user());
  list.set_statement(request.statement());
  pb::Cuboid& cuboid = *list.mutable_cuboid();
  *cuboid.mutable_filter() = query::Node(Expr::AND, false);
  SC_TRY(AddMembers(policy, source, *cuboid.mutable_filter()));
  *cuboid.add_keys() = ColumnAt(kEntityColumn);
  cuboid.add_sets()->add_keys(0);
  const Bytes encoded = SC_TRY(ask(std::move(list)).transform_error([&](Error error) {
    error.cause = std::format("cannot list the participants of policy \"{}\"", policy.name());
    return error;
  }));
  const query::Answer answer = SC_TRY(query::DecodeAnswer(encoded.view));
  const auto condition = std::make_shared<const Expr>(
      query::IsAmong(ColumnAt(kEntityColumn), Entities(answer.tables.front(), source, table)));
  const std::scoped_lock lock(mutex_);
  if (epoch == kept_for_) participants_[key] = condition;
  return condition;
}

Status RowPolicies::Apply(const View& read, const View& present, pb::RunRequest& request, Ask ask) {
  if (request.policies().empty()) return {};
  const auto add_conditions = [&](std::uint32_t id, auto& reader) -> Status {
    const TableView* table = read.FindTable(id);
    if (table == nullptr) return Fail(code::kNotFound, "the table does not exist");
    Expr all = query::Node(Expr::AND, false);
    for (const pb::Policy& policy : request.policies()) {
      if (!AppliesTo(policy, *table->table)) continue;
      if (policy.participants_in().empty()) {
        SC_TRY(AddMembers(policy, *table, all));
      } else {
        const Condition is_listed = SC_TRY(Participants(policy, *table, present, request, ask));
        KeepOnlyEntities(*is_listed, reader);
      }
    }
    if (!all.args().empty()) KeepOnly(all.args_size() == 1 ? all.args(0) : all, reader);
    return {};
  };
  // A dictionary may turn out to be damaged.
  const auto confine = [&](std::uint32_t id, auto& reader) {
    return Attempt([&] { return add_conditions(id, reader); });
  };
  pb::Cuboid& cuboid = *request.mutable_cuboid();
  if (cuboid.grain() != pb::Cuboid::STEPS) SC_TRY(confine(request.table(), cuboid));
  for (pb::Step& step : *cuboid.mutable_steps()) {
    if (!step.has_scan() || !step.scan().supplied().empty()) continue;
    const std::uint32_t id = step.scan().table();
    SC_TRY(confine(id != 0 ? id : request.table(), *step.mutable_scan()));
  }
  request.clear_policies();
  return {};
}

}  // namespace shellcube::gateway
