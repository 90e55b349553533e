#include "query/scan/stretches.h"

#include <algorithm>
#include <bit>
#include <cstdint>
#include <utility>

#include "base/checked_copy.h"
#include "base/memory_shares.h"

namespace shellcube::query::scan {
namespace {

using fragment::WordsFor;

// Drops the values that no block of these words of rows can read. The rest keep their indexes.
void Narrow(fragment::MeasureView& measure, std::size_t first_word, std::size_t end_word) {
  if (measure.skips_nulls) {
    first_word = (std::max<std::size_t>(measure.present.BeforeWord(first_word), 1) - 1) / 64;
    end_word = WordsFor(measure.present.BeforeWord(end_word));
  }
  fragment::PackedInts& values = measure.values;
  const std::size_t begin = values.packing.BytesFor(64 * first_word);
  const std::size_t end = values.packing.BytesFor(std::min(64 * end_word, values.count));
  const auto kept = MakeWorkArray<char>(end - begin + CheckedCopy::kSpareBytes);
  std::fill_n(std::copy(values.data + begin, values.data + end, kept.get()),
              CheckedCopy::kSpareBytes, 0);
  std::erase_if(measure.copies, [&](const auto& copy) { return copy.get() == values.data; });
  measure.copies.push_back(kept);
  values.data = std::bit_cast<const char*>(std::bit_cast<std::uintptr_t>(kept.get()) - begin);
}

}  // namespace

Status Stretches::Open(std::span<const ColumnId> ids) {
  const fragment::Run* run = source_.part->run.get();
  if (run == nullptr) return source_.Open(ids);
  const auto& stored = run->directory().measures();
  // The rest of a statement's memory is for its other lanes, and for what they find.
  const std::size_t most_bytes = MemoryShares::MostBytes() / 4;
  if (8 * run->rows() * ids.size() <= most_bytes) return source_.Open(ids);

  std::vector<ColumnId> measures;
  std::vector<ColumnId> others;
  std::size_t bytes = 0;
  for (const ColumnId id : ids) {
    const auto found = std::ranges::find(stored, std::to_underlying(id), &pb::RunMeasure::column);
    (found == stored.end() ? others : measures).push_back(id);
    if (found != stored.end())
      bytes += std::size_t{found->values().count()} * found->values().width() / 8;
  }
  if (bytes <= most_bytes) return source_.Open(ids);
  measures_ = std::move(measures);
  words_ = std::max(WordsFor(run->rows()) * most_bytes / bytes, WordsFor(kBlockRows));
  SC_TRY(source_.Open(others));
  return Load(0);
}

Status Stretches::Cover(const Block& block) {
  if (measures_.empty() || block.first_word + block.words <= end_word_) return {};
  return Load(block.first_word);
}

// The views stay where they are, since filters point to them.
Status Stretches::Load(std::size_t first_word) {
  end_word_ = std::min(first_word + words_, WordsFor(source_.part->run->rows()));
  source_.arrays.clear();
  for (const ColumnId id : measures_) {
    std::optional<fragment::MeasureView>& measure = source_.columns[id].measure;
    measure = SC_TRY(source_.part->run->Measure(id));
    if (measure) Narrow(*measure, first_word, end_word_);
  }
  return {};
}

}  // namespace shellcube::query::scan
