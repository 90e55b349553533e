#include "query/scan/group/row_hashes.h"

#include <algorithm>
#include <ranges>

#include "base/bytes.h"
#include "query/cuboid/screen.h"
#include "query/scan/values.h"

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

RowHashes::RowHashes(const pb::Screen& screen) : dropped_bits_(screen.dropped_bits()) {
  const WorkVector<std::uint64_t> weights = WeightsOf(screen);
  for (const auto& [key, weight] : std::views::zip(screen.keys(), weights)) {
    keys_.push_back({.expr = &key.expr(), .digits = &key, .weight = weight});
  }
}

RowHashes::RowHashes(const pb::Cuboid& cuboid) {
  for (const std::uint32_t key : cuboid.sets(0).keys()) {
    keys_.push_back({.expr = &cuboid.keys(static_cast<int>(key)), .weight = Mix(key + 1)});
  }
}

std::uint64_t RowHashes::Key::TermOf(Value value) {
  if (digits == nullptr) return value ? Mix(*value + weight) : weight;
  if (!numbering) numbering.emplace(*digits);
  return weight * numbering->Number(value);
}

bool RowHashes::Key::Bind(Source& source) {
  level = source.Find(*expr);
  if (level != nullptr && !level->is_level) level = nullptr;
  const std::size_t known = terms.size();
  const auto book = level != nullptr ? level->codebook : fragment::kNoCodebook;
  const bool are_kept = std::exchange(codebook, book) == book && book != fragment::kNoCodebook;
  if (!are_kept) terms.clear();
  if (level != nullptr) {
    for (std::size_t code = terms.size(); code < level->labels.size; ++code) {
      terms.push_back(TermOf(level->labels[code]));
    }
    return !are_kept || terms.size() != known;
  }
  if (digits != nullptr && !reader) reader.emplace(*expr, ValueNumbering(*digits));
  if (reader) reader->Bind(source);
  return known != 0;
}

Status RowHashes::Key::AddTo(std::span<std::uint64_t> hashes, Selection& selection) {
  if (level != nullptr) {
    auto* codes = Take<std::uint32_t>(hashes.size());
    selection.ReadCodes(*level, codes);
    for (const std::uint64_t* own = terms.data(); std::uint64_t& hash : hashes)
      hash += own[*codes++];
    return {};
  }
  if (!reader) {
    const Column values = SC_TRY(EvaluateRows(*expr, selection));
    for (std::size_t row = 0; row < hashes.size(); ++row) hashes[row] += TermOf(values[row]);
    return {};
  }
  const std::uint32_t* numbers = SC_TRY(reader->Read(selection));
  for (const std::uint64_t own = weight; std::uint64_t& hash : hashes) hash += own * *numbers++;
  return {};
}

void RowHashes::Bind(Source& source) {
  bool has_changed = false;
  std::vector<TermSums<std::uint64_t>::Level> levels;
  for (Key& key : keys_) {
    has_changed |= key.Bind(source);
    key.is_summed = key.codebook != fragment::kNoCodebook && levels.size() < kMostSummedLevels;
    if (key.is_summed) levels.push_back({.column = key.level, .terms = key.terms});
  }
  sums_.Bind(std::move(levels), has_changed);
}

Result<std::span<const std::uint64_t>> RowHashes::Read(Selection& selection) {
  const std::span hashes(Take<std::uint64_t>(selection.size()), selection.size());
  sums_.Read(selection, hashes.data());
  for (Key& key : keys_) {
    if (!key.is_summed) SC_TRY(key.AddTo(hashes, selection));
  }
  if (dropped_bits_ == 0) return hashes;
  const std::uint64_t kept_bits = ~std::uint64_t{0} << dropped_bits_;
  for (std::uint64_t& hash : hashes) hash &= kept_bits;
  return hashes;
}

}  // namespace shellcube::query::scan
