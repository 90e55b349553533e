#include "gateway/joined_tables.h"

#include <format>
#include <set>

#include "cluster/placement/families.h"

namespace shellcube::gateway {

Result<const TableView*> PrepareSteps(const View& view, const TableView& own, pb::Cuboid& cuboid) {
  std::set<std::uint32_t> others;
  bool reads_supplied = false;
  for (pb::Step& step : *cuboid.mutable_steps()) {
    // Such rows may be for a slice that has no facts.
    reads_supplied |= !step.scan().supplied().empty() || step.values().has_entities() ||
                      step.exchange().to_entities();
    if (!step.has_scan() || !step.scan().supplied().empty()) continue;
    pb::Step::Scan& scan = *step.mutable_scan();
    if (scan.table() == own.table->id()) scan.clear_table();
    const TableView* table = scan.table() == 0 ? &own : view.FindTable(scan.table());
    if (table == nullptr) {
      return Fail(code::kNotFound,
                  std::format("a joined table does not exist at epoch {}", view.state().epoch()));
    }
    if (table == &own) continue;
    if (!cluster::IsSlicedById(own.table->schema()) ||
        !cluster::IsSlicedById(table->table->schema())) {
      return Fail(code::kProtocol, "steps read two tables whose entities aren't both integers");
    }
    others.insert(scan.table());
  }
  if (others.empty() && !reads_supplied) return &own;
  std::vector ids{own.table->id()};
  ids.insert(ids.end(), others.begin(), others.end());
  return &view.Join(ids);
}

}  // namespace shellcube::gateway
