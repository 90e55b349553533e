#include "query/scan/group/row_hashes.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "base/bytes.h"
#include "fragment/fetch_queue.h"
#include "query/cuboid/screen.h"
#include "query/scan/values.h"

namespace shellcube::query::scan {
namespace {

// Rows crowd into a few of a table's lines, which then stay in the first-level cache.
constexpr std::size_t kMostSharedTerms = 8192;

struct LookUp {
  const std::uint64_t* terms;
  const std::uint32_t* indexes;
};

template <std::size_t kCount, bool kIsFirst>
void AddTerms(const LookUp* look_ups, std::span<std::uint64_t> hashes) {
  std::array<LookUp, kCount> own{};
  std::copy_n(look_ups, kCount, own.begin());
  fragment::WhileFetching(hashes.size(), [own, out = hashes.data()](std::size_t row) {
    std::uint64_t hash = kIsFirst ? 0 : out[row];
    for (const auto [terms, indexes] : own) hash += terms[indexes[row]];
    asm("" : "+r"(hash));  // Vectors would only be filled and emptied a lane at a time.
    out[row] = hash;
  });
}

template <bool kIsFirst>
constexpr std::array kAddTerms{AddTerms<0, kIsFirst>, AddTerms<1, kIsFirst>, AddTerms<2, kIsFirst>,
                               AddTerms<3, kIsFirst>, AddTerms<4, kIsFirst>, AddTerms<5, kIsFirst>};

}  // namespace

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
  const auto* book = level != nullptr ? level->codebook : nullptr;
  const bool are_kept = std::exchange(codebook, book) == book && book != nullptr;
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
  for (Key& key : keys_) has_changed |= key.Bind(source);
  if (has_changed) MakeTables();
}

// Each key, from the largest down, joins the first table that has room for it.
void RowHashes::MakeTables() {
  std::vector<Key*> levels;
  for (Key& key : keys_) {
    if (key.level != nullptr) levels.push_back(&key);
  }
  std::ranges::sort(levels, std::greater(), [](const Key* key) { return key->terms.size(); });
  tables_.clear();
  const auto terms_of = [](const Table& table) -> auto& {
    return table.terms.empty() ? table.keys[0]->terms : table.terms;
  };
  for (Key* key : levels) {
    const auto table = std::ranges::find_if(tables_, [&](const Table& other) {
      return terms_of(other).size() * key->terms.size() <= kMostSharedTerms;
    });
    if (table == tables_.end()) {
      tables_.push_back({.keys = {key}});
      continue;
    }
    WorkVector<std::uint64_t> terms(terms_of(*table).size() * key->terms.size());
    for (std::uint64_t* sum = terms.data(); const std::uint64_t high : terms_of(*table)) {
      for (const std::uint64_t low : key->terms) *sum++ = high + low;
    }
    table->terms = std::move(terms);
    table->keys.push_back(key);
  }
}

Result<std::span<const std::uint64_t>> RowHashes::Read(Selection& selection) {
  const std::size_t rows = selection.size();
  const std::span hashes(Take<std::uint64_t>(rows), rows);
  {
    const ScratchFrame frame;
    auto* codes = Take<std::uint32_t>(rows);
    std::span look_ups(Take<LookUp>(tables_.size()), tables_.size());
    for (auto [table, look_up] : std::views::zip(tables_, look_ups)) {
      auto* indexes = Take<std::uint32_t>(rows);
      selection.ReadCodes(*table.keys[0]->level, indexes);
      for (const Key* key : table.keys | std::views::drop(1)) {
        selection.ReadCodes(*key->level, codes);
        const auto radix = static_cast<std::uint32_t>(key->terms.size());
        JoinIndexes({.low = codes, .high = indexes, .stride = radix}, rows, indexes);
      }
      look_up = {(table.terms.empty() ? table.keys[0]->terms : table.terms).data(), indexes};
    }
    for (bool is_first = true; is_first || !look_ups.empty(); is_first = false) {
      const std::size_t count = std::min(look_ups.size(), kAddTerms<true>.size() - 1);
      (is_first ? kAddTerms<true> : kAddTerms<false>)[count](look_ups.data(), hashes);
      look_ups = look_ups.subspan(count);
    }
  }
  for (Key& key : keys_) {
    if (key.level == nullptr) SC_TRY(key.AddTo(hashes, selection));
  }
  if (dropped_bits_ == 0) return hashes;
  const std::uint64_t kept_bits = ~std::uint64_t{0} << dropped_bits_;
  for (std::uint64_t& hash : hashes) hash &= kept_bits;
  return hashes;
}

}  // namespace shellcube::query::scan
