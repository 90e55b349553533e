// What the generated workload's statements need of a mini-cube.
#pragma once

#include <absl/strings/str_split.h>

#include <ctime>
#include <map>
#include <set>

#include "cube/cells.h"
#include "generated.h"
#include "workload/mixes.h"

namespace shellcube::experiment {

inline double Cpu() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return now.tv_sec + now.tv_nsec * 1e-9;
}

// The depth that a statement needs of each of its dimensions.
using Depths = std::map<std::size_t, std::size_t>;

// What a statement needs, read from its text.
struct Need {
  std::string query_class;
  double weight = 0;
  std::set<std::uint32_t> levels;
  Depths depths;
  bool counts_people = false;
  bool filters_measure = false;
  bool merges_cells = false;  // It takes several members of a level that it doesn't group by.
};

inline std::vector<Need> Needs(const generate::Batch& batch) {
  std::map<std::string, schema::ColumnRef, std::less<>> columns;
  for (const auto& column : schema::Columns(Schema())) columns[column.name()] = column;
  const workload::Workload workload = workload::MakeWorkload({.history = batch}, 20000);
  std::vector<Need> needs;
  for (const auto& session : workload.sessions) {
    if (!std::ranges::contains(workload.mixed, session.query_class) &&
        session.query_class != "mini_cube") {
      continue;
    }
    for (const std::size_t index : session.statements) {
      Need& need = needs.emplace_back(session.query_class, session.weight);
      const std::vector<std::string> words = absl::StrSplit(
          workload.statements[index].sql, absl::ByAnyChar(" ,()"), absl::SkipEmpty());
      const auto keys = std::ranges::subrange(std::ranges::find(words, "GROUP"), words.end());
      for (std::size_t i = 0; i < words.size(); ++i) {
        const auto found = columns.find(words[i]);
        if (found == columns.end()) continue;
        if (found->second.role == schema::Role::kEntity) need.counts_people = true;
        if (found->second.role == schema::Role::kMeasure && words[i + 1] == ">=") {
          need.filters_measure = true;
        }
        if (found->second.role != schema::Role::kLevel) continue;
        if (!std::ranges::contains(keys, words[i]) && words[i + 1] != "=") need.merges_cells = true;
        need.levels.insert(found->second.column->id());
        std::size_t& depth = need.depths[found->second.dimension];
        depth = std::max<std::size_t>(depth, found->second.position + 1);
      }
    }
  }
  return needs;
}

inline bool IsCovered(const pb::Layout& layout, const Need& need) {
  return !need.filters_measure && std::ranges::any_of(layout.groups(), [&](const auto& group) {
    const std::vector<std::uint32_t> columns = cube::ColumnsOf(cube::AxesOf(group));
    return std::ranges::all_of(need.levels,
                               [&](auto id) { return std::ranges::contains(columns, id); });
  });
}

}  // namespace shellcube::experiment
