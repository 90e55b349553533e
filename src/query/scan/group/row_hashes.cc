#include "query/scan/group/row_hashes.h"

#include <algorithm>
#include <ranges>

namespace shellcube::query::scan {

Flagged Flagged::Of(const std::uint8_t* flags, std::span<const std::uint64_t> hashes) {
  const std::size_t chosen = hashes.size();
  Word* bits = Take<Word>(fragment::WordsFor(chosen));
  FlagsToBits(flags, chosen, bits);
  if (chosen % 64 != 0) bits[chosen / 64] &= (Word{1} << (chosen % 64)) - 1;
  const std::span<const std::uint16_t> rows = ListBits(bits, chosen);
  auto* own = Take<std::uint64_t>(rows.size());
  std::ranges::transform(rows, own, [all = hashes.data()](std::size_t row) { return all[row]; });
  return {.bits = bits, .rows = rows, .hashes = {own, rows.size()}};
}

RowHashes::RowHashes(std::vector<KeyReader> keys, std::span<const std::uint64_t> radices,
                     std::uint32_t dropped_bits)
    : keys_(std::move(keys)), digits_(keys_.size()), radix_(radices), dropped_bits_(dropped_bits) {}

void RowHashes::Bind(Source& source) {
  for (KeyReader& key : keys_) key.Bind(source);
}

Result<std::span<const std::uint64_t>> RowHashes::Read(Selection& selection) {
  for (auto [key, digits] : std::views::zip(keys_, digits_)) {
    digits.numbers = SC_TRY(key.Read(selection));
  }
  const std::span hashes(Take<std::uint64_t>(selection.size()), selection.size());
  for (std::size_t first = 0; first < hashes.size(); first += MixedRadix::kMostRows) {
    const std::size_t rows = std::min(MixedRadix::kMostRows, hashes.size() - first);
    radix_.Hash(digits_, first, rows, &hashes[first]);
  }
  if (dropped_bits_ == 0) return hashes;
  const std::uint64_t kept_bits = ~std::uint64_t{0} << dropped_bits_;
  for (std::uint64_t& hash : hashes) hash &= kept_bits;
  return hashes;
}

}  // namespace shellcube::query::scan
