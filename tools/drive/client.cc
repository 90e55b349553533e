#include "drive/client.h"

#include <absl/strings/ascii.h>
#include <xxhash.h>

#include <array>
#include <format>
#include <utility>

#include "generate/random.h"

namespace shellcube::drive {

Result<Client> Client::Connect(const std::string& url, const std::vector<std::string>& setup) {
  const std::array<const char*, 4> names = {"connect_timeout", "client_encoding", "dbname"};
  const std::array<const char*, 4> values = {"20", "UTF8", url.c_str()};
  Client client;
  client.connection_.reset(PQconnectdbParams(names.data(), values.data(), /*expand_dbname=*/1));
  if (client.Lost()) return Fail(code::kUnavailable, client.ConnectionError());
  for (const std::string& sql : setup) {
    const Rows result(PQexec(client.connection_.get(), sql.c_str()));
    if (PQresultStatus(result.get()) != PGRES_COMMAND_OK) {
      return Fail(code::kInvalid, client.ConnectionError());
    }
  }
  return client;
}

std::string Client::ConnectionError() const {
  return std::string(absl::StripTrailingAsciiWhitespace(PQerrorMessage(connection_.get())));
}

Status Client::Send(const std::string& sql, bool with_epoch) {
  // Statements that are sent together form one transaction, which an error ends.
  const std::string text =
      with_epoch
          ? std::format(
                "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; {}; SELECT shellcube.epoch()",
                sql)
          : sql;
  if (PQsendQuery(connection_.get(), text.c_str()) == 1) return {};
  return Fail(code::kUnavailable, ConnectionError());
}

std::optional<Client::Reply> Client::Receive() {
  if (PQconsumeInput(connection_.get()) == 0) {
    reply_.error = std::format("{} {}", code::kUnavailable, ConnectionError());
    return std::exchange(reply_, {});
  }
  while (PQisBusy(connection_.get()) == 0) {
    Rows result(PQgetResult(connection_.get()));
    if (!result) return std::exchange(reply_, {});
    const ExecStatusType status = PQresultStatus(result.get());
    if (status == PGRES_FATAL_ERROR) {
      const char* sqlstate = PQresultErrorField(result.get(), PG_DIAG_SQLSTATE);
      reply_.error =
          std::format("{} {}", sqlstate ? sqlstate : code::kUnavailable, ConnectionError());
    } else if (status == PGRES_TUPLES_OK && !reply_.rows) {
      reply_.rows = std::move(result);
    } else if (status == PGRES_TUPLES_OK) {
      reply_.epoch = std::stoll(PQgetvalue(result.get(), 0, 0));
    }
  }
  return std::nullopt;
}

std::uint64_t Digest(const PGresult* rows, bool ordered) {
  const int height = PQntuples(rows);
  const int width = PQnfields(rows);
  std::uint64_t digest = 0;
  for (int row = 0; row < height; ++row) {
    std::uint64_t hash = ordered ? row : 0;
    for (int column = 0; column < width; ++column) {
      hash = PQgetisnull(rows, row, column) != 0
                 ? generate::Draw(hash, 0)
                 : XXH3_64bits_withSeed(PQgetvalue(rows, row, column),
                                        PQgetlength(rows, row, column), hash);
    }
    digest += hash;
  }
  return digest;
}

nlohmann::json ToJson(const PGresult* rows) {
  nlohmann::json answer = {{"types", nlohmann::json::array()}, {"rows", nlohmann::json::array()}};
  for (int column = 0; column < PQnfields(rows); ++column) {
    answer["types"].push_back(PQftype(rows, column));
  }
  for (int row = 0; row < PQntuples(rows); ++row) {
    nlohmann::json& cells = answer["rows"].emplace_back(nlohmann::json::array());
    for (int column = 0; column < PQnfields(rows); ++column) {
      nlohmann::json& cell = cells.emplace_back();
      if (PQgetisnull(rows, row, column) == 0) cell = PQgetvalue(rows, row, column);
    }
  }
  return answer;
}

}  // namespace shellcube::drive
