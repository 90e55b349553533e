#include "query/slice.h"

#include <algorithm>
#include <numeric>

#include "fragment/run_builder.h"
#include "query/cells/store.h"

namespace shellcube::query {
namespace {

using fragment::kTileEntities;
using Runs = std::vector<std::shared_ptr<const fragment::Run>>;

std::size_t TilesFor(std::size_t numbers) { return (numbers + kTileEntities - 1) / kTileEntities; }

// Returns each run's entities, once all are in today's format and agree.
Result<std::vector<fragment::RunEntities>> Align(Runs& runs, fragment::Numbering& numbering,
                                                 const Slice::Spill& spill) {
  std::vector<fragment::RunEntities> entities;
  for (const auto& run : runs) entities.push_back(SC_TRY(run->Entities()));
  std::vector<std::size_t> misfits;
  numbering = fragment::Numbering::Of(entities, misfits);
  for (std::size_t i = 0; i < runs.size(); ++i) {
    if (!runs[i]->is_old() && !std::ranges::contains(misfits, i)) continue;
    std::string file = SC_TRY(Retile(*runs[i], [&](auto ids) { return numbering.Add(ids); }));
    Bytes kept = spill ? SC_TRY(spill(std::move(file))) : Bytes::Own(std::move(file));
    runs[i] = SC_TRY(fragment::Run::Open(std::move(kept), runs[i]->codebook()));
    entities[i] = SC_TRY(runs[i]->Entities());
  }
  return entities;
}

}  // namespace

Result<std::shared_ptr<const Slice>> Slice::Open(Runs runs, SliceId id,
                                                 std::shared_ptr<cells::Store> cell_store,
                                                 const Spill& spill) {
  auto slice = std::make_shared<Slice>();
  slice->id_ = id;
  slice->cell_store_ = cell_store ? std::move(cell_store) : std::make_shared<cells::Store>();
  fragment::Numbering numbering;
  const std::vector<fragment::RunEntities> listed = SC_TRY(Align(runs, numbering, spill));
  slice->numbers_by_id_ = numbering.numbers();
  for (const std::shared_ptr<const fragment::Run>& run : runs) {
    slice->rows_ += run->rows();
    slice->parts_.push_back({.run = run, .fragments = run->fragments(), .places = run->Places()});
  }
  const std::size_t count =
      numbering.numbers().empty() ? 0 : std::ranges::max(numbering.numbers()) + 1;
  slice->entities_.values.resize(count);
  slice->entities_.nulls.resize(count, 1);
  slice->entity_starts_.resize(count + 1);
  slice->used_numbers_.resize(TilesFor(count) * kTileEntities / 64);
  for (const fragment::RunEntities& own : listed) {
    for (std::size_t i = 0; i < own.ids.size(); ++i) {
      const std::uint32_t number = own.numbers[i];
      slice->entities_.values[number] = own.ids[i];
      slice->entities_.nulls[number] = 0;
      slice->entity_starts_[number + 1] += own.rows[i];
      fragment::SetBit(slice->used_numbers_.data(), number);
    }
  }
  std::partial_sum(slice->entity_starts_.begin(), slice->entity_starts_.end(),
                   slice->entity_starts_.begin());
  return slice;
}

std::unique_ptr<const Slice> Slice::OfComputed(SliceId id, Column entities,
                                               WorkVector<std::uint32_t> starts,
                                               std::vector<fragment::MeasureView> measures) {
  auto slice = std::make_unique<Slice>();
  slice->id_ = id;
  slice->rows_ = starts.back();
  const std::size_t count = entities.size();
  slice->used_numbers_.resize(TilesFor(count) * kTileEntities / 64);
  WorkVector<std::uint8_t> places(slice->rows_);
  for (std::size_t number = 0; number < count; ++number) {
    if (starts[number] != starts[number + 1]) fragment::SetBit(slice->used_numbers_.data(), number);
    std::fill(places.begin() + starts[number], places.begin() + starts[number + 1],
              number % kTileEntities);
  }
  for (std::size_t tile = 1; tile <= TilesFor(count); ++tile) {
    slice->computed_tile_ends_.push_back(starts[std::min(count, tile * kTileEntities)]);
  }
  slice->computed_fragment_ = {.rows = starts.back(), .tile_ends = slice->computed_tile_ends_};
  slice->parts_.push_back({.fragments = {&slice->computed_fragment_, 1},
                           .places = fragment::ColumnView::OfBytes(places)});
  slice->entities_ = std::move(entities);
  slice->entity_starts_ = std::move(starts);
  slice->computed_ = std::move(measures);
  return slice;
}

std::optional<fragment::MeasureView> Slice::Computed(ColumnId column) const {
  if (column < kFirstUserColumn) return {};
  return computed_.at(std::to_underlying(column) - std::to_underlying(kFirstUserColumn));
}

std::size_t Slice::memory_bytes() const {
  return (9 * entities_.size()) + (4 * entity_starts_.size()) + (8 * used_numbers_.size()) +
         (4 * numbers_by_id_.size());
}

}  // namespace shellcube::query
