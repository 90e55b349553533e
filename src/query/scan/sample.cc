#include "query/scan/sample.h"

#include "base/bytes.h"

namespace shellcube::query::scan {
namespace {

std::uint64_t Draw(const pb::Sample& sample, const Slice::Part& part) {
  std::uint64_t draw = sample.seed();
  const auto& checksums = part.run->directory().section_checksums();
  for (const std::uint64_t checksum : checksums) draw += checksum;
  return Mix(draw);
}

}  // namespace

std::uint32_t HalfOf(const pb::Sample& sample, const Slice& slice) {
  const std::uint64_t draw = Draw(sample, slice.parts().front());
  const std::uint64_t lot = draw % (std::uint64_t{2} << sample.slice_halvings());
  return lot < 2 ? lot + 1 : 0;
}

const Word* SampleRows(const pb::Sample& sample, const Selection& selection) {
  const Block& block = selection.block();
  // A block's own rows and place tell it from all others well enough.
  std::uint64_t state = Mix(Mix(Mix(sample.seed() + block.first_word) + selection.size()) +
                            block.source.entities.size());
  Word* mask = Take<Word>(block.words);
  for (std::size_t w = 0; w < block.words; ++w) {
    Word word = selection.mask()[w];
    for (std::uint32_t i = 0; i < sample.row_halvings(); ++i) word &= Mix(++state);
    mask[w] = word;
  }
  return mask;
}

}  // namespace shellcube::query::scan
