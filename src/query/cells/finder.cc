#include "query/cells/finder.h"

#include <ranges>

namespace shellcube::query::cells {
namespace {

// Cells usually take this, and about this share of the time of what they replace.
constexpr double kLeastCellsNs = 8000;
constexpr double kCellsShare = 0.3;

}  // namespace

Result<Found> Finder::Find(const Question& question, const scan::Entities& entities) {
  const Slice& slice = entities.slice;
  if (!SuitsCells(slice)) return Found();
  Store& store = slice.cell_store();
  auto entry = known_.find(&question);
  bool has_changed = entry == known_.end();
  if (has_changed) entry = known_.emplace(&question, Known{UsesOf(question, slice)}).first;
  Known& known = entry->second;
  if (!known.uses) return Found();
  for (Use& use : *known.uses) {
    if (!use.is_by_entity || use.depth == 0) continue;
    const bool seems_constant = !store.Varies(use.levels[use.depth - 1]);
    has_changed |= std::exchange(use.seems_constant, seems_constant) != seems_constant;
  }
  if (has_changed) known.needs = NeedsOf(question, *known.uses, slice);
  if (!known.needs) return Found();

  const auto await = [&](const Shape& shape) {
    std::vector<ColumnId> levels(shape.detail.begin(), shape.detail.end());
    for (const Levels& axis : shape.axes) levels.insert(levels.end(), axis.begin(), axis.end());
    return scan::AwaitColumns(std::move(levels), entities);
  };
  Found found{.needs = &*known.needs};
  found.main = SC_TRY(store.Get(known.needs->main, slice, may_make_, await));
  // Most questions never get their main cells, without which the others save nothing.
  if (!found.main) return found;
  for (const Need& need : known.needs->constants) {
    found.constants.push_back(SC_TRY(store.Get(need, slice, may_make_, await)));
  }
  return found;
}

void Finder::Settle(const Found& found, const Slice& slice, double facts_ns,
                    std::optional<double> cells_ns) {
  if (found.needs == nullptr) return;
  Store& store = slice.cell_store();
  const double spent_ns = std::min(facts_ns, cells_ns.value_or(facts_ns));
  const double saving_ns =
      std::max(0.0, facts_ns - (cells_ns ? spent_ns : kLeastCellsNs + (kCellsShare * facts_ns)));
  const Shape& shape = found.needs->main.shape;
  if (found.main) store.Credit(*found.main, saving_ns);
  // Cells that are finer than need be are slower.
  if (!found.main || (cells_ns && found.main->shape.axes != shape.axes)) {
    store.Wish(shape, found.main ? spent_ns / 2 : saving_ns);
  }
  for (const auto& [need, cells] : std::views::zip(found.needs->constants, found.constants)) {
    cells ? store.Credit(*cells, saving_ns) : store.Wish(need.shape, saving_ns);
  }
}

}  // namespace shellcube::query::cells
