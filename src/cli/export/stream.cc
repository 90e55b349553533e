#include "cli/export/stream.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <format>
#include <thread>

namespace shellcube::cli {
namespace {

// A commit or a move between the first connection and the last gives them different versions. That
// is rare, and a single connection is always right.
constexpr int kTriesAtOneVersion = 3;

// A whole table takes hours. A timeout that the caller gave, as in PGOPTIONS, stays. It is
// lifted for one transaction, since a pooler may give the session to somebody else.
constexpr const char* kLiftTimeout =
    "SELECT pg_catalog.set_config(name, '0', true) FROM pg_catalog.pg_settings"
    " WHERE name = 'statement_timeout' AND source <> 'client'";

std::unexpected<Error> FailFromConnection(const PGconn* connection) {
  return Fail(code::kUnavailable,
              std::string(absl::StripTrailingAsciiWhitespace(PQerrorMessage(connection))));
}

Result<std::string> Quoted(PGconn* connection, const std::string& name) {
  const std::unique_ptr<char, decltype(&PQfreemem)> quoted(
      PQescapeIdentifier(connection, name.data(), name.size()), PQfreemem);
  if (!quoted) return FailFromConnection(connection);
  return quoted.get();
}

Result<std::string> QueryFor(PGconn* connection, const ExportSource& source) {
  if (source.table.empty())
    return source.query.substr(0, source.query.find_last_not_of("; \t\r\n") + 1);
  std::vector<std::string> columns;
  for (const std::string& column : source.columns)
    columns.push_back(SC_TRY(Quoted(connection, column)));
  return std::format("SELECT {} FROM {}", columns.empty() ? "*" : absl::StrJoin(columns, ", "),
                     SC_TRY(Quoted(connection, source.table)));
}

}  // namespace

std::unexpected<Error> FailFromOtherFormat() {
  return Fail(code::kProtocol, "the gateway sends exports in a form that this program can't read",
              "Use the shellcube program of the gateway's release.");
}

Result<ExportStream> ExportStream::Open(const ExportSource& source, std::size_t part,
                                        std::size_t parts) {
  ExportStream stream;
  SC_TRY(stream.Start(source, part, parts));
  return stream;
}

Status ExportStream::Start(const ExportSource& source, std::size_t part, std::size_t parts) {
  std::vector<const char*> names;
  std::vector<const char*> values;
  for (const auto& [name, value] : source.connection) {
    names.push_back(name);
    values.push_back(value.c_str());
  }
  names.insert(names.end(), {"fallback_application_name", "client_encoding", nullptr});
  values.insert(values.end(), {"shellcube export", "UTF8", nullptr});
  connection_.reset(PQconnectdbParams(names.data(), values.data(), /*expand_dbname=*/1));
  PGconn* connection = connection_.get();
  if (PQstatus(connection) != CONNECTION_OK) return FailFromConnection(connection);
  SC_TRY(Execute("BEGIN", PGRES_COMMAND_OK));
  SC_TRY(Execute(kLiftTimeout, PGRES_TUPLES_OK));
  query_ = SC_TRY(QueryFor(connection, source));
  // The query may end in a comment. Sent in this way, it can't hold a second statement.
  const std::string copy = std::format(
      "COPY ({}\n) TO STDOUT (FORMAT shellcube, PART {}, PARTS {})", query_, part, parts);
  if (PQsendQueryParams(connection, copy.c_str(), 0, nullptr, nullptr, nullptr, nullptr, 0) == 0)
    return FailFromConnection(connection);
  SC_TRY(Expect(PGRES_COPY_OUT));
  Unpacker in(SC_TRY(Next()));
  in.Require(in.Number() == std::to_underlying(export_stream::Message::kHeader));
  const std::optional<export_stream::Header> header = export_stream::UnpackHeader(in);
  if (!header) return FailFromOtherFormat();
  header_ = *header;
  return {};
}

Status ExportStream::Execute(const char* statement, ExecStatusType status) {
  if (PQsendQuery(connection_.get(), statement) == 0) return FailFromConnection(connection_.get());
  SC_TRY(Expect(status));
  PQclear(PQgetResult(connection_.get()));
  return {};
}

Status ExportStream::Expect(ExecStatusType status) {
  const std::unique_ptr<PGresult, decltype(&PQclear)> result(PQgetResult(connection_.get()),
                                                             PQclear);
  if (PQresultStatus(result.get()) == status) return {};
  const char* sqlstate = PQresultErrorField(result.get(), PG_DIAG_SQLSTATE);
  if (sqlstate == nullptr) return FailFromConnection(connection_.get());
  const char* hint = PQresultErrorField(result.get(), PG_DIAG_MESSAGE_HINT);
  return Fail(sqlstate, PQresultErrorField(result.get(), PG_DIAG_MESSAGE_PRIMARY),
              hint != nullptr ? hint : "");
}

Result<std::string_view> ExportStream::Next() {
  const int bytes = PQgetCopyData(connection_.get(), std::out_ptr(message_), /*async=*/0);
  if (bytes > 0) return std::string_view(message_.get(), bytes);
  if (bytes != -1) return FailFromConnection(connection_.get());
  SC_TRY(Expect(PGRES_COMMAND_OK));
  PQclear(PQgetResult(connection_.get()));
  return {};
}

Result<std::vector<ExportStream>> ExportStream::OpenAll(const ExportSource& source,
                                                        std::size_t connections) {
  std::vector<ExportStream> streams;
  for (int tries = 1;; ++tries) {
    streams.clear();
    streams.push_back(SC_TRY(Open(source, 0, tries <= kTriesAtOneVersion ? connections : 1)));
    const export_stream::Header header = streams.front().header();
    std::vector<Result<ExportStream>> others(header.parts - 1);
    {
      std::vector<std::jthread> openers;
      for (std::size_t part = 1; part < header.parts; ++part)
        openers.emplace_back([&, part] { others[part - 1] = Open(source, part, header.parts); });
    }
    for (Result<ExportStream>& other : others) {
      if (other && other->header() == header) streams.push_back(*std::move(other));
    }
    if (streams.size() == header.parts) return streams;
    // The user, or the gateway, may have a limit on connections.
    const auto refused = std::ranges::find_if_not(others, &Result<ExportStream>::has_value);
    if (refused == others.end()) continue;
    connections = std::max<std::size_t>(streams.size() / 2, 1);
    spdlog::warn("going on with fewer connections: {}", refused->error().cause);
  }
}

}  // namespace shellcube::cli
