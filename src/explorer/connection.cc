#include "explorer/connection.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>

#include <algorithm>
#include <cstdlib>
#include <format>
#include <map>
#include <nlohmann/json.hpp>

namespace shellcube::explorer {
namespace {

// A browser that is given more stops responding.
constexpr std::size_t kMaxAnswerBytes = 64 << 20;
constexpr std::size_t kMaxNotices = 8;
constexpr int kRowsAtOnce = 1000;
// An abandoned statement runs for up to this long.
constexpr int kPollMs = 20;
// A paused gateway's kernel keeps the connection alive, so a statement that waits checks on it.
constexpr int kPollsBetweenChecks = 5000 / kPollMs;
// Then the connection is closed instead.
constexpr int kCancelWaitMs = 2000;
// A gateway that takes longer to begin a transaction is paused, or cut off from the nodes.
constexpr auto kPatience = std::chrono::seconds(5);
// A directory's passwords change with no change of the cluster's rights.
constexpr auto kPasswordTrust = std::chrono::minutes(1);

constexpr const char* kTryAgain =
    "Try again in a moment. If it goes on, tell the cluster's operator.";

// The page writes and reads SQL's text in these forms, whatever the analyst's own defaults are.
// The search path keeps other users' functions from standing in for the built-in ones.
constexpr const char* kSetUp = R"(SELECT pg_catalog.set_config('search_path', 'pg_catalog', false),
  pg_catalog.set_config('standard_conforming_strings', 'on', false),
  pg_catalog.set_config('datestyle', 'ISO', false),
  pg_catalog.set_config('extra_float_digits', '1', false),
  pg_catalog.set_config('client_min_messages', 'notice', false))";

std::string Setting(std::string_view name, std::string_view value) {
  return std::format("{}='{}' ", name, absl::StrReplaceAll(value, {{"\\", "\\\\"}, {"'", "\\'"}}));
}

std::string Trimmed(const char* text) { return std::string(absl::StripAsciiWhitespace(text)); }

std::unexpected<Error> Lost(const PGconn* connection) {
  return Fail(code::kUnavailable, Trimmed(PQerrorMessage(connection)), kTryAgain);
}

std::unexpected<Error> FailureOf(const PGconn* connection, const PGresult* result) {
  const auto field = [&](int name) {
    return std::string(absl::NullSafeStringView(PQresultErrorField(result, name)));
  };
  if (field(PG_DIAG_SQLSTATE).empty()) return Lost(connection);
  return Fail(field(PG_DIAG_SQLSTATE), field(PG_DIAG_MESSAGE_PRIMARY), field(PG_DIAG_MESSAGE_HINT));
}

void KeepNotice(void* kept, const PGresult* notice) {
  auto& notices = *static_cast<std::vector<std::string>*>(kept);
  const std::string text = PQresultErrorField(notice, PG_DIAG_MESSAGE_PRIMARY);
  if (notices.size() < kMaxNotices && !std::ranges::contains(notices, text))
    notices.push_back(text);
}

// The serial number of the rights that the gateway has taken up.
constexpr const char* kRights =
    "SELECT split_part(coalesce(srvversion, '0'), ' ', 1) "
    "FROM pg_catalog.pg_foreign_server WHERE srvname = 'shellcube'";
// It rises with whatever can change an answer.
constexpr const char* kMoment = "SELECT $1::numeric + $2::numeric + shellcube.epoch()";

std::unexpected<Error> TooLarge() {
  return Fail(code::kLimit, std::format("the answer is over {} MiB", kMaxAnswerBytes >> 20),
              "Narrow the view, or take its SQL to `shellcube export`.");
}

// libpq gathers rows of any size before it hands them over, and doesn't say how much it holds.
std::uint64_t BytesReceived(const PGconn* connection) {
  tcp_info counts{};
  socklen_t size = sizeof counts;
  getsockopt(PQsocket(connection), IPPROTO_TCP, TCP_INFO, &counts, &size);
  return counts.tcpi_bytes_received;
}

void AppendElement(std::string& array, std::string_view element) {
  if (array.back() != '[') array += ',';
  array += element;
}

Status AppendRows(std::string& array, const PGresult* rows) {
  nlohmann::json values = nlohmann::json::array();
  for (int row = 0; row < PQntuples(rows); ++row) {
    values.clear();
    for (int column = 0; column < PQnfields(rows); ++column) {
      nlohmann::json& value = values.emplace_back();
      if (PQgetisnull(rows, row, column) == 0) value = PQgetvalue(rows, row, column);
    }
    AppendElement(array, values.dump());
    if (array.size() > kMaxAnswerBytes) return TooLarge();
  }
  return {};
}

std::map<std::string, std::string> SettingsIn(const std::string& text) {
  const std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> parsed(
      PQconninfoParse(text.c_str(), nullptr), PQconninfoFree);
  std::map<std::string, std::string> given;
  for (const auto* option = parsed.get(); parsed && option->keyword != nullptr; ++option) {
    if (option->val != nullptr) given[option->keyword] = option->val;
  }
  return given;
}

}  // namespace

Result<std::vector<std::string>> GatewaysOf(const std::string& url) {
  std::map<std::string, std::string> given = SettingsIn(url);
  const std::vector<std::string> hosts = absl::StrSplit(given["host"], ',', absl::SkipEmpty());
  std::vector<std::string> ports = absl::StrSplit(given["port"], ',');
  if (ports.size() == 1) ports.assign(hosts.size(), given["port"]);
  if (hosts.empty() || ports.size() != hosts.size()) {
    return Fail(code::kInvalid, "the URL doesn't name a gateway",
                "Write it as postgresql://HOST:PORT,HOST:PORT/shellcube.");
  }
  for (const char* name : {"host", "port", "user", "password"}) given.erase(name);
  if (const char* authority = getenv("PGSSLROOTCERT")) given.try_emplace("sslrootcert", authority);
  given.try_emplace("sslmode", given.contains("sslrootcert") ? "verify-full" : "require");
  const bool has_authority = given["sslmode"].starts_with("verify-");
  // LDAP needs the password itself, which SCRAM never sends.
  given["require_auth"] = has_authority ? "scram-sha-256,password" : "scram-sha-256";
  if (!has_authority && given["sslmode"] != "disable") given["channel_binding"] = "require";
  std::string common;
  for (const auto& [name, value] : given) common += Setting(name, value);
  std::vector<std::string> gateways;
  for (std::size_t i = 0; i < hosts.size(); ++i) {
    gateways.push_back(Setting("host", hosts[i]) + Setting("port", ports[i]) + common);
  }
  return gateways;
}

bool IsGatewayLost(const Error& error) {
  return error.sqlstate.starts_with("08") || error.sqlstate.starts_with("57P");
}

Result<Connection> Connection::Open(const std::string& gateway, const Credentials& credentials) {
  // For an empty one, libpq would look in this process's environment and files.
  for (const std::string& text : {credentials.user, credentials.password}) {
    if (text.empty() || text.contains('\0'))
      return Fail(kNotSignedIn, "a user's name and password are needed");
  }
  // Later settings win. The keep-alives notice a vanished machine in about ten seconds.
  return Open(
      "dbname=shellcube connect_timeout=5 keepalives_idle=5 keepalives_interval=1 "
      "tcp_user_timeout=10000 application_name='shellcube explore' " +
      gateway + " gssencmode=disable sslcertmode=disable client_encoding=UTF8 " +
      Setting("user", credentials.user) + Setting("password", credentials.password));
}

Result<Connection> Connection::Open(std::string settings) {
  Connection opened(std::move(settings));
  PGconn* connection = opened.connection_.get();
  if (PQstatus(connection) != CONNECTION_OK) {
    // libpq doesn't give the SQLSTATE of a refused connection.
    const std::string why = Trimmed(PQerrorMessage(connection));
    if (why.contains("authentication method requirement") || why.contains("certificate")) {
      return Fail(code::kUnavailable, "the explorer can't verify the gateway: " + why,
                  "Its operator must give it a --url whose sslrootcert names the authority of the "
                  "gateways' certificate.");
    }
    if (why.contains("gateway takes no connections") || why.contains("connection slots") ||
        why.contains("too many connections") || PQconnectionUsedPassword(connection) == 0)
      return Lost(connection);
    return Fail(kNotSignedIn, "the gateway refused the sign-in", why);
  }
  PQsetNoticeReceiver(connection, KeepNotice, opened.notices_.get());
  SC_TRY(opened.Promptly(kSetUp));
  return opened;
}

Status Connection::ConfirmPassword(const std::string& rights) {
  // These rights may be later than its login, so they don't count as confirmed.
  if (std::exchange(is_new_, false)) return {};
  const auto now = std::chrono::steady_clock::now();
  if (rights == confirmed_rights_ && now - confirmed_ < kPasswordTrust) return {};
  SC_TRY(Open(settings_));
  confirmed_rights_ = rights;
  confirmed_ = now;
  return {};
}

// A quick refusal, as from one that is full or draining, shows that it lives.
Status Connection::CheckGateway() const {
  const auto began = std::chrono::steady_clock::now();
  const Result<std::string> epoch = Open(settings_).and_then(
      [](Connection&& second) { return second.Promptly("SELECT shellcube.epoch()"); });
  if (epoch || std::chrono::steady_clock::now() - began < kPatience / 2) return {};
  return Fail(code::kUnavailable, "the gateway has stopped answering", kTryAgain);
}

Result<std::string> Connection::UseZone(const std::string& zone) {
  return zone.empty() ? Promptly("SELECT current_setting('timezone')")
                      : Promptly("SELECT set_config('timezone', $1, false)", {zone.c_str()});
}

bool Connection::is_usable() const {
  return PQtransactionStatus(connection_.get()) == PQTRANS_IDLE;
}

Result<std::string> Connection::Run(const Batch& batch, const IsAbandoned& is_abandoned) {
  notices_->clear();
  Result<std::string> answer = Transact(batch, is_abandoned);
  const PGTransactionStatusType state = PQtransactionStatus(connection_.get());
  if (state == PQTRANS_INTRANS || state == PQTRANS_INERROR) {
    std::ignore = Promptly("ROLLBACK");  // A failure leaves it unusable.
  }
  return answer;
}

Result<std::string> Connection::Promptly(const std::string& sql,
                                         const std::vector<const char*>& parameters) {
  const auto deadline = std::chrono::steady_clock::now() + kPatience;
  const auto is_late = [&] { return std::chrono::steady_clock::now() > deadline; };
  std::string value;
  const Status done = Execute(
      sql, parameters, is_late,
      [&](const PGresult* rows) {
        value = PQgetvalue(rows, 0, 0);
        return Status();
      },
      /*may_be_long=*/false);
  if (!done && is_late()) return Fail(code::kUnavailable, "the gateway doesn't answer", kTryAgain);
  return done.transform([&] { return value; });
}

Result<std::string> Connection::Transact(const Batch& batch, const IsAbandoned& is_abandoned) {
  // A withdrawal changes a release, but not its epoch.
  const std::string latest =
      batch.release.empty() ? "0" : SC_TRY(Promptly("SELECT shellcube.epoch()"));
  SC_TRY(Promptly(batch.writes ? "BEGIN" : "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"));
  SC_TRY(Promptly("SELECT set_config('shellcube.release', $1, true)", {batch.release.c_str()}));
  const std::string epoch = SC_TRY(Promptly("SELECT shellcube.epoch()"));
  const std::string rights = SC_TRY(Promptly(kRights));
  SC_TRY(ConfirmPassword(rights));
  const std::string moment = SC_TRY(Promptly(kMoment, {latest.c_str(), rights.c_str()}));
  std::string answer = std::format(R"({{"epoch":"{}","moment":"{}","results":[)", epoch, moment);
  for (const std::string& statement : batch.statements) {
    if (is_abandoned()) return Fail(code::kCancelled, "the request was abandoned");
    if (statement.contains('\0')) return Fail(code::kInvalid, "the statement has a NUL character");
    AppendElement(answer, "[");
    SC_TRY(Execute(statement, {}, is_abandoned, std::bind_front(AppendRows, std::ref(answer))));
    answer += ']';
  }
  SC_TRY(Execute("COMMIT", {}, is_abandoned));
  answer += std::format(R"(],"notices":{}}})", nlohmann::json(*notices_).dump());
  return answer;
}

Status Connection::Execute(const std::string& sql, const std::vector<const char*>& parameters,
                           const IsAbandoned& is_abandoned, const OnRows& on_rows,
                           bool may_be_long) {
  PGconn* connection = connection_.get();
  if (PQsendQueryParams(connection, sql.c_str(), static_cast<int>(parameters.size()), nullptr,
                        parameters.data(), nullptr, nullptr, 0) == 0) {
    return Lost(connection);
  }
  PQsetChunkedRowsMode(connection, kRowsAtOnce);
  Status outcome;
  int polls_since_cancel = 0;
  int silent_polls = 0;
  while (true) {
    const std::uint64_t received = BytesReceived(connection);
    while (PQisBusy(connection) != 0) {
      pollfd socket{.fd = PQsocket(connection), .events = POLLIN};
      const bool is_silent = poll(&socket, 1, kPollMs) == 0;
      if (PQconsumeInput(connection) == 0) return Lost(connection);
      if (BytesReceived(connection) > received + kMaxAnswerBytes) return TooLarge();
      if (!is_silent) continue;
      if (!is_abandoned()) {
        if (may_be_long && ++silent_polls % kPollsBetweenChecks == 0) SC_TRY(CheckGateway());
        continue;
      }
      if (polls_since_cancel++ == 0) Cancel();
      if (polls_since_cancel * kPollMs > kCancelWaitMs)
        return Fail(code::kCancelled, "the gateway didn't answer a cancellation");
    }
    const std::unique_ptr<PGresult, decltype(&PQclear)> result(PQgetResult(connection), PQclear);
    if (!result) return outcome;
    switch (PQresultStatus(result.get())) {
      case PGRES_TUPLES_CHUNK:
        if (on_rows) SC_TRY(on_rows(result.get()));
        break;
      case PGRES_FATAL_ERROR:
        outcome = FailureOf(connection, result.get());
        break;
      case PGRES_COPY_IN:
      case PGRES_COPY_OUT:
        return Fail(code::kUnsupported, "the explorer doesn't run COPY");
      default:
        break;
    }
  }
}

void Connection::Cancel() const {
  const std::unique_ptr<PGcancelConn, decltype(&PQcancelFinish)> request(
      PQcancelCreate(connection_.get()), PQcancelFinish);
  PQcancelBlocking(request.get());
}

}  // namespace shellcube::explorer
