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

#include "cli/await_gateways.h"
#include "cli/command.h"
#include "cli/connection.h"
#include "cluster/catalog/users.h"
#include "net/certificates.h"
#include "proto/sessions.pb.h"
#include "schema/schema.h"

namespace shellcube::cli {
namespace {

using cluster::Cluster;
using cluster::Config;
using Edit = std::function<Status(std::optional<pb::User>&, const pb::State&)>;

struct UserOptions {
  std::string name;
  bool password_from_input = false;
  bool external = false;
  std::string table;
  std::vector<std::string> columns;
};

Status CheckName(const std::string& name) {
  const auto allowed = [](char c) {
    return absl::ascii_isalnum(c) || std::string_view("_-.@").contains(c);
  };
  if (name.empty() || name.size() > schema::kMaxNameBytes || !std::ranges::all_of(name, allowed)) {
    return Fail(code::kInvalid, std::format("'{}' is not a user's name", name),
                "Use up to 63 ASCII letters, digits and the signs _ - . @");
  }
  if (name == cluster::kAdministrator || name == "public" || name == "none" ||
      name == "information_schema" || name.starts_with("pg_")) {
    return Fail(code::kInvalid, std::format("the name '{}' is reserved", name), "Choose another.");
  }
  return {};
}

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

Status Apply(const Config& config, const std::string& name, Rights rights, const Edit& edit,
             bool adding = false) {
  SC_TRY(CheckName(name));
  return WithCluster(config, [&](Cluster& cluster) -> Status {
    const cluster::SnapshotPtr snapshot = SC_TRY(cluster.Published());
    const std::string subject = cluster::UserSubject(name);
    if (adding) SC_TRY(CheckNamesAreFree(config, cluster, {subject}));
    SC_TRY(cluster::EditUser(
        cluster.catalog(), snapshot->state, name,
        [&](std::optional<pb::User>& user) { return edit(user, snapshot->state); }));
    return AwaitUsers(config, cluster, {subject}, rights);
  });
}

std::unexpected<Error> NoSuchUser(const std::string& name) {
  return Fail(code::kNotFound, std::format("there is no user '{}'", name),
              "'shellcube user list' shows the users, and 'shellcube user add' makes one.");
}

Status SetPassword(const Config& config, const UserOptions& options, bool adding) {
  const std::string password = SC_TRY(ChoosePassword(options));
  const Edit edit = [&](std::optional<pb::User>& user, const pb::State&) -> Status {
    if (!adding && !user) return NoSuchUser(options.name);
    if (adding && user) {
      return Fail(code::kDuplicate, std::format("there is already a user '{}'", options.name),
                  "'shellcube user password' gives a new password.");
    }
    if (adding) {
      user.emplace().set_name(options.name);
      user->set_token(net::RandomHex(8));
    }
    user->set_verifier(password.empty() ? "" : VerifierOf(password));
    return {};
  };
  SC_TRY(Apply(config, options.name, adding ? Rights::kGiven : Rights::kTaken, edit, adding));
  if (!options.external && !options.password_from_input) std::println("{}", password);
  return {};
}

void ReportLeftovers(net::Network& network, const cluster::Member& gateway, const pb::User& user) {
  pb::LeftoversRequest request;
  request.set_token(user.token());
  const auto reply = AskGateway<pb::Leftovers>(network, gateway, request);
  if (!reply) return spdlog::warn("{} keeps whatever {} made there", gateway.name, user.name());
  const pb::Leftovers& left = reply->message;
  if (left.objects().empty()) return;
  std::println(
      "{0} keeps what {1} made there: {2}\nTo drop it all, with other people's views on it, run "
      "there: DROP OWNED BY {3} CASCADE; DROP ROLE {3}",
      gateway.name, user.name(), absl::StrJoin(left.objects(), ", "), left.owner());
}

Status Remove(const Config& config, const UserOptions& options) {
  pb::User removed;
  SC_TRY(Apply(config, options.name, Rights::kTaken,
               [&](std::optional<pb::User>& user, const pb::State& state) -> Status {
                 // A removal that the nodes' copy lacks may have failed half way, so it can be
                 // repeated.
                 const auto& copied = state.access().users();
                 const auto copy = std::ranges::find(copied, options.name, &pb::User::name);
                 if (!user && copy == copied.end()) return NoSuchUser(options.name);
                 removed = user ? *user : *copy;
                 user.reset();
                 return {};
               }));
  return WithCluster(config, [&](Cluster& cluster) {
    return OnEachGateway(config, [&](const cluster::Member& gateway) {
      ReportLeftovers(cluster.network(), gateway, removed);
      return Status();
    });
  });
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
  return Apply(
      config, options.name, granting ? Rights::kGiven : Rights::kTaken,
      [&](std::optional<pb::User>& user, const pb::State& state) -> Status {
        if (!user) return NoSuchUser(options.name);
        const pb::Table* table = cluster::FindTable(state, absl::AsciiStrToLower(options.table));
        if (table == nullptr) {
          return Fail(code::kNotFound, std::format("there is no table '{}'", options.table),
                      "Declare it first with 'shellcube create'.");
        }
        const auto found =
            std::ranges::find(*user->mutable_grants(), table->id(), &pb::Grant::table);
        pb::Grant& grant = found != user->mutable_grants()->end() ? *found : *user->add_grants();
        grant.set_table(table->id());
        EditGrant(grant, table->schema(), SC_TRY(ColumnIds(table->schema(), options.columns)),
                  granting);
        return {};
      });
}

std::string DescribeGrants(const pb::User& user, const pb::State& state) {
  std::vector<std::string> tables;
  for (const pb::Table& table : state.tables()) {
    const auto grant = std::ranges::find(user.grants(), table.id(), &pb::Grant::table);
    if (grant == user.grants().end()) continue;
    const std::vector<std::string> columns = cluster::GrantedColumns(*grant, table.schema());
    if (grant->all_columns()) {
      tables.push_back(table.schema().name());
    } else if (!columns.empty()) {
      tables.push_back(std::format("{} ({})", table.schema().name(), absl::StrJoin(columns, ", ")));
    }
  }
  return tables.empty() ? "nothing" : absl::StrJoin(tables, ", ");
}

Status List(Cluster& cluster) {
  const cluster::SnapshotPtr snapshot = SC_TRY(cluster.Published());
  const pb::Access access = SC_TRY(cluster::ReadUsers(cluster.catalog(), snapshot->state));
  for (const pb::User& user : access.users()) {
    std::println("{}{}: {}", user.name(), user.verifier().empty() ? " (external)" : "",
                 DescribeGrants(user, snapshot->state));
  }
  return {};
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

ClusterAction DeclareGrant(CLI::App& app, bool granting) {
  auto options = std::make_shared<UserOptions>();
  app.add_option("--user", options->name, "The user's name")->required();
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
const Command kGrant("grant", "Lets an analyst read a table, or some of its columns",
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

const Command kList(
    "user list", "Lists the analysts, and what each can read",
    [](CLI::App& /*app*/) -> ClusterAction {
      return [](const Config& config) { return WithCluster(config, List); };
    },
    Audit::kNo);

}  // namespace
}  // namespace shellcube::cli
