#include "postgres/compile/pieces.h"

#include "postgres/session/coordinator.h"
#include "postgres/settings.h"

namespace shellcube::postgres {

std::int64_t PieceRows(std::int64_t columns) {
  return std::max<std::int64_t>(CurrentSettings().piece_values / std::max<std::int64_t>(columns, 1),
                                1);
}

std::span<const std::uint32_t> SliceStarts(const Snapshot& snapshot, const FactTable& table,
                                           pb::Cuboid& cuboid) {
  const Outcome plan =
      snapshot.Run(table, cuboid, /*plan_only=*/true, &pb::SliceRange::default_instance());
  RaiseAnyFailure(*plan.reply);
  return plan.reply->run().slice_starts();
}

Pieces::Pieces(const Snapshot& snapshot, const FactTable& table, pb::Cuboid& cuboid)
    : snapshot_(&snapshot),
      table_(&table),
      cuboid_(&cuboid),
      piece_rows_(PieceRows(cuboid.keys_size() + cuboid.aggregates_size())),
      starts_(SliceStarts(snapshot, table, cuboid)),
      at_{.end = starts_.size()} {
  if (cuboid.has_row_limit()) cuboid.set_row_limit(piece_rows_);
}

void Pieces::KeepPart(int part, int parts) {
  at_.slice = starts_.size() * part / parts;
  at_.end = starts_.size() * (part + 1) / parts;
}

void Pieces::ResumeFrom(const Pieces& other) { at_ = other.at_; }

Outcome Pieces::Next() {
  auto& range = NewMessage<pb::SliceRange>(NewArena());
  for (;;) {
    const std::size_t end = std::min(at_.slice + at_.stride, at_.end);
    range.set_first(at_.slice == 0 ? 0 : starts_[at_.slice]);
    range.set_last(end == starts_.size() ? ~0U : starts_[end] - 1);
    range.set_skipped_rows(at_.rows);
    MemoryContext attempt =
        AllocSetContextCreate(CurrentMemoryContext, "shellcube piece", ALLOCSET_SMALL_SIZES);
    const Outcome outcome = InContext(
        attempt, [&] { return snapshot_->Run(*table_, *cuboid_, /*plan_only=*/false, &range); });
    if (outcome.answer == nullptr) return outcome;
    const std::uint64_t rows = outcome.answer->tables.front().rows;
    const std::size_t slices = end - at_.slice;
    if (!cuboid_->has_row_limit() || rows < cuboid_->row_limit()) {
      // Slices are fair samples of each other. Aiming at half a piece, and at most quadrupling,
      // allows for their sizes and for chance.
      const std::uint64_t suited = piece_rows_ * slices / (2 * (at_.rows + rows) + 1);
      at_ = {
          .slice = end, .end = at_.end, .stride = std::clamp<std::size_t>(suited, 1, 4 * slices)};
      return outcome;
    }
    if (slices == 1) {
      at_.rows += rows;
      at_.stride = 1;
      return outcome;
    }
    // The rows of several slices come in no fixed order, so a cut answer can't be continued.
    at_.stride = slices / 2;
    MemoryContextDelete(attempt);
  }
}

}  // namespace shellcube::postgres
