#include "postgres/execute/limit_shares.h"

#include "postgres/compile/compiler.h"
#include "postgres/compile/row_limits.h"
#include "postgres/session/coordinator.h"
#include "postgres/session/statement.h"
#include "query/merge/finish.h"

namespace shellcube::postgres {

const char* LimitShare::Describe() const {
  return psprintf(UINT64_FORMAT " of " UINT64_FORMAT " %s (%.0f%%)", used, limit, unit,
                  100 * static_cast<double>(used) / static_cast<double>(std::max(limit, 1UL)));
}

Vector<LimitShare> SharesOfLimits(const Request& request, std::uint64_t most_rows,
                                  const Traffic& traffic) {
  const auto or_else = [&](const char* remedy) {
    return request.obstacle != nullptr
               ? psprintf("The nodes cannot compute %s. Rewrite that part.", request.obstacle)
               : remedy;
  };
  Vector<LimitShare> shares;
  if (const RowLimit limit = LimitOnFacts(); request.sets == NIL && !limit.is_absent()) {
    shares.emplace_back("streamed rows", most_rows, limit.rows,
                        or_else(psprintf("For more, %s.", limit.remedy)));
  }
  // An extract's groups of participants come in pieces.
  if (request.sets != NIL && !IsExtract()) {
    shares.emplace_back("groups", most_rows, query::kMaxAnswerRows,
                        or_else("Group by coarser levels, or add a HAVING or a LIMIT."));
  }
  if (traffic.most_probed_rows > 1) {
    shares.emplace_back("different inputs", traffic.most_probed_rows, kMaxProbedRows,
                        "PostgreSQL evaluates an expression for each. Write it with functions "
                        "that the nodes have, or of fewer columns.");
  }
  shares.emplace_back("bytes of a request", traffic.most_request_bytes, kMaxRequestBytes,
                      "Shorten the lists and look-up tables, or join on the participant.");
  return shares;
}

void LimitShare::Notice() const {
  ereport(NOTICE, errmsg("the query used %s, and may be refused on more facts", Describe()),
          errhint("%s", remedy));
}

}  // namespace shellcube::postgres
