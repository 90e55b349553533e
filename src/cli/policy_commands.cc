// The commands that narrow what a user's or a group's grants allow.
#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <chrono>
#include <format>
#include <print>

#include "cli/access_commands.h"
#include "cluster/rights/policies.h"
#include "load/cells.h"
#include "load/erasure/erase.h"
#include "load/topics.h"
#include "schema/column_changes.h"
#include "schema/schema.h"

namespace shellcube::cli {
namespace {

struct Options {
  std::string name;
  Holder holder;
  std::string table;
  std::vector<std::string> where;
  std::string participants_in;
  std::uint32_t min_participants = 0;
};

std::vector<std::string> SplitAtCommas(std::string_view text) {
  std::vector<std::string> parts;
  for (const std::string_view part : absl::StrSplit(text, ',')) {
    if (parts.empty() || !parts.back().ends_with('\\')) {
      parts.emplace_back(part);
    } else {
      parts.back().back() = ',';
      parts.back() += part;
    }
  }
  return parts;
}

Status AddCondition(pb::Policy& policy, const pb::TableSchema& table,
                    const std::string& condition) {
  const std::size_t sign = condition.find('=');
  if (sign == std::string::npos) {
    return Fail(code::kInvalid, std::format("'{}' is not a condition", condition),
                "Write a level and its members, as in region=north,east.");
  }
  const std::string name =
      absl::AsciiStrToLower(absl::StripAsciiWhitespace(condition.substr(0, sign)));
  const auto level = schema::FindColumn(table, name);
  if (!level || level->role != schema::Role::kLevel) {
    std::vector<std::string> levels;
    for (const schema::ColumnRef& column : schema::Columns(table)) {
      if (column.role == schema::Role::kLevel) levels.push_back(column.name());
    }
    return Fail(code::kNotFound, std::format("table {} has no level '{}'", table.name(), name),
                schema::Suggest(name, levels, "A policy tests levels, and not measures or ids."));
  }
  if (std::ranges::contains(policy.where(), name, &pb::Policy::Members::level)) {
    return Fail(code::kInvalid, std::format("{} has two conditions", name),
                "List its members in one, separated by commas.");
  }
  pb::Policy::Members& members = *policy.add_where();
  members.set_level(name);
  // An open transaction may read a version in which the name is another column's.
  if (!table.changes().empty()) members.set_level_key(schema::KeyOf(*level->column));
  members.set_type(level->type());
  for (const std::string& member : SplitAtCommas(condition.substr(sign + 1))) {
    if (level->type() == pb::TYPE_TEXT && !member.empty()) {
      members.add_labels(member);
      continue;
    }
    const Value value =
        member.empty() ? Value() : load::ParseValue(member, *level->column, {}).value_or(Value());
    if (!value) {
      return Fail(code::kBadData,
                  std::format("{} is not a member of {} ({})", load::Excerpt(member), name,
                              schema::SqlTypeName(*level->column)),
                  "Write it as in a CSV file. No policy shows the facts whose level is NULL.");
    }
    members.add_values(*value);
  }
  return {};
}

Result<pb::Policy> MakePolicy(const Options& options, const pb::State& state) {
  pb::Policy policy;
  policy.set_name(options.name);
  policy.set_min_participants(options.min_participants);
  if (options.min_participants != 0) return policy;
  if (options.participants_in.empty() && (options.table.empty() || options.where.empty())) {
    return Fail(code::kInvalid, "the policy would hide nothing",
                "Give --table and --where, or --participants-in, or --min-participants.");
  }
  const pb::TableSchema& tested =
      SC_TRY(FindLiveTable(
                 state, options.participants_in.empty() ? options.table : options.participants_in))
          ->schema();
  for (const std::string& condition : options.where)
    SC_TRY(AddCondition(policy, tested, condition));
  const pb::TableSchema& hidden =
      options.table.empty() ? tested : SC_TRY(FindLiveTable(state, options.table))->schema();
  if (!options.table.empty()) policy.set_table(hidden.name());
  if (options.participants_in.empty()) return policy;

  if (!tested.has_entity() || !load::IsSameEntity(tested.entity(), hidden.entity())) {
    return Fail(code::kInvalid,
                std::format("table {} doesn't list the participants of {}", tested.name(),
                            options.table.empty() ? "any table" : hidden.name()),
                "Its entity must have the same name and type.");
  }
  policy.set_participants_in(tested.name());
  if (options.table.empty()) policy.set_entity(tested.entity().name());
  return policy;
}

void ForEachHolder(auto& users, auto& groups, const auto& visit) {
  for (auto& user : users) visit(user, cluster::UserSubject(user.name()));
  for (auto& group : groups) visit(group, cluster::GroupSubject(group.name()));
}

Status Add(const cluster::Config& config, const Options& options) {
  const auto add = [&](pb::Access& access, const pb::State& state) -> Status {
    if (options.name.empty() || !load::CheckLabel(options.name))
      return Fail(code::kInvalid, "the policy's name is empty, or is not text");
    const pb::Policy policy = SC_TRY(MakePolicy(options, state));
    return options.holder.Edit(access, [&](auto& holder) {
      pb::Policy* old = cluster::FindNamed(*holder.mutable_policies(), options.name);
      *(old != nullptr ? old : holder.add_policies()) = policy;
      return Status();
    });
  };
  return ChangeAccess(config, options.holder.subject(), add,
                      {TopicOf(options.holder.subject(), "policy/" + options.name)});
}

Status Remove(const cluster::Config& config, const Options& options) {
  const auto remove = [&](auto& holder) -> Status {
    const auto is_it = [&](const pb::Policy& policy) { return policy.name() == options.name; };
    if (google::protobuf::erase_if(*holder.mutable_policies(), is_it) != 0) return {};
    return Fail(code::kNotFound,
                std::format("{} has no policy '{}'", options.holder.subject(), options.name),
                "'shellcube policy list' shows the policies.");
  };
  const auto edit = [&](pb::Access& access, const pb::State&) {
    return options.holder.Edit(access, remove);
  };
  return ChangeAccess(config, options.holder.subject(), edit,
                      {TopicOf(options.holder.subject(), "policy/" + options.name)});
}

std::string Spelt(std::int64_t value, pb::Type type) {
  if (type == pb::TYPE_BOOLEAN) return value != 0 ? "true" : "false";
  if (type != pb::TYPE_DATE) return std::to_string(value);
  return std::format("{:%F}", std::chrono::sys_days(std::chrono::days(value)));
}

std::string Describe(const pb::Policy& policy, const pb::State& state) {
  if (policy.min_participants() != 0)
    return std::format("aggregates of at least {} participants", policy.min_participants());
  std::string text = policy.table().empty() ? "every table of " + policy.entity() : policy.table();
  if (!policy.participants_in().empty())
    text += ", for the participants in " + policy.participants_in();
  const pb::Table* tested = cluster::FindTable(
      state, policy.participants_in().empty() ? policy.table() : policy.participants_in());
  for (const char* link = " where "; const pb::Policy::Members& members : policy.where()) {
    const auto level =
        tested != nullptr ? schema::FindColumn(tested->schema(), members.level()) : std::nullopt;
    std::vector<std::string> spelt(members.labels().begin(), members.labels().end());
    const pb::Type type =
        members.type() == pb::TYPE_UNSPECIFIED && level ? level->type() : members.type();
    for (const std::int64_t value : members.values()) spelt.push_back(Spelt(value, type));
    text += std::exchange(link, " and ") + members.level() + "=" + absl::StrJoin(spelt, ",");
  }
  return text;
}

void List(const pb::Access& access, const pb::State& state) {
  ForEachHolder(access.users(), access.groups(),
                [&](const auto& holder, const std::string& subject) {
                  for (const pb::Policy& policy : holder.policies())
                    std::println("{} ({}): {}", policy.name(), subject, Describe(policy, state));
                });
}

std::shared_ptr<Options> DeclareName(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("name", options->name, "The policy's name")->required();
  options->holder.Declare(app);
  return options;
}

const Command kAdd(
    "policy add", "Hides rows or small counts from a user or group, or replaces such a policy",
    [](CLI::App& app) -> ClusterAction {
      const auto options = DeclareName(app);
      CLI::Option* table =
          app.add_option("--table", options->table, "The table whose rows it hides");
      CLI::Option* where = app.add_option("--where", options->where,
                                          "Shows only these members. Repeat it for further levels")
                               ->type_name("LEVEL=A,B")
                               ->allow_extra_args(false);
      CLI::Option* participants =
          app.add_option("--participants-in", options->participants_in,
                         "Shows only those whom --where selects in this table, in every table "
                         "about them unless --table names one")
              ->type_name("TABLE");
      app.add_option("--min-participants", options->min_participants,
                     "Shows only aggregates, and masks those of fewer participants")
          ->check(CLI::Range(2U, cluster::kMostMinParticipants))
          ->excludes(table, where, participants);
      return [options](const cluster::Config& config) { return Add(config, *options); };
    });

const Command kRemove("policy remove", "Lifts a user's or a group's policy",
                      [](CLI::App& app) -> ClusterAction {
                        return [options = DeclareName(app)](const cluster::Config& config) {
                          return Remove(config, *options);
                        };
                      });

const Command kList(
    "policy list", "Lists the policies", [](CLI::App& /*app*/) { return Listing(List); },
    Audit::kNo);

}  // namespace
}  // namespace shellcube::cli
