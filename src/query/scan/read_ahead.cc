#include "query/scan/read_ahead.h"

#include <algorithm>

#include "fragment/fetch_queue.h"

namespace shellcube::query::scan {
namespace {

using fragment::FetchLater;
using fragment::FetchNow;
using fragment::RankedBits;

constexpr std::size_t kRankRows = 64 * RankedBits::kStepWords;

template <class Fetch>
void FetchRows(const BlockArray& array, std::size_t begin, std::size_t end, Fetch fetch) {
  if (begin == end) return;
  if (array.marks.words != nullptr) {
    begin = array.marks.ranks[begin / kRankRows];
    end = array.marks.ranks[(end - 1) / kRankRows + 1];
  }
  const char* first = static_cast<const char*>(array.data) + begin * array.bits_each / 8;
  for (std::size_t plane = 0; plane < array.planes; ++plane) {
    fetch(first + plane * array.stride, (end - begin) * array.bits_each / 8);
  }
}

void Read(const Block& block, BlockArray array) {
  if (array.data == nullptr) return;
  std::vector<BlockArray>& arrays = block.source.arrays;
  const auto known = std::ranges::find_if(arrays, [&](const BlockArray& other) {
    return other.data == array.data && other.planes >= array.planes;
  });
  if (known != arrays.end()) {
    known->was_read = true;
    return;
  }
  FetchRows(array, 64 * block.first_word, 64 * (block.first_word + block.words), FetchNow);
  FetchRows(array, block.next_begin, block.next_end, FetchLater);
  array.was_read = true;
  arrays.push_back(array);
}

}  // namespace

void BeginBlock(const Block& block) {
  fragment::FetchRest();
  std::erase_if(block.source.arrays, [](const BlockArray& array) { return !array.was_read; });
  for (BlockArray& array : block.source.arrays) {
    array.was_read = false;
    FetchRows(array, block.next_begin, block.next_end, FetchLater);
  }
}

void ReadAhead(const Block& block, const fragment::LevelView& level) {
  Read(block, {.data = level.stored.words});
  Read(block, {.data = level.planes.first,
               .planes = level.planes.bits,
               .stride = sizeof(fragment::Word) * level.planes.stride,
               .marks = level.stored});
}

void ReadAhead(const Block& block, const fragment::MeasureView& measure, bool with_values) {
  Read(block, {.data = measure.present.words});
  if (!with_values || block.source.stretch) return;
  Read(block, {.data = measure.values.data,
               .bits_each = measure.values.packing.width,
               .marks = measure.skips_nulls ? measure.present : RankedBits()});
}

void ReadSegmentsAhead(const Block& block, bool with_entities) {
  const Slice::Part& part = *block.source.part;
  Read(block, {.data = part.segment_starts.words});
  if (!with_entities) return;
  for (const auto* halves : {&part.low_halves, &part.high_halves}) {
    Read(block, {.data = halves->data(), .bits_each = 16, .marks = part.segment_starts});
  }
}

void ReadMembersAhead(const fragment::LevelView& level) {
  constexpr std::size_t kFirstFew = 256;
  for (const fragment::PackedInts& table : {level.labels, level.zones}) {
    FetchNow(table.data, table.packing.BytesFor(std::min(table.count, kFirstFew)));
  }
  FetchNow(level.starts.words, 1);
  FetchNow(level.starts.ranks, 1);
}

void ReadRanksAhead(const RankedBits& bits, std::size_t rows) {
  if (bits.ranks != nullptr) FetchNow(bits.ranks, sizeof(*bits.ranks) * rows / kRankRows);
}

}  // namespace shellcube::query::scan
