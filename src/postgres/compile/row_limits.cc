#include "postgres/compile/row_limits.h"

#include "postgres/session/statement.h"
#include "postgres/settings.h"

namespace shellcube::postgres {
namespace {

// A plain SELECT's rows are all held by its client, which seldom has room for more.
constexpr std::int64_t kDefaultStreamedRows = 5'000'000;

RowLimit UsersLimit() {
  const int rows = CurrentSettings().max_streamed_rows;
  // Even unseen, a cohort's rows could be counted by lowering it.
  return rows < 0 || StatementPolicies().min_participants() != 0
             ? RowLimit()
             : RowLimit{rows, "raise shellcube.max_streamed_rows"};
}

RowLimit WithinAdministrators(const RowLimit& limit) {
  const int rows = CurrentSettings().max_extract_rows;
  if (rows < 0 || rows > limit.rows) return limit;
  return {.rows = rows, .remedy = "ask an administrator to raise shellcube.max_extract_rows"};
}

}  // namespace

void RowLimit::Check(std::size_t groups) const {
  if (std::cmp_less_equal(groups, rows)) return;
  Raise(ERRCODE_PROGRAM_LIMIT_EXCEEDED,
        psprintf("the query needs too many groups brought to the gateway, and the limit "
                 "is " INT64_FORMAT,
                 rows),
        psprintf("Narrow the filter, ask for fewer groups, or %s.", remedy));
}

RowLimit LimitOnFacts() {
  if (!UsersLimit().is_absent() || IsExtract()) return WithinAdministrators(UsersLimit());
  return WithinAdministrators(
      {.rows = kDefaultStreamedRows,
       .remedy = "run it in COPY, a cursor or CREATE TABLE AS, which stream any number"});
}

RowLimit LimitOnGroups(bool are_of_entities) {
  return WithinAdministrators(are_of_entities && IsExtract() ? UsersLimit() : RowLimit());
}

}  // namespace shellcube::postgres
