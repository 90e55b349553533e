// Analysts' sessions as SQL text, and the JSON file that carries them to a driver.
#pragma once

#include <cstddef>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace shellcube::workload {

inline constexpr int kFormat = 1;

struct Statement {
  std::string sql;         // For PostgreSQL, and for a peer that has no text of its own.
  bool ordered = false;    // Its ORDER BY leaves no ties, so the order of its rows can be checked.
  std::string clickhouse;  // The same question for ClickHouse, where the text differs.
  std::string duckdb;      // Likewise.
  // If not empty: `partial` runs on each part of a table that is cut by participant, and `merge`
  // makes the answer from the table `partials` of their rows.
  std::string partial;
  std::string merge;
};

// A client takes a session, and runs its statements in order.
struct Session {
  std::string query_class;
  double weight = 0;
  std::vector<std::size_t> statements;
};

struct Workload {
  int format = kFormat;
  std::vector<std::string> mixed;  // The classes of the mix. The others run only when named.
  // Clients take the sessions in turn, so none repeats before all have run. Otherwise they pick
  // them in proportion to their weights.
  bool in_turn = false;
  std::vector<Statement> statements;
  std::vector<Session> sessions;
  std::map<std::string, std::vector<Statement>> setup;  // By class; run once on each connection.
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Statement, sql, ordered, clickhouse, duckdb,
                                                partial, merge)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Session, query_class, weight, statements)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Workload, format, mixed, in_turn, statements,
                                                sessions, setup)

}  // namespace shellcube::workload
