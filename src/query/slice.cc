#include "query/slice.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <functional>
#include <numeric>

#include "query/cells/store.h"

namespace shellcube::query {
namespace {

std::size_t FactsOf(const Slice::Part& part) {
  return part.run->rows() -
         (part.removed ? fragment::CountBits(part.removed->data(), part.removed->size()) : 0);
}

// How many facts each segment has.
WorkVector<std::uint32_t> SegmentSizes(const Slice::Part& part, std::size_t segments) {
  const std::size_t rows = part.run->rows();
  WorkVector<std::uint32_t> sizes;
  sizes.reserve(segments + 1);
  for (std::size_t w = 0; w < fragment::WordsFor(rows); ++w) {
    for (fragment::Word word = part.segment_starts.words[w]; word != 0; word &= word - 1) {
      sizes.push_back(std::min((64 * w) + std::countr_zero(word), rows));
    }
  }
  sizes.resize(segments + 1, rows);
  for (std::size_t segment = 0; segment < segments; ++segment) {
    sizes[segment] = sizes[segment + 1] - sizes[segment];
  }
  for (std::size_t w = 0; part.removed && w < part.removed->size(); ++w) {
    for (fragment::Word word = (*part.removed)[w]; word != 0; word &= word - 1) {
      --sizes[part.segment_starts.OwnerOf((64 * w) + std::countr_zero(word))];
    }
  }
  return sizes;
}

}  // namespace

Result<std::shared_ptr<const Slice>> Slice::Open(
    std::vector<std::shared_ptr<const fragment::Run>> runs, SliceId id,
    std::shared_ptr<cells::Store> cell_store, std::span<const RemovedRows> removed) {
  auto slice = std::make_shared<Slice>();
  slice->id_ = id;
  slice->cell_store_ = cell_store ? std::move(cell_store) : std::make_shared<cells::Store>();
  std::vector<Part>& parts = slice->parts_;
  for (std::size_t i = 0; i < runs.size(); ++i) {
    Part part{.run = std::move(runs[i]), .removed = removed.empty() ? nullptr : removed[i]};
    const std::size_t facts = FactsOf(part);
    slice->rows_ += facts;
    if (facts != 0) parts.push_back(std::move(part));
  }
  // Entities are numbered as the largest run meets them, so that its scan visits them in order.
  // The others keep their order, so that a new batch changes no entity's number.
  const auto largest =
      std::ranges::max_element(parts, {}, [](const Part& part) { return part.run->rows(); });
  if (largest != parts.end()) std::rotate(parts.begin(), largest, largest + 1);
  absl::flat_hash_map<std::int64_t, std::uint32_t> numbers;
  for (Part& part : parts) {
    const auto segments = SC_TRY(part.run->Segments());
    if (!segments) continue;
    part.segment_starts = segments->starts;
    constexpr std::uint32_t kUnknown = ~0U;
    WorkVector<std::uint32_t> known(segments->ids.count, kUnknown);
    const bool is_last = &part == &parts.back();  // None will look its entities up.
    part.low_halves.resize(64 * fragment::WordsFor(segments->entities.count));
    const WorkVector<std::uint32_t> sizes = SegmentSizes(part, segments->entities.count);
    for (std::size_t segment = 0; segment < segments->entities.count; ++segment) {
      if (sizes[segment] == 0) continue;
      const auto position = static_cast<std::size_t>(segments->entities[segment]);
      if (known[position] == kUnknown) {
        const std::int64_t entity = segments->ids[position];
        const std::uint32_t next = slice->entities_.size();
        const auto found = is_last ? numbers.find(entity) : numbers.try_emplace(entity, next).first;
        known[position] = found == numbers.end() ? next : found->second;
        if (known[position] == next) {
          slice->entities_.push_back(entity);
          slice->entity_starts_.push_back(0);
        }
      }
      slice->entity_starts_[known[position] + 1] += sizes[segment];
      part.low_halves[segment] = known[position];
      if (const std::uint32_t high = known[position] >> 16; high != 0) {
        part.high_halves.resize(part.low_halves.size());
        part.high_halves[segment] = high;
      }
    }
  }
  slice->entities_.values.shrink_to_fit();
  slice->entities_.nulls.shrink_to_fit();
  slice->entity_starts_.shrink_to_fit();
  std::partial_sum(slice->entity_starts_.begin(), slice->entity_starts_.end(),
                   slice->entity_starts_.begin());
  return slice;
}

std::unique_ptr<const Slice> Slice::OfComputed(SliceId id, Column entities,
                                               WorkVector<std::uint32_t> starts,
                                               std::vector<fragment::MeasureView> measures) {
  SC_CHECK(entities.size() <= 1 << 16);
  auto slice = std::make_unique<Slice>();
  slice->id_ = id;
  slice->rows_ = starts.back();
  WorkVector<fragment::Word> firsts(fragment::WordsFor(slice->rows_));
  for (const std::uint32_t row : std::span(starts).first(entities.size())) {
    fragment::SetBit(firsts.data(), row);
  }
  Part& part = slice->parts_.emplace_back();
  part.segment_starts = slice->computed_starts_.emplace(firsts).bits();
  part.low_halves.resize(64 * fragment::WordsFor(entities.size()));
  std::iota(part.low_halves.begin(), part.low_halves.begin() + std::ssize(entities), 0);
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
  std::size_t bytes = (9 * entities_.size()) + (4 * entity_starts_.size());
  for (const Part& part : parts_) {
    bytes += 2 * (part.low_halves.size() + part.high_halves.size());
    if (part.removed) bytes += 8 * part.removed->size();
  }
  return bytes;
}

}  // namespace shellcube::query
