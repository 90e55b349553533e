// The commands that say who may connect, and what each may read.
#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/strip.h>
#include <libpq-fe.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <format>
#include <iostream>
#include <print>
#include <set>

#include "cli/access_commands.h"
#include "cli/connection.h"
#include "cluster/rights/users.h"
#include "load/topics.h"
#include "net/certificates.h"
#include "proto/sessions.pb.h"
#include "schema/schema.h"

namespace shellcube::cli {
namespace {

using cluster::Cluster;
using cluster::Config;

struct UserOptions {
  std::string name;
  bool password_from_input = false;
  bool external = false;
  Holder holder;
  std::string table;
  std::vector<std::string> columns;
};

std::string VerifierOf(const std::string& password) {
  // libpq wants a connection, but doesn't use it. These parameters make one that never connects.
  const std::unique_ptr<PGconn, decltype(&PQfinish)> unconnected(PQconnectStart("="), PQfinish);
  const std::unique_ptr<char, decltype(&PQfreemem)> verifier(
      PQencryptPasswordConn(unconnected.get(), password.c_str(), "", "scram-sha-256"), PQfreemem);
  SC_CHECK(verifier != nullptr);
  return verifier.get();
}

// Empty for a user whom the site authenticates.
Result<std::string> ChoosePassword(const UserOptions& options) {
  if (options.external) return "";
  if (!options.password_from_input) return net::RandomHex(12);
  std::string line;
  std::getline(std::cin, line);
  std::string password(absl::StripSuffix(line, "\r"));
  if (!password.empty()) return password;
  return Fail(code::kInvalid, "standard input has no password", "Give it as the first line.");
}

Status SetPassword(const Config& config, const UserOptions& options, bool adding) {
  if (adding) SC_TRY(CheckNewName({}, options.name));
  const std::string password = SC_TRY(ChoosePassword(options));
  const AccessEdit edit = [&](pb::Access& access, const pb::State&) -> Status {
    if (adding) {
      SC_TRY(CheckNewName(access, options.name));
      pb::User& user = *access.add_users();
      user.set_name(options.name);
      user.set_token(net::RandomHex(8));
    }
    SC_TRY(FindUser(access, options.name))
        ->set_verifier(password.empty() ? "" : VerifierOf(password));
    return {};
  };
  const std::string subject = cluster::UserSubject(options.name);
  SC_TRY(ChangeAccess(config, subject, edit, {TopicOf(subject, "login")}, adding));
  if (!options.external && !options.password_from_input) std::println("{}", password);
  return {};
}

void ReportLeftovers(net::Network& network, const cluster::Member& gateway, const pb::User& user) {
  pb::LeftoversRequest request;
  request.set_token(user.token());
  const auto reply = AskGateway<pb::Leftovers>(network, gateway, request);
  if (!reply) return spdlog::warn("{} keeps whatever {} made", gateway.name, user.name());
  const pb::Leftovers& left = reply->message;
  if (left.objects().empty()) return;
  std::println(
      "{0} keeps what {1} made: {2}\nTo drop it all, with other people's views on it, run "
      "there: DROP OWNED BY {3} CASCADE; DROP ROLE {3}",
      gateway.name, user.name(), absl::StrJoin(left.objects(), ", "), left.owner());
}

Status Remove(const Config& config, const UserOptions& options) {
  pb::User removed;
  const AccessEdit edit = [&](pb::Access& access, const pb::State&) -> Status {
    removed = *SC_TRY(FindUser(access, options.name));
    google::protobuf::erase_if(*access.mutable_users(),
                               [&](const pb::User& each) { return each.name() == options.name; });
    for (pb::Group& group : *access.mutable_groups())
      google::protobuf::erase(*group.mutable_members(), options.name);
    return {};
  };
  const std::string subject = cluster::UserSubject(options.name);
  SC_TRY(
      ChangeAccess(config, subject, edit,
                   {TopicOf(subject, "login"), load::NameTopic(subject, cluster::Order::kAdds)}));
  return WithCluster(config, [&](Cluster& cluster) {
    return OnEachGateway(config, [&](const cluster::Member& gateway) {
      ReportLeftovers(cluster.network(), gateway, removed);
      return Status();
    });
  });
}

Status Suspend(const Config& config, const std::string& name, bool suspended) {
  const AccessEdit edit = [&](pb::Access& access, const pb::State&) -> Status {
    SC_TRY(FindUser(access, name))->set_suspended(suspended);
    return {};
  };
  const std::string subject = cluster::UserSubject(name);
  return ChangeAccess(config, subject, edit, {TopicOf(subject, "suspension")});
}

// A dimension's name stands for all its levels, unless a column has that name.
Result<std::set<std::uint32_t>> ColumnIds(const pb::TableSchema& table,
                                          const std::vector<std::string>& names) {
  std::set<std::uint32_t> ids;
  for (const std::string& given : names) {
    const std::string name = absl::AsciiStrToLower(absl::StripAsciiWhitespace(given));
    if (const auto column = schema::FindColumn(table, name)) {
      ids.insert(column->column->id());
      continue;
    }
    const auto dimension = std::ranges::find(table.dimensions(), name, &pb::DimensionSchema::name);
    if (dimension == table.dimensions().end()) {
      std::vector<std::string> known;
      for (const schema::ColumnRef& column : schema::Columns(table)) known.push_back(column.name());
      return Fail(code::kNotFound,
                  std::format("table {} has no column or dimension '{}'", table.name(), given),
                  schema::Suggest(name, known, "Check its schema."));
    }
    for (const pb::ColumnSchema& level : dimension->levels()) ids.insert(level.id());
  }
  return ids;
}

// No `named` columns means the whole table, with any columns that it gains later.
void EditGrant(pb::Grant& grant, const pb::TableSchema& table, const std::set<std::uint32_t>& named,
               bool granting) {
  std::set<std::uint32_t> columns;
  for (const schema::ColumnRef& column : schema::Columns(table)) {
    const std::uint32_t id = column.column->id();
    const bool held = grant.all_columns() || std::ranges::contains(grant.columns(), id);
    if (named.empty() || named.contains(id) ? granting : held) columns.insert(id);
  }
  grant.set_all_columns(granting && (named.empty() || grant.all_columns()));
  if (grant.all_columns()) columns.clear();
  grant.mutable_columns()->Assign(columns.begin(), columns.end());
}

Status ChangeGrant(const Config& config, const UserOptions& options, bool granting) {
  const AccessEdit edit = [&](pb::Access& access, const pb::State& state) {
    return options.holder.Edit(access, [&](auto& holder) -> Status {
      const pb::Table& table = *SC_TRY(FindLiveTable(state, options.table));
      const auto found = std::ranges::find(*holder.mutable_grants(), table.id(), &pb::Grant::table);
      pb::Grant& grant = found != holder.mutable_grants()->end() ? *found : *holder.add_grants();
      grant.set_table(table.id());
      EditGrant(grant, table.schema(), SC_TRY(ColumnIds(table.schema(), options.columns)),
                granting);
      for (const pb::Group& group : access.groups()) {
        if (granting || !std::ranges::contains(group.members(), options.holder.user)) continue;
        const auto kept = std::ranges::find(group.grants(), table.id(), &pb::Grant::table);
        if (kept != group.grants().end() && (kept->all_columns() || !kept->columns().empty())) {
          spdlog::warn("{} keeps the grant of group {} on {}", holder.name(), group.name(),
                       table.schema().name());
        }
      }
      return {};
    });
  };
  std::set<std::string> ids;
  if (!options.columns.empty()) {
    SC_TRY(WithCluster(config, [&](Cluster& cluster) -> Status {
      const cluster::SnapshotPtr latest = SC_TRY(cluster.Published());
      const pb::Table& table = *SC_TRY(FindLiveTable(latest->state, options.table));
      for (const std::uint32_t id : SC_TRY(ColumnIds(table.schema(), options.columns)))
        ids.insert(std::to_string(id));
      return {};
    }));
  }
  const std::string table = absl::AsciiStrToLower(options.table);
  auto topics = TopicsOf(options.holder.subject(), "grant/" + table, ids, granting);
  topics.push_back(load::NameTopic(table, cluster::Order::kAny));
  return ChangeAccess(config, options.holder.subject(), edit, std::move(topics));
}

Status Confirm(const Config& config) {
  const auto confirm = [](pb::Access& access, const pb::State&) {
    access.clear_unconfirmed();
    return Status();
  };
  return ChangeAccess(config, /*subject=*/"", confirm, {load::RecoveryTopic(cluster::Order::kAny)});
}

void List(const pb::Access& access, const pb::State& state) {
  for (const pb::User& user : access.users()) {
    std::string groups;
    for (const pb::Group& group : access.groups()) {
      if (std::ranges::contains(group.members(), user.name()))
        groups +=
            std::format("; as one of {}: {}", group.name(), DescribeGrants(group.grants(), state));
    }
    std::println("{}{}{}: {}{}{}", user.name(), user.verifier().empty() ? " (external)" : "",
                 user.suspended() ? " (suspended)" : "", DescribeGrants(user.grants(), state),
                 groups, DescribeQuota(user.quota_bytes()));
  }
}

ClusterAction DeclarePassword(CLI::App& app, bool adding) {
  auto options = std::make_shared<UserOptions>();
  app.add_option("name", options->name, "The user's name")->required();
  CLI::Option* input =
      app.add_flag("--password-stdin", options->password_from_input,
                   "Reads the password from standard input, instead of printing a new one");
  app.add_flag("--external", options->external, "No password: the site's LDAP or Kerberos decides")
      ->excludes(input);
  return [=](const Config& config) { return SetPassword(config, *options, adding); };
}

ClusterAction DeclareSuspension(CLI::App& app, bool suspended) {
  auto name = std::make_shared<std::string>();
  app.add_option("name", *name, "The user's name")->required();
  return [=](const Config& config) { return Suspend(config, *name, suspended); };
}

ClusterAction DeclareQuota(CLI::App& app, std::string Holder::* kind) {
  auto holder = std::make_shared<Holder>();
  auto bytes = std::make_shared<std::uint64_t>();
  app.add_option("name", (*holder).*kind, "Whose it is")->required();
  app.add_option("size", *bytes, "Such as 20GiB")
      ->required()
      ->check(CLI::PositiveNumber)
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true));
  const AccessEdit edit = [=](pb::Access& access, const pb::State&) {
    return holder->Edit(access, [&](auto& one) {
      one.set_quota_bytes(*bytes);
      return Status();
    });
  };
  return [=](const Config& config) {
    return ChangeAccess(config, holder->subject(), edit, {TopicOf(holder->subject(), "quota")});
  };
}

ClusterAction DeclareGrant(CLI::App& app, bool granting) {
  auto options = std::make_shared<UserOptions>();
  options->holder.Declare(app);
  app.add_option("--table", options->table, "The table's name")->required();
  app.add_option("--columns", options->columns,
                 "Only these columns or dimensions, separated by commas")
      ->delimiter(',');
  return [=](const Config& config) { return ChangeGrant(config, *options, granting); };
}

const Command kAdd("user add", "Adds an analyst, who can read nothing yet",
                   [](CLI::App& app) { return DeclarePassword(app, true); });
const Command kPassword("user password", "Replaces an analyst's password",
                        [](CLI::App& app) { return DeclarePassword(app, false); });
const Command kSuspend("user suspend",
                       "Ends an analyst's sessions and bars new ones, but keeps the rest",
                       [](CLI::App& app) { return DeclareSuspension(app, true); });
const Command kResume("user resume", "Lets a suspended analyst log in again",
                      [](CLI::App& app) { return DeclareSuspension(app, false); });
const Command kQuota("user quota", "Sets how much an analyst's schemas may hold",
                     [](CLI::App& app) { return DeclareQuota(app, &Holder::user); });
const Command kGroupQuota("group quota", "Sets how much a group's schemas may hold",
                          [](CLI::App& app) { return DeclareQuota(app, &Holder::group); });
const Command kGrant("grant", "Lets an analyst or a group read a table, or some of its columns",
                     [](CLI::App& app) { return DeclareGrant(app, true); });
const Command kRevoke("revoke", "Takes back a table, or some of its columns",
                      [](CLI::App& app) { return DeclareGrant(app, false); });

const Command kRemove("user remove",
                      "Shuts an analyst out, and lists the tables and views left behind",
                      [](CLI::App& app) -> ClusterAction {
                        auto options = std::make_shared<UserOptions>();
                        app.add_option("name", options->name, "The user's name")->required();
                        return [options](const Config& config) { return Remove(config, *options); };
                      });

const Command kConfirm(
    "user confirm", "Lets analysts read again after 'recover', with the rights as they are listed",
    [](CLI::App& /*app*/) -> ClusterAction { return Confirm; });

const Command kList(
    "user list", "Lists the analysts, and what each can read",
    [](CLI::App& /*app*/) { return Listing(List); }, Audit::kNo);

}  // namespace
}  // namespace shellcube::cli
