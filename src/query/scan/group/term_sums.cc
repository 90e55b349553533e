#include "query/scan/group/term_sums.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <ranges>
#include <utility>

#include "fragment/fetch_queue.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "query/scan/group/term_sums.cc"
#include <hwy/foreach_target.h>
// foreach_target.h must come first.
#include <hwy/highway.h>

#include "fragment/mask-inl.h"

HWY_BEFORE_NAMESPACE();
namespace shellcube::query::scan::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;
using fragment::HWY_NAMESPACE::Lanes;
using fragment::HWY_NAMESPACE::LoadWidened;

// There are 64 indexes for each of the array's words. The lowest digit, whose stride is 1, sets
// them, and the others add to them. If it has tiles, it is of places, and gives entities from
// `first_tile` on.
void JoinDigit(const ArrayWords& array, std::uint16_t stride, std::uint32_t first_tile,
               std::uint16_t* HWY_RESTRICT indexes) {
  const Lanes<std::uint16_t> d;
  const auto for_width = [&]<class T>(T, auto join) HWY_ATTR {
    const T* data = static_cast<const T*>(array.data);
    const std::uint32_t first_word = array.first_word;
    fragment::Trickle trickle;
    for (std::size_t i = 0; const std::size_t word : std::span(array.words, array.size)) {
      trickle.Fetch<sizeof(T)>();
      const T* codes = data + (64 * (word - first_word));
#pragma GCC unroll 8
      for (std::size_t lane = 0; lane < 64; lane += hn::MaxLanes(d)) {
        std::uint16_t* at = indexes + (64 * i) + lane;
        hn::Store(join(i, LoadWidened(d, codes + lane), at), d, at);
      }
      ++i;
    }
  };
  const auto for_each = [&](auto join) HWY_ATTR {
    array.width == 1 ? for_width(std::uint8_t(), join) : for_width(std::uint16_t(), join);
  };
  if (const std::uint32_t* tiles = array.tiles) {
    for_each([=](std::size_t i, auto places, auto*) HWY_ATTR {
      return hn::Add(places, hn::Set(d, fragment::kTileEntities * (tiles[i] - first_tile)));
    });
  } else if (stride == 1) {
    for_each([](std::size_t, auto codes, auto*) HWY_ATTR { return codes; });
  } else {
    for_each([=](std::size_t, auto codes, const std::uint16_t* at)
                 HWY_ATTR { return hn::MulAdd(codes, hn::Set(d, stride), hn::Load(d, at)); });
  }
}

}  // namespace shellcube::query::scan::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace shellcube::query::scan {
namespace {

HWY_EXPORT(JoinDigit);

using fragment::kTileEntities;

constexpr std::size_t kWordsAStoredBlock = fragment::kBlockRows / 64;
constexpr std::size_t kWordsATile = kTileEntities / 64;
constexpr std::size_t kTilesAnIndex = (1 << 16) / kTileEntities;
// Their indexes leave most of the first-level cache to the tables.
constexpr std::size_t kWordsAtOnce = 16;
constexpr std::size_t kRowsAtOnce = 64 * kWordsAtOnce;
// Rows crowd into a few of a table's lines, which then stay in the first-level cache.
constexpr std::size_t kMostSharedTerms = 4096;

// Shorter ranges take longer to begin than their rows do to list.
constexpr std::size_t kRowsARange = 64;

// Lists where each range of set bits begins and ends, or nothing if there are more than `most`.
std::span<std::uint16_t> ListRanges(std::span<const Word> masks, std::size_t most,
                                    std::uint16_t* ends) {
  std::size_t size = 0;
  for (const auto [word, mask] : std::views::enumerate(masks)) {
    Word changes = mask ^ ((mask << 1) | (size % 2));
    if (size + std::popcount(changes) > 2 * most) return {};
    for (; changes != 0; changes &= changes - 1)
      ends[size++] = (64 * word) + std::countr_zero(changes);
  }
  if (size % 2 != 0) ends[size++] = 64 * masks.size();
  return {ends, size};
}

// The columns and tables of some words' sums.
template <class Term>
class Recipe {
 public:
  void AddTable(const Term* terms) {
    terms_[tables_++] = terms;
    stride_ = 1;
  }
  // For the last table.
  void AddDigit(const ArrayWords& array, std::size_t radix) {
    digits_[size_++] = {.array = array, .table = tables_ - 1, .stride = stride_};
    stride_ *= radix;
  }

  // Returns where the sums end.
  Term* Sum(std::span<const Word> masks, Term base, Term* out) const {
    Rows rows;  // NOLINT(*-member-init)
    for (std::size_t first = 0; first < masks.size(); first += kWordsAtOnce) {
      const std::size_t words = std::min(kWordsAtOnce, masks.size() - first);
      const std::size_t count = fragment::CountBits(&masks[first], words);
      if (count == 0) continue;
      for (auto [array, table, stride] : std::span(digits_).first(size_)) {
        const std::uint32_t first_tile = array.tiles != nullptr ? array.tiles[0] : 0;
        array.words += first;
        array.tiles += array.tiles != nullptr ? first : 0;
        array.size = words;
        HWY_DYNAMIC_DISPATCH(JoinDigit)(array, stride, first_tile, rows.indexes[table].data());
      }
      LookUpAll(masks.subspan(first, words), count, rows, base, out);
      out += count;
    }
    return out;
  }

 private:
  struct Digit {
    ArrayWords array;
    std::size_t table = 0;
    std::size_t stride = 0;
  };
  struct Rows {
    alignas(64) std::array<std::array<std::uint16_t, kRowsAtOnce>, kMostSummedLevels> indexes;
    std::array<std::uint16_t, kRowsAtOnce + fragment::kWriteAhead> chosen;
  };

  void LookUpAll(std::span<const Word> masks, std::size_t count, Rows& rows, Term base,
                 Term* out) const {
    static constexpr auto kLookUps = []<std::size_t... kTables>(std::index_sequence<kTables...>) {
      return std::array{
          std::pair(&Recipe::LookUp<kTables, true>, &Recipe::LookUp<kTables, false>)...};
    }(std::make_index_sequence<kMostSummedLevels + 1>());
    const auto [of_listed, of_range] = kLookUps[tables_];
    if (const std::span ends = ListRanges(masks, count / kRowsARange, rows.chosen.data());
        !ends.empty()) {
      for (std::size_t i = 0; i < ends.size(); i += 2) {
        (this->*of_range)(rows, ends[i], ends[i + 1] - ends[i], base, out);
        out += ends[i + 1] - ends[i];
      }
      return;
    }
    fragment::Positions(masks.data(), masks.size(), count, rows.chosen.data());
    (this->*of_listed)(rows, 0, count, base, out);
  }

  template <std::size_t kTables, bool kIsListed>
  void LookUp(const Rows& rows, std::size_t first, std::size_t count, Term base, Term* out) const {
    std::array<const Term*, kTables> terms{};
    std::copy_n(terms_.begin(), kTables, terms.begin());
    fragment::WhileFetching(count, [=, &rows](std::size_t i) {
      const std::size_t row = kIsListed ? rows.chosen[i] : first + i;
      Term sum = base;
#pragma GCC unroll 12
      for (std::size_t table = 0; table != kTables; ++table) {
        sum += terms[table][rows.indexes[table][row]];
      }
      asm("" : "+r"(sum));  // Vectors would only be filled and emptied a lane at a time.
      out[i] = sum;
    });
  }

  std::array<const Term*, kMostSummedLevels> terms_{};
  std::size_t tables_ = 0;
  std::array<Digit, kMostSummedLevels> digits_;
  std::size_t size_ = 0;
  std::size_t stride_ = 1;
};

}  // namespace

template <class Term>
void TermSums<Term>::Bind(std::vector<Level> levels, bool are_new) {
  levels_ = std::move(levels);
  parts_.clear();
  if (are_new) tables_.clear();
}

template <class Term>
std::span<const Term> TermSums<Term>::TermsOf(const Table& table) const {
  return table.sums.empty() ? levels_[table.levels[0]].terms : table.sums;
}

// Each level, from the largest down, joins the first table that has room for it.
template <class Term>
auto TermSums<Term>::TablesOf(std::uint32_t chosen) -> const Tables& {
  Tables& tables = tables_[chosen];
  if (!tables.empty()) return tables;
  std::vector<std::size_t> order;
  for (std::size_t level = 0; level < levels_.size(); ++level) {
    if (((chosen >> level) & 1) != 0) order.push_back(level);
  }
  std::ranges::sort(order, std::greater(), [&](auto level) { return levels_[level].terms.size(); });
  for (const std::size_t level : order) {
    const std::span terms = levels_[level].terms;
    const auto table = std::ranges::find_if(tables, [&](const Table& other) {
      return TermsOf(other).size() * terms.size() <= kMostSharedTerms;
    });
    if (table == tables.end()) {
      tables.push_back({.levels = {level}});
      continue;
    }
    const std::span lows = TermsOf(*table);
    WorkVector<Term> sums(lows.size() * terms.size());
    for (Term* sum = sums.data(); const Term high : terms) {
      for (const Term low : lows) *sum++ = high + low;
    }
    table->sums = std::move(sums);
    table->levels.push_back(level);
  }
  return tables;
}

template <class Term>
auto TermSums<Term>::Prepare(const Source& source, std::size_t part) -> Part& {
  parts_.resize(source.entities.slice.parts().size());
  Part& own = parts_[part];
  if (own.of_rows != nullptr) return own;
  std::uint32_t by_row = 0;
  std::uint32_t by_entity = 0;
  for (const auto [number, level] : std::views::enumerate(levels_)) {
    const std::optional<fragment::LevelView>& view = level.column->parts[part].level;
    if (view && level.terms.size() > 1) {
      (view->is_by_entity ? by_entity : by_row) |= 1U << number;
    } else {
      own.of_missing += level.terms[0];
    }
  }
  own.of_rows = &TablesOf(by_row);
  own.of_entities = &TablesOf(by_entity);
  if (by_entity == 0) return own;
  for (const fragment::Fragment& fragment : source.entities.slice.parts()[part].fragments) {
    own.has_tile.resize(std::max(own.has_tile.size(), fragment.tile_ends.size()));
  }
  own.entity_sums = MakeWorkArray<Term>(kTileEntities * own.has_tile.size());
  return own;
}

template <class Term>
void TermSums<Term>::SumEntities(Source& source, std::size_t part, std::uint32_t tile) {
  std::array<std::uint32_t, kWordsATile> words{};
  std::ranges::iota(words, kWordsATile * tile);
  Recipe<Term> recipe;
  for (const Table& table : *parts_[part].of_entities) {
    recipe.AddTable(TermsOf(table).data());
    for (const std::size_t level : table.levels) {
      const auto [column, terms] = levels_[level];
      recipe.AddDigit({.data = source.ByEntity(*column, part),
                       .width = column->parts[part].level->width,
                       .words = words.data()},
                      terms.size());
    }
  }
  std::array<Word, kWordsATile> all{};
  all.fill(~Word{0});
  recipe.Sum(all, 0, &parts_[part].entity_sums[kTileEntities * tile]);
}

template <class Term>
Term* TermSums<Term>::SumRows(const Selection& selection, const Strip& strip, Term* out) {
  const Block& block = selection.block();
  Source& source = block.source;
  const std::size_t part = source.pieces()[strip.piece].part;
  Part& own = Prepare(source, part);
  Recipe<Term> recipe;
  for (const Table& table : *own.of_rows) {
    recipe.AddTable(TermsOf(table).data());
    for (const std::size_t level : table.levels) {
      source.Read(*levels_[level].column, block, strip, selection.mask(),
                  [&](ArrayWords array, std::size_t) {
                    array.tiles = nullptr;
                    recipe.AddDigit(array, levels_[level].terms.size());
                  });
    }
  }
  if (own.entity_sums) {
    for (const std::uint32_t tile : std::span(block.tiles + strip.begin, block.tiles + strip.end)) {
      if (own.has_tile[tile] != 0) continue;
      SumEntities(source, part, tile);
      own.has_tile[tile] = 1;
    }
    recipe.AddTable(&own.entity_sums[kTileEntities * block.tiles[strip.begin]]);
    source.Read(source.places(), block, strip, selection.mask(),
                [&](const ArrayWords& array, std::size_t) { recipe.AddDigit(array, 1); });
  }
  return recipe.Sum({selection.mask() + strip.begin, selection.mask() + strip.end}, own.of_missing,
                    out);
}

template <class Term>
void TermSums<Term>::Read(Selection& selection, Term* out) {
  const Block& block = selection.block();
  for (auto [piece, begin, last] : block.strips) {
    while (begin < last) {
      const auto is_near = [&](std::uint32_t word) {
        return block.numbers[word] / kWordsAStoredBlock ==
                   block.numbers[begin] / kWordsAStoredBlock &&
               block.tiles[word] - block.tiles[begin] < kTilesAnIndex;
      };
      const std::uint32_t end =
          *std::ranges::partition_point(std::views::iota(begin, last), is_near);
      out = SumRows(selection, {.piece = piece, .begin = begin, .end = end}, out);
      begin = end;
    }
  }
}

template class TermSums<std::uint32_t>;
template class TermSums<std::uint64_t>;

}  // namespace shellcube::query::scan
#endif
