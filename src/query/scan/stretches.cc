#include "query/scan/stretches.h"

#include <algorithm>
#include <utility>

#include "base/checked_copy.h"
#include "base/memory_shares.h"

namespace shellcube::query::scan {
namespace {

using fragment::WordsFor;

// Drops the values before `first`, and those that no row before `end_word` has.
void Narrow(fragment::MeasureView& measure, std::size_t first, std::size_t end_word) {
  if (measure.skips_nulls) end_word = WordsFor(measure.present.BeforeWord(end_word));
  fragment::PackedInts& values = measure.values;
  values.count = std::min(64 * end_word, values.count) - first;
  const std::size_t begin = values.packing.BytesFor(first);
  const std::size_t end = begin + values.packing.BytesFor(values.count);
  const auto kept = MakeWorkArray<char>(end - begin + CheckedCopy::kSpareBytes);
  std::fill_n(std::copy(values.data + begin, values.data + end, kept.get()),
              CheckedCopy::kSpareBytes, 0);
  std::ranges::replace_if(
      measure.copies, [&](const auto& copy) { return copy.get() == values.data; }, kept);
  values.data = kept.get();
}

// What a copy of the level takes, or 0 if the run has none.
std::size_t LevelBytes(const fragment::Run& run, ColumnId id) {
  const pb::RunDimension* dimension = run.DimensionOf(id);
  if (dimension == nullptr) return 0;
  const pb::RunLevel& level =
      *std::ranges::find(dimension->levels(), std::to_underlying(id), &pb::RunLevel::column);
  return ((std::size_t{dimension->stored()} * level.bits()) +
          (std::size_t{level.labels().count()} * level.labels().width())) /
         8;
}

// The rest of a statement's memory is for its other lanes, and for what they find.
std::size_t MostBytes() { return MemoryShares::MostBytes() / 4; }

}  // namespace

void Stretches::Plan(std::span<const ColumnId> ids, std::span<const ColumnId> only_keys) {
  const fragment::Run* run = source_.part->run.get();
  // No code and label together take more.
  constexpr std::size_t kMostBytesARow = 12;
  if (run == nullptr || kMostBytesARow * run->rows() * ids.size() <= MostBytes()) return;
  std::size_t bytes = 0;
  for (const ColumnId id : ids) {
    const std::size_t own = LevelBytes(*run, id);
    if (own != 0 && bytes + own > MostBytes() && std::ranges::contains(only_keys, id)) {
      source_.columns[id] = {.id = id, .is_loaded = true, .is_deferred = true};
    } else {
      bytes += own;
    }
  }
  PlanMeasures(ids);
}

void Stretches::PlanMeasures(std::span<const ColumnId> ids) {
  const fragment::Run& run = *source_.part->run;
  std::vector<ColumnId> measures;
  std::size_t bytes = 0;
  for (const ColumnId id : ids) {
    const pb::RunMeasure* stored = run.MeasureOf(id);
    if (stored == nullptr) continue;
    measures.push_back(id);
    bytes += std::size_t{stored->values().count()} * stored->values().width() / 8;
  }
  if (bytes <= MostBytes()) return;
  measures_ = std::move(measures);
  words_ = std::max(WordsFor(run.rows()) * MostBytes() / bytes, WordsFor(kBlockRows));
  for (const ColumnId id : measures_) {
    source_.columns[id] = {.id = id, .is_loaded = true, .measure = fragment::MeasureView()};
  }
}

Status Stretches::Cover(const Block& block) {
  if (measures_.empty() || block.first_word + block.words <= end_word_) return {};
  return Load(block.first_word);
}

// The views stay where they are, since filters point to them.
Status Stretches::Load(std::size_t first_word) {
  end_word_ = std::min(first_word + words_, WordsFor(source_.part->run->rows()));
  source_.arrays.clear();
  source_.stretch = first_word;
  for (const ColumnId id : measures_) {
    std::optional<fragment::MeasureView>& measure = source_.columns[id].measure;
    measure = SC_TRY(source_.part->run->Measure(id));
    if (measure) Narrow(*measure, source_.ValuesBefore(*measure), end_word_);
  }
  return {};
}

}  // namespace shellcube::query::scan
