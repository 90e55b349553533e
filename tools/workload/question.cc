#include "workload/question.h"

#include <absl/strings/str_join.h>

#include <format>

namespace shellcube::workload {
namespace {

using Texts = std::vector<std::string>;

std::string Clause(std::string_view keyword, const Texts& items, std::string_view separator) {
  return items.empty() ? "" : std::format(" {} {}", keyword, absl::StrJoin(items, separator));
}

std::string Call(std::string_view function, const Aggregate& aggregate) {
  const std::string call = std::format("{}({})", function, aggregate.argument);
  return aggregate.filter.empty() ? call
                                  : std::format("{} FILTER (WHERE {})", call, aggregate.filter);
}

std::string Ending(const Question& question) {
  Texts order;
  if (question.top > 0) {
    order.push_back(std::format("{} {} NULLS LAST", question.keys.size() + 1,
                                question.ascending ? "ASC" : "DESC"));
  }
  if (question.top > 0 || question.sort_by_keys) {
    for (std::size_t key = 1; key <= question.keys.size(); ++key) {
      order.push_back(std::to_string(key));
    }
  }
  return Clause("ORDER BY", order, ", ") +
         (question.top > 0 ? std::format(" LIMIT {}", question.top) : "");
}

}  // namespace

std::string Where(const Texts& filters) { return Clause("WHERE", filters, " AND "); }

Statement Render(const Question& question) {
  Texts whole = question.keys;
  Texts partial = question.keys;
  Texts merged = question.keys;
  for (const Aggregate& aggregate : question.aggregates) {
    const std::string name = std::format("a{}", whole.size());
    whole.push_back(Call(aggregate.function, aggregate));
    if (aggregate.function == "avg") {
      partial.push_back(std::format("{0} AS {2}, {1} AS {2}n", Call("sum", aggregate),
                                    Call("count", aggregate), name));
      merged.push_back(std::format("sum({0})::double / sum({0}n)", name));
    } else {
      partial.push_back(std::format("{} AS {}", whole.back(), name));
      merged.push_back(
          std::format("{}({})", aggregate.function == "count" ? "sum" : aggregate.function, name));
    }
  }

  Texts groups = question.keys;
  Texts merged_groups = question.keys;
  if (question.rollup) {
    const std::string keys = absl::StrJoin(question.keys, ", ");
    groups = {std::format("ROLLUP ({})", keys)};
    partial.push_back(std::format("GROUPING({}) AS rolled_up", keys));
    merged_groups.emplace_back("rolled_up");
  }
  const std::string source =
      " FROM visits" + Where(question.filters) + Clause("GROUP BY", groups, ", ");
  const std::string ending = Ending(question);
  return {.sql = "SELECT " + absl::StrJoin(whole, ", ") + source + ending,
          .ordered = !ending.empty() && !question.rollup,
          .partial = "SELECT " + absl::StrJoin(partial, ", ") + source,
          .merge = "SELECT " + absl::StrJoin(merged, ", ") + " FROM partials" +
                   Clause("GROUP BY", merged_groups, ", ") + ending};
}

}  // namespace shellcube::workload
