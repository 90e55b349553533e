#include "gateway/postgres/shared_rows.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <format>
#include <ranges>

namespace shellcube::gateway {
namespace {

// An index on an expression has statistics of its own.
constexpr std::string_view kDeleteStatistics = R"(
  DELETE FROM pg_statistic WHERE starelid = ANY (
    {0}::regclass::oid || ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = {0}::regclass));
  DELETE FROM pg_statistic_ext_data
  WHERE stxoid IN (SELECT oid FROM pg_statistic_ext WHERE stxrelid = {0}::regclass))";
constexpr const char* kInnermostTransaction = R"(
  SELECT transactionid FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'transactionid'
  ORDER BY age(transactionid) LIMIT 1)";

// Each part is written by a subtransaction of its own, so its rows are known by their xmin.
struct Held {
  std::uint32_t writer = 0;
  std::uint64_t rows = 0;
};
using HeldParts = std::map<std::string, Held>;  // By digest.

HeldParts Parse(std::string_view text) {
  HeldParts parts;
  for (const std::string_view line : absl::StrSplit(text, '\n')) {
    const std::vector<std::string> words = absl::StrSplit(line, ' ');
    Held held;
    if (words.size() == 3 && absl::SimpleAtoi(words[1], &held.writer) &&
        absl::SimpleAtoi(words[2], &held.rows))
      parts[words[0]] = held;
  }
  return parts;
}

std::string AsCopyText(const pb::SharedRows& rows) {
  static constexpr std::string_view kSpecial = "\\\n\r\t";
  static constexpr std::string_view kLetters = "\\nrt";
  std::string text;
  for (const pb::SharedRows::Row& row : rows.rows()) {
    for (int column = 0; column < row.values_size(); ++column) {
      if (std::ranges::contains(row.null_at(), static_cast<std::uint32_t>(column))) text += "\\N";
      for (const char letter : row.values(column)) {
        const std::size_t special = kSpecial.find(letter);
        if (special != std::string_view::npos) text += '\\';
        text += special != std::string_view::npos ? kLetters[special] : letter;
      }
      text += column + 1 < row.values_size() ? '\t' : '\n';
    }
  }
  return text;
}

// Forgets the parts too if the rows aren't as they were left.
Status KeepOnly(SqlTransaction& transaction, const std::string& name, HeldParts& parts) {
  std::vector<std::uint32_t> writers;
  std::uint64_t rows = 0;
  for (const auto& [digest, held] : parts) {
    writers.push_back(held.writer);
    rows += held.rows;
  }
  SC_TRY(transaction.Change(
      DeletingRows(transaction.session(), name,
                   std::format("NOT xmin = ANY ('{{{}}}')", absl::StrJoin(writers, ",")))));
  if (SC_TRY(transaction.session().Run("SELECT count(*) FROM ONLY " + name))[0][0] ==
      std::to_string(rows))
    return {};
  parts.clear();
  return transaction.Change(DeletingRows(transaction.session(), name));
}

}  // namespace

std::string AsKeeper(const PostgresSession& session, const std::string& sql) {
  return std::format("SELECT shellcube.as_keeper({});", session.Literal(sql));
}

// Its statistics quote values too. The lock keeps out an ANALYZE that has read the rows.
std::string DeletingStatistics(const PostgresSession& session, const std::string& name) {
  return std::format("LOCK ONLY {} IN SHARE UPDATE EXCLUSIVE MODE; {};", name,
                     std::format(kDeleteStatistics, session.Literal(name)));
}

std::string DeletingRows(const PostgresSession& session, const std::string& name,
                         const std::string& condition) {
  return DeletingStatistics(session, name) +
         AsKeeper(session, std::format("DELETE FROM {} WHERE {}", name, condition));
}

Result<std::string> FillTable(SqlTransaction& transaction, const std::string& name,
                              const pb::Shared& shared, cluster::SharedParts& parts,
                              std::string_view held) {
  PostgresSession& session = transaction.session();
  const std::vector<std::string> wanted = parts.Digests(shared);
  HeldParts present = Parse(held);
  std::erase_if(present,
                [&](const auto& part) { return !std::ranges::contains(wanted, part.first); });
  SC_TRY(KeepOnly(transaction, name, present));
  std::string text;
  for (const auto& [part, digest] : std::views::enumerate(wanted)) {
    const auto [found, is_new] = present.try_emplace(digest);
    Held& own = found->second;
    const auto write = [&]() -> Status {
      const auto rows = SC_TRY(parts.Read(shared, part));
      own.rows = rows->rows_size();
      if (own.rows == 0) return {};
      SC_TRY(session.Copy(std::format("COPY {} FROM STDIN", name), AsCopyText(*rows)));
      SC_CHECK(absl::SimpleAtoi(SC_TRY(session.Run(kInnermostTransaction))[0][0], &own.writer));
      return {};
    };
    if (is_new) SC_TRY(transaction.Try(write));
    text += std::format("{} {} {}\n", found->first, own.writer, own.rows);
  }
  return text;
}

}  // namespace shellcube::gateway
