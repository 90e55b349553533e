#include "query/merge/repeats.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <ranges>

#include "query/cuboid/screen.h"

namespace shellcube::query {
namespace {

// Moves the listed hashes that have at most `rows` to the rest.
void Unlist(std::int64_t rows, Repeats& repeats) {
  std::erase_if(repeats.listed, [&](const Repeats::Hash& hash) {
    if (hash.rows > rows) return false;
    if (hash.rows > repeats.rest_rows) repeats.ties = 0;
    repeats.rest_rows = std::max(repeats.rest_rows, hash.rows);
    repeats.ties += hash.rows == repeats.rest_rows ? 1 : 0;
    return true;
  });
}

// Takes out most of the hashes that occur once, which spares sorting them, and returns how many.
std::int64_t DropSingles(ValueBag& bag) {
  if (!bag.tally.empty() || !bag.values.empty() || bag.loose.empty()) return 0;
  // A word's low half marks the places that some hash has, and its high half those that two have.
  constexpr std::size_t kHashesAWord = 4;
  const int bits = std::bit_width((bag.loose.size() / kHashesAWord) | 1);
  WorkVector<std::uint64_t> words(1UZ << bits);
  const auto place_of = [shift = 64 - 5 - bits](std::uint64_t hash) {
    return (hash * kHashFactor) >> shift;
  };
  for (const std::uint64_t place : bag.loose | std::views::transform(place_of)) {
    const std::uint64_t bit = std::uint64_t{1} << (place % 32);
    words[place / 32] |= bit | ((words[place / 32] & bit) << 32);
  }
  std::size_t kept = 0;
  for (std::int64_t* out = bag.loose.data(); const std::int64_t hash : bag.loose) {
    out[kept] = hash;
    kept += (words[place_of(hash) / 32] >> (32 + (place_of(hash) % 32))) & 1;
  }
  const auto singles = static_cast<std::int64_t>(bag.loose.size() - kept);
  bag.loose.resize(kept);
  return singles;
}

}  // namespace

Answer FindRepeats(const pb::Cuboid& census, Partial partial) {
  const pb::Screen::Repeats& asked = census.screen().repeats();
  ValueBag bag;
  if (GroupTable& rest = partial.tables[kRestSet]; rest.rows != 0) {
    bag = std::move(rest.aggregates[0].bags[0]);
  }
  const std::int64_t singles = DropSingles(bag);
  bag.Sort();
  Repeats found;
  for (const auto [value, rows] : std::views::zip(bag.values, bag.counts)) {
    if (rows > 1) found.listed.push_back({.value = value, .rows = rows});
  }
  found.ties = singles + std::ssize(bag.values) - std::ssize(found.listed);
  found.rest_rows = found.ties == 0 ? 0 : 1;
  Unlist(static_cast<std::int64_t>(asked.least_rows()) - 1, found);
  if (found.listed.size() > asked.most_listed()) {
    const auto last = found.listed.begin() + static_cast<std::ptrdiff_t>(asked.most_listed());
    std::ranges::nth_element(found.listed, last, std::greater(), &Repeats::Hash::rows);
    Unlist(last->rows, found);
  }

  AnswerTable table{.rows = found.listed.size() + 1,
                    .keys = std::vector<Column>(1),
                    .aggregates = std::vector<AnswerColumn>(2)};
  const auto add = [&](Value hash, std::int64_t rows, std::int64_t hashes) {
    table.keys[0].push_back(hash);
    table.aggregates[0].column.push_back(rows);
    table.aggregates[1].column.push_back(hashes);
  };
  for (const Repeats::Hash& hash : found.listed) add(hash.value, hash.rows, 1);
  add(std::nullopt, found.rest_rows, found.ties);
  Answer answer;
  answer.tables.push_back(std::move(table));
  return answer;
}

Result<Repeats> Repeats::Of(std::span<const Answer> answers) {
  Repeats all;
  for (const Answer& answer : answers) {
    if (answer.tables.size() != 1 || answer.tables[0].keys.size() != 1 ||
        answer.tables[0].aggregates.size() != 2) {
      return Fail(code::kProtocol, "a share of the repeated hashes has the wrong columns");
    }
    const AnswerTable& table = answer.tables[0];
    for (std::size_t row = 0; row < table.rows; ++row) {
      const std::int64_t rows = table.aggregates[0].column.values[row];
      if (const Value hash = table.keys[0][row]) {
        all.listed.push_back({.value = *hash, .rows = rows});
      } else if (rows >= all.rest_rows) {
        if (rows > std::exchange(all.rest_rows, rows)) all.ties = 0;
        all.ties += table.aggregates[1].column.values[row];
      }
    }
  }
  Unlist(all.rest_rows, all);
  std::ranges::sort(all.listed, std::greater(), &Hash::rows);
  return all;
}

void Repeats::Keep(std::size_t hashes) {
  if (hashes < listed.size()) Unlist(listed[hashes].rows - 1, *this);
}

}  // namespace shellcube::query
