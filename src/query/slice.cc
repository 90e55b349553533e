#include "query/slice.h"

#include <algorithm>
#include <ranges>

#include "fragment/run_builder.h"
#include "query/cells/store.h"

namespace shellcube::query {
namespace {

using fragment::kTileEntities;

std::size_t TilesFor(std::size_t numbers) { return (numbers + kTileEntities - 1) / kTileEntities; }

struct Aligned {
  std::vector<fragment::RunEntities> entities;  // Of each run.
  fragment::Numbering numbering;
  bool was_changed = false;
};

Result<Aligned> AlignRuns(Slice::Runs& runs, const Slice::Spill& spill) {
  Aligned aligned;
  for (const auto& run : runs) aligned.entities.push_back(SC_TRY(run->Entities()));
  std::vector<std::size_t> misfits;
  aligned.numbering = fragment::Numbering::Of(aligned.entities, misfits);
  const auto number = [&](auto ids) { return aligned.numbering.Add(ids); };
  for (std::size_t i = 0; i < runs.size(); ++i) {
    if (!runs[i]->is_old() && !std::ranges::contains(misfits, i)) continue;
    std::string file = SC_TRY(Retile(*runs[i], number));
    Bytes kept = spill ? SC_TRY(spill(std::move(file))) : Bytes::Own(std::move(file));
    runs[i] = SC_TRY(fragment::Run::Open(std::move(kept), runs[i]->codebook()));
    aligned.entities[i] = SC_TRY(runs[i]->Entities());
    aligned.was_changed = true;
  }
  return aligned;
}

}  // namespace

Status Slice::Align(Runs& runs, const Spill& spill) {
  SC_TRY(AlignRuns(runs, spill));
  return {};
}

Result<std::shared_ptr<const Slice>> Slice::Open(Runs runs, SliceId id,
                                                 std::shared_ptr<cells::Store> cell_store,
                                                 std::span<const RemovedRows> removed) {
  auto slice = std::make_shared<Slice>();
  slice->id_ = id;
  slice->cell_store_ = cell_store ? std::move(cell_store) : std::make_shared<cells::Store>();
  const Aligned aligned = SC_TRY(AlignRuns(runs, {}));
  SC_CHECK(!aligned.was_changed || removed.empty());
  // Only the parts decide how many numbers there are, since slices with the same parts share cells.
  std::size_t count = 0;
  std::vector<const fragment::RunEntities*> listed;
  for (const auto& [i, run] : std::views::enumerate(runs)) {
    Part part{.run = run,
              .removed = removed.empty() ? nullptr : removed[i],
              .fragments = run->fragments()};
    const std::size_t facts =
        run->rows() -
        (part.removed ? fragment::CountBits(part.removed->data(), part.removed->size()) : 0);
    if (facts == 0) continue;
    slice->rows_ += facts;
    slice->parts_.push_back(std::move(part));
    listed.push_back(&aligned.entities[i]);
    for (const std::size_t number : listed.back()->numbers) count = std::max(count, number + 1);
  }
  slice->entities_.values.resize(count);
  slice->entities_.nulls.resize(count, 1);
  slice->used_numbers_.resize(TilesFor(count) * kTileEntities / 64);
  for (const auto& [part, entities] : std::views::zip(slice->parts_, listed))
    SC_TRY(slice->AddEntities(part, *entities));
  slice->numbers_by_id_ = aligned.numbering.numbers();
  std::erase_if(slice->numbers_by_id_, [&](auto number) {
    return number >= count || slice->entities_.nulls[number] != 0;
  });
  return slice;
}

Status Slice::AddEntities(const Part& part, const fragment::RunEntities& listed) {
  WorkVector<std::uint8_t> has_facts;
  if (part.removed && !listed.ids.empty()) {
    has_facts.resize(part.fragments[0].tile_ends.size() * kTileEntities);
    const std::vector<std::uint32_t> numbers = SC_TRY(part.run->DecodeNumbers());
    for (std::size_t row = 0; row < numbers.size(); ++row) {
      if (!fragment::TestBit(part.removed->data(), row)) has_facts[numbers[row]] = 1;
    }
  }
  for (const auto [id, number] : std::views::zip(listed.ids, listed.numbers)) {
    if (!has_facts.empty() && has_facts[number] == 0) continue;
    entities_.values[number] = id;
    entities_.nulls[number] = 0;
    fragment::SetBit(used_numbers_.data(), number);
  }
  return {};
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
                           .computed_places = fragment::ColumnView::OfBytes(places)});
  slice->entities_ = std::move(entities);
  slice->computed_ = std::move(measures);
  return slice;
}

std::optional<fragment::MeasureView> Slice::Computed(ColumnId column) const {
  if (column < kFirstUserColumn) return {};
  return computed_.at(std::to_underlying(column) - std::to_underlying(kFirstUserColumn));
}

std::size_t Slice::memory_bytes() const {
  std::size_t bytes =
      (9 * entities_.size()) + (8 * used_numbers_.size()) + (4 * numbers_by_id_.size());
  for (const Part& part : parts_) bytes += part.removed ? 8 * part.removed->size() : 0;
  return bytes;
}

}  // namespace shellcube::query
