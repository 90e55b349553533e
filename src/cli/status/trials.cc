#include "cli/status/trials.h"

#include <libpq-fe.h>

#include <array>
#include <format>
#include <memory>
#include <mutex>

#include "cli/await_gateways.h"
#include "cli/connection.h"
#include "cluster/commit/change.h"
#include "cluster/commit/records.h"
#include "cluster/waiting.h"
#include "cluster/witness/witness_client.h"

namespace shellcube::cli {
namespace {

using cluster::Config;
using cluster::Member;

// Outlasts an election in the catalog, and a gateway's taking up a change of rights.
constexpr std::chrono::seconds kPatience{10};

// A scan says which slice it lacks after 10 s. It must reach every one.
constexpr const char* kSettings =
    "-c statement_timeout=30s -c shellcube.result_cache=off -c shellcube.use_cubes=off "
    "-c shellcube.release= -c search_path=pg_catalog";

// What would stop an analyst, and doesn't stop the administrator. Our own place will come free.
constexpr std::string_view kBarriers = R"(
  SELECT why FROM pg_database d, pg_foreign_server,
    LATERAL (SELECT count(*), count(*) FILTER (WHERE datid = d.oid) FROM pg_stat_activity
             WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()) taken(total, here),
    LATERAL (VALUES
      (total >= current_setting('max_connections')::int
                - current_setting('reserved_connections')::int
                - current_setting('superuser_reserved_connections')::int
       OR datconnlimit BETWEEN 0 AND here, 'all its connections are taken'),
      (NOT EXISTS (SELECT FROM aclexplode(coalesce(datacl, acldefault('d', datdba)))
                   WHERE privilege_type = 'CONNECT' AND grantee <> datdba),
       'nobody has the right to connect to its database'),
      (split_part(coalesce(srvversion, '0'), ' ', 1)::numeric < {},
       'it has not taken up the last change of rights'),
      (srvversion LIKE '% unconfirmed', 'the rights await ''shellcube user confirm''')
    ) barriers(stands, why)
  WHERE datname = current_database() AND srvname = 'shellcube' AND stands)";

// The site's rules are tried by the gateway's PostgreSQL, which has its own account and routes.
// Passwords stay on the server. Rules that differ only in whom they admit are tried once.
constexpr const char* kDirectories = R"(
  SELECT format('the LDAP server %s fails: %s', coalesce(rule->>'ldapserver', 'named in DNS'), why)
  FROM (SELECT DISTINCT options FROM pg_hba_file_rules WHERE auth_method = 'ldap') rules,
    LATERAL (SELECT jsonb_object_agg(split_part(one, '=', 1), substr(one, strpos(one, '=') + 1))
             FROM unnest(options) one) parsed(rule),
    "shellcube private".try_directory(
      coalesce(rule->>'ldapscheme', 'ldap'), coalesce(rule->>'ldapserver', ''),
      coalesce(rule->>'ldapport', '0')::int, rule ? 'ldaptls', coalesce(rule->>'ldapbasedn', ''),
      coalesce(rule->>'ldapbinddn', ''), coalesce(rule->>'ldapbindpasswd', '')) why
  WHERE why IS NOT NULL LIMIT 1)";
constexpr const char* kHasDirectory = "SELECT 1 FROM pg_hba_file_rules WHERE auth_method = 'ldap'";
// A keytab begins with the byte 5 and its version. Kerberos finds other kinds of keytab by itself.
constexpr const char* kKeytab = R"(
  SELECT format('the keytab %s has no keys', path)
  FROM regexp_replace(current_setting('krb_server_keyfile'), '^(WR)?FILE:', '') path
  WHERE CASE WHEN path !~ '^$|^[A-Z]+:'
                  AND EXISTS (SELECT FROM pg_hba_file_rules WHERE auth_method = 'gss')
             THEN encode(pg_read_binary_file(path, 0, 3), 'hex') NOT LIKE '05____' END)";

std::unexpected<Error> FailFrom(const PGconn* connection, std::string_view sqlstate) {
  const std::string_view message = PQerrorMessage(connection);
  return Fail(sqlstate, std::string(message.substr(0, message.find('\n'))));
}

// Gives the first value, or "" if there is no row.
Result<std::string> Ask(PGconn* connection, const std::string& sql) {
  const std::unique_ptr<PGresult, decltype(&PQclear)> result(PQexec(connection, sql.c_str()),
                                                             PQclear);
  if (PQresultStatus(result.get()) == PGRES_TUPLES_OK) {
    return PQntuples(result.get()) == 0 ? "" : PQgetvalue(result.get(), 0, 0);
  }
  const char* sqlstate = PQresultErrorField(result.get(), PG_DIAG_SQLSTATE);
  return FailFrom(connection, sqlstate != nullptr ? sqlstate : code::kIo);
}

Status TrySiteRules(PGconn* connection) {
  std::string fault = SC_TRY(Ask(connection, kKeytab));
  if (fault.empty() && !SC_TRY(Ask(connection, kHasDirectory)).empty())
    fault = SC_TRY(Ask(connection, kDirectories));
  if (fault.empty()) return {};
  return Fail(code::kUnavailable, fault, "Mend it, or the rule in site/pg_hba.conf that needs it.");
}

Status TryReading(const Config& config, const Member& gateway, cluster::Cluster& cluster) {
  const std::string password = SC_TRY(config.AdministratorPassword());
  const std::string rest = std::format(
      "port={} user={} dbname={} sslmode=require gssencmode=disable connect_timeout=10 "
      "channel_binding=require application_name='shellcube status'",
      gateway.sql_port, cluster::kAdministrator, cluster::kDatabase);
  const std::array<const char*, 5> names = {"dbname", "host", "password", "options", nullptr};
  const std::array<const char*, 5> values = {rest.c_str(), gateway.host.c_str(), password.c_str(),
                                             kSettings, nullptr};
  const std::unique_ptr<PGconn, decltype(&PQfinish)> connection(
      PQconnectdbParams(names.data(), values.data(), /*expand_dbname=*/1), PQfinish);
  if (PQstatus(connection.get()) != CONNECTION_OK) return FailFrom(connection.get(), code::kIo);

  const cluster::SnapshotPtr latest = SC_TRY(cluster.Published());
  SC_TRY(cluster::Persist(kPatience, [&]() -> Status {
    const std::string barrier =
        SC_TRY(Ask(connection.get(), std::format(kBarriers, latest->state.access().serial())));
    if (barrier.empty()) return {};
    return Fail(code::kUnavailable, barrier);
  }));
  SC_TRY(TrySiteRules(connection.get()));
  SC_TRY(Ask(connection.get(), "SELECT shellcube.epoch()"));
  for (const pb::Table& table : cluster::LiveTables(latest->state)) {
    const std::string& name = table.schema().name();
    const std::unique_ptr<char, decltype(&PQfreemem)> quoted(
        PQescapeIdentifier(connection.get(), name.data(), name.size()), PQfreemem);
    if (!quoted) return FailFrom(connection.get(), code::kIo);
    const auto read =
        Ask(connection.get(), std::format("SELECT count(*) FROM public.{}", quoted.get()));
    // It is being created or dropped. One that can't be made is reported as out of step.
    if (!read && !read.error().Is("42P01")) return std::unexpected(read.error());
  }
  return {};
}

// The copy of the state is cleaned up as that of any commit that lost a race.
Status TryChanging(cluster::Cluster& cluster) {
  const auto change = SC_TRY(cluster::Change::Begin(
      cluster, {.purpose = "check", .patience = kPatience, .suits_standby = true}));
  const cluster::SnapshotPtr latest =
      SC_TRY(change->Commit([](pb::State&) { return cluster::Effect::kNone; }));
  pb::State next = latest->state;
  next.set_version(0);             // Or `recover` could take it for a commit's.
  next.set_lineage(change->id());  // A file that a node has already is not written.
  SC_TRY(
      cluster::StoreState(cluster.network(), change->id(), next, cluster.witnesses().Responsive()));
  return {};
}

}  // namespace

// etcd checks its quota, and needs its quorum, whether or not the guard holds.
Status TryWriting(cluster::Catalog& catalog) {
  constexpr const char* kNeverWritten = "cluster/trial";
  SC_TRY(catalog.Apply(
      {.guards = {{.key = kNeverWritten, .revision = 1}}, .puts = {{kNeverWritten, "trial"}}}));
  return {};
}

std::vector<Error> TryUsing(const Config& config) {
  std::mutex mutex;
  std::vector<Error> problems;
  const auto note = [&](const Status& tried, const std::string& what, std::string_view remedy) {
    if (tried) return;
    const std::scoped_lock lock(mutex);
    problems.push_back(
        {.cause = std::format("{}, since {}", what, tried.error().cause),
         .remedy = tried.error().remedy.empty() ? std::string(remedy) : tried.error().remedy});
  };
  const auto use = [&](cluster::Cluster& cluster) {
    note(TryChanging(cluster), "changes can't commit", "Read the controllers' logs.");
    return OnEachGateway(config, [&](const Member& gateway) -> Status {
      note(TryReading(config, gateway, cluster), "analysts can't query " + gateway.name,
           "See 'shellcube query list', and that gateway's log.");
      return {};
    });
  };
  note(WithCluster(config, use), "the cluster can't be tried", "");
  return problems;
}

}  // namespace shellcube::cli
