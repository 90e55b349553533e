#include "query/scan/filter/run_filter.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <ranges>

#include "base/work.h"
#include "fragment/row_index.h"
#include "query/scan/values.h"

namespace shellcube::query::scan {
namespace {

using fragment::kTileEntities;
using fragment::WordsFor;
using Kind = Condition::Kind;

// Each takes its own comparisons, so more are looked up by value.
constexpr int kMostComparedRanges = 6;
constexpr double kFormulaCost = 32;
// What an index takes: to be found, for each listed row, for each word of a code's bitmap, and for
// each word of the result.
constexpr double kIndexNs = 1000;
constexpr double kListedRowNs = 0.7;
constexpr double kBitmapWordNs = 0.5;
constexpr double kResultWordNs = 0.7;
// The codes that are asked for have about so many times their share of the rows.
constexpr double kUsualSkew = 4;

Word* Copy(const Word* mask, std::size_t words) {
  Word* copy = Take<Word>(words);
  std::copy_n(mask, words, copy);
  return copy;
}

void MatchMask(const Word* __restrict passing, std::span<const std::uint32_t> numbers,
               Word* __restrict masks, Word flip = 0) {
  const std::size_t count = numbers.size();
#pragma GCC unroll 4
  for (std::size_t i = 0; i < count; ++i) masks[i] &= passing[numbers[i]] ^ flip;
}

bool IsCached(const fragment::Run& run, ColumnId column) {
  std::vector<std::uint32_t> fragments(run.fragments().size());
  std::ranges::iota(fragments, 0);
  std::vector<std::string_view> missing;
  run.ListMissing(column, fragments, missing);
  return missing.empty();
}

Verdict Opposite(Verdict verdict) { return static_cast<Verdict>(2 - std::to_underlying(verdict)); }

// Calls use(block, mask) for so few words at a time that any of their rows can be a Selection.
template <class Use>
Status InSmallBlocks(const Block& block, Word* mask, Use use) {
  constexpr std::size_t kRows = 4096;
  for (std::size_t begin = 0, end = 0; begin < block.words; begin = end) {
    for (std::size_t rows = 0; end < block.words && rows < kRows; ++end) {
      rows += std::popcount(mask[end]);
    }
    const ScratchFrame frame;
    const Strip strip{.piece = block.strips[0].piece,
                      .end = static_cast<std::uint32_t>(end - begin)};
    const Block some{.source = block.source,
                     .strips = {&strip, 1},
                     .numbers = block.numbers + begin,
                     .tiles = block.tiles + begin,
                     .words = strip.end};
    Selection selection(some, mask + begin);
    if (selection.size() == 0) continue;
    std::copy_n(selection.MaskWhere(SC_TRY(use(selection))), some.words, mask + begin);
  }
  return {};
}

// The first of the integers from `low` to `high` for which `is_past` holds, or else high + 1.
template <class IsPast>
Int128 FirstWhere(Int128 low, Int128 high, IsPast is_past) {
  for (++high; low < high;) {
    const Int128 middle = low + ((high - low) / 2);
    is_past(middle) ? high = middle : low = middle + 1;
  }
  return low;
}

}  // namespace

RunFilter::RunFilter(const Condition& condition, Source& source, std::size_t part)
    : condition_(&condition),
      verdicts_(source.is_of_entities ? 1 : source.entities.slice.parts()[part].fragments.size(),
                Verdict::kSome) {
  CheckpointNowAndThen();
  if (condition.kind == Kind::kColumnInSet) {
    BindColumn(source, part);
  } else if (condition.kind != Kind::kOfEntity && condition.kind != Kind::kAny) {
    BindParts(source, part);
  } else if (const WorkVector<Word>* passing = source.Passing(*condition.expr)) {
    BindEntities(*passing, source.entities.size());
  } else {
    cost_ = kFormulaCost;
    can_fail_ = true;
  }
}

bool RunFilter::UseIndexes(Source& source, std::size_t part, const RunFilter& whole) {
  if (test_ == Test::kCodes) return UseIndex(source, part, whole);
  bool has_used = false;
  for (RunFilter& each : parts_) has_used |= each.UseIndexes(source, part, whole);
  if (has_used) OrderParts();
  return has_used;
}

bool RunFilter::UseIndex(Source& source, std::size_t part, const RunFilter& whole) {
  const fragment::Run& run = *source.entities.slice.parts()[part].run;
  const fragment::LevelView& level = *column_->parts[part].level;
  const std::span codes = codes_->few();
  if (run.indexes() == nullptr || codes.empty() || source.bitmaps_left == 0) return false;

  double words = 0;
  double spared_ns = -kIndexNs;
  for (const auto [number, fragment] : std::views::enumerate(run.fragments())) {
    const bool is_read = On(number) == Verdict::kSome && whole.On(number) == Verdict::kSome;
    const auto own = static_cast<double>(WordsFor(fragment.rows));
    words += own;
    spared_ns += own * ((is_read ? codes_->WordNs(level.width) : 0) - kResultWordNs);
  }
  const double likely_rows = kUsualSkew * std::min(share_, 1 - share_) * 64 * words;
  const double likely_ns = std::min(kListedRowNs * likely_rows,
                                    kBitmapWordNs * words * static_cast<double>(codes.size()));
  if (likely_ns >= spared_ns) return false;
  // Making an index mustn't wait for a disk.
  const auto is_in_memory = [&] {
    return source.entities.has_parts == nullptr || IsCached(run, column_->id);
  };
  const auto index =
      run.indexes()->Get(column_->id, level, run.fragments(), spared_ns - likely_ns, is_in_memory);
  if (!index) return false;
  const auto [rows, listed_rows, bitmaps] = index->Measure(codes);
  const double marking_ns = (kListedRowNs * static_cast<double>(listed_rows)) +
                            (kBitmapWordNs * words * static_cast<double>(bitmaps));
  if (marking_ns >= spared_ns) return false;

  --source.bitmaps_left;
  test_ = Test::kBitmap;
  is_inverted_ = codes_->is_inverted();
  first_words_.reserve(verdicts_.size() + 1);
  first_words_.push_back(0);
  for (const fragment::Fragment& fragment : run.fragments()) {
    first_words_.push_back(first_words_.back() + WordsFor(fragment.rows));
  }
  bitmap_.resize(first_words_.back());
  index->Mark(codes, bitmap_.data());
  source.stats.bytes_read += (4 * listed_rows) + (sizeof(Word) * bitmap_.size() * bitmaps);
  if (rows == 0) std::ranges::fill(verdicts_, is_inverted_ ? Verdict::kAll : Verdict::kNone);
  const double marked = static_cast<double>(rows) / static_cast<double>(run.rows());
  share_ = is_inverted_ ? 1 - marked : marked;
  cost_ = 1.0 / 8;
  return true;
}

void RunFilter::BindParts(Source& source, std::size_t part) {
  const Kind kind = condition_->kind;
  test_ = kind == Kind::kAnd ? Test::kAll : (kind == Kind::kOr ? Test::kAny : Test::kNot);
  const bool is_and = test_ == Test::kAll;
  std::ranges::fill(verdicts_, is_and ? Verdict::kAll : Verdict::kNone);
  parts_.reserve(condition_->parts.size());
  for (const Condition& each : condition_->parts) {
    const RunFilter& added = parts_.emplace_back(each, source, part);
    for (auto [own, its] : std::views::zip(verdicts_, added.verdicts_)) {
      own = is_and ? std::min(own, its) : std::max(own, its);
    }
    if (is_and && std::ranges::max(verdicts_) == Verdict::kNone) return;
  }
  if (test_ == Test::kNot) std::ranges::transform(verdicts_, verdicts_.begin(), Opposite);
  JoinEntities(source.entities.size());
  if (test_ != Test::kEntities) OrderParts();
}

void RunFilter::OrderParts() {
  const bool is_and = test_ == Test::kAll;
  cost_ = 0;
  double all = 1;  // The share that passes every part of an AND, or fails every other kind's.
  for (const RunFilter& each : parts_) {
    cost_ += each.cost_;
    can_fail_ |= each.can_fail_;
    all *= is_and ? each.share_ : 1 - each.share_;
  }
  share_ = test_ == Test::kAny ? 1 - all : all;
  is_clustered_ = std::ranges::all_of(parts_, &RunFilter::is_clustered_);
  if (!std::ranges::is_sorted(parts_, {}, &RunFilter::Rank)) {
    std::ranges::stable_sort(parts_, {}, &RunFilter::Rank);
  }
}

// All that is known of each entity then takes one look at each row.
void RunFilter::JoinEntities(std::size_t entities) {
  const auto is_of_entity = [](const RunFilter& part) { return part.test_ == Test::kEntities; };
  const auto first = std::ranges::find_if(parts_, is_of_entity);
  if (first == parts_.end()) return;
  WorkVector<Word> all = std::move(first->entities_);
  const auto others = std::ranges::subrange(first + 1, parts_.end());
  for (const RunFilter& other : others | std::views::filter(is_of_entity)) {
    std::ranges::transform(all, other.entities_, all.begin(),
                           [&](Word a, Word b) { return test_ == Test::kAll ? a & b : a | b; });
  }
  parts_.erase(std::ranges::remove_if(others, is_of_entity).begin(), parts_.end());
  if (parts_.size() > 1) {
    std::ranges::fill(first->verdicts_, Verdict::kSome);
    return first->BindEntities(std::move(all), entities);
  }
  if (test_ == Test::kNot) std::ranges::transform(all, all.begin(), std::bit_not());
  parts_.clear();
  BindEntities(std::move(all), entities);
}

// Later parts are spared only the words that have no row left. Parts that can fail go last, so none
// moves ahead of a part that guards it.
double RunFilter::Rank() const {
  if (can_fail_) return std::numeric_limits<double>::infinity();
  double emptied = 1 - share_;
  for (int rows = 1; rows < 64 && !is_clustered_; rows *= 2) emptied *= emptied;
  return cost_ / (emptied + 0.01);
}

void RunFilter::BindColumn(Source& source, std::size_t part) {
  column_ = &source.Get(static_cast<ColumnId>(condition_->expr->args(0).value()));
  const SliceColumn::InPart& own = source.View(*column_, part);
  if (own.level) return BindLevel(source, part, *own.level);
  if (own.measure && own.measure->low <= own.measure->high) return BindMeasure(*own.measure);
  std::ranges::fill(verdicts_, condition_->set->has_null() ? Verdict::kAll : Verdict::kNone);
}

void RunFilter::BindLevel(Source& source, std::size_t part, const fragment::LevelView& level) {
  test_ = Test::kCodes;
  codes_ = condition_->CodesOf(level);
  cost_ = static_cast<double>(level.width);
  share_ = codes_->share();
  std::span<const std::uint32_t> before;
  for (std::size_t fragment = 0; fragment < verdicts_.size(); ++fragment) {
    const std::span members = level.MembersIn(fragment);
    const bool is_same = members.data() == before.data() && members.size() == before.size();
    verdicts_[fragment] = fragment > 0 && is_same ? verdicts_[fragment - 1] : codes_->On(members);
    is_clustered_ |= members.size() < level.members.size() / 2;
    before = members;
  }
  if (!level.is_by_entity || !std::ranges::contains(verdicts_, Verdict::kSome)) return;

  std::size_t tiles = 0;
  for (const fragment::Fragment& fragment : source.entities.slice.parts()[part].fragments) {
    tiles = std::max(tiles, fragment.tile_ends.size());
  }
  WorkVector<std::uint32_t> words(tiles * kTileEntities / 64);
  std::ranges::iota(words, 0);
  WorkVector<Word> passing(words.size(), ~Word{0});
  codes_->Match({.data = source.ByEntity(*column_, part),
                 .width = level.width,
                 .words = words.data(),
                 .size = words.size()},
                passing.data());
  BindEntities(std::move(passing), source.entities.size());
}

void RunFilter::BindMeasure(const fragment::MeasureView& measure) {
  const auto& bounds = condition_->expr->set().bounds();
  cost_ = static_cast<double>(measure.width);
  test_ = bounds.size() > 2 * kMostComparedRanges ? Test::kValues : Test::kRanges;
  if (test_ == Test::kValues) return;

  const bool is_wide = measure.width == 8;
  const std::uint64_t base = is_wide ? 0 : measure.base;
  const std::uint64_t step = is_wide ? 1 : measure.step;
  // NULL's element is a step below the least value, so its distance from a value may pass 64 bits.
  const auto element_of = [&, low = static_cast<std::uint64_t>(measure.low)](std::int64_t stored) {
    return is_wide ? Int128{stored} : Int128{(low - base) / step} + ((stored - low) / step);
  };
  const auto value_of = [&](Int128 element) {
    const auto stored = static_cast<std::int64_t>(base + (step * element));
    return measure.divisor == 0 ? stored
                                : EncodeDouble(static_cast<double>(stored) / measure.divisor);
  };
  // Only elements that aren't NULL are between these.
  const Int128 least = element_of(measure.low);
  const Int128 most = element_of(measure.high);
  // Where NULL passes, the ranges are of the values that fail.
  is_inverted_ = condition_->set->has_null();
  const auto add = [&](Int128 begin, Int128 end) {
    if (begin < end) ranges_.emplace_back(begin, end - 1 - begin);
  };
  Int128 next = least;
  for (int i = 0; i < bounds.size(); i += 2) {
    const Int128 begin = FirstWhere(next, most, [&](auto at) { return value_of(at) >= bounds[i]; });
    const Int128 end =
        FirstWhere(begin, most, [&](auto at) { return value_of(at) > bounds[i + 1]; });
    is_inverted_ ? add(next, begin) : add(begin, end);
    next = end;
  }
  if (is_inverted_) add(next, most + 1);
  if (measure.has_nulls && least <= measure.null && measure.null <= most) {
    test_ = Test::kValues;
  } else if (ranges_.empty()) {
    std::ranges::fill(verdicts_, is_inverted_ ? Verdict::kAll : Verdict::kNone);
  } else if (!measure.has_nulls && ranges_[0].span == most - least) {
    std::ranges::fill(verdicts_, is_inverted_ ? Verdict::kNone : Verdict::kAll);
  }
}

void RunFilter::BindEntities(WorkVector<Word> passing, std::size_t entities) {
  test_ = Test::kEntities;
  entities_ = std::move(passing);
  entities_.resize(WordsFor(entities + kTileEntities) + fragment::kWriteAhead);
  const std::size_t count = fragment::CountBits(entities_.data(), WordsFor(entities));
  if (count == 0) std::ranges::fill(verdicts_, Verdict::kNone);
  cost_ = 1;
  share_ = std::min(1.0, static_cast<double>(count) / static_cast<double>(entities + 1));
  is_clustered_ = false;
}

std::span<const RunFilter> RunFilter::Conjuncts() const {
  return test_ == Test::kAll ? parts_ : std::span<const RunFilter>(this, 1);
}

Status RunFilter::Apply(const Block& block, Word* mask) const {
  CheckpointNowAndThen();
  Source& source = block.source;
  const Strip& strip = block.strips[0];
  const auto [run, fragment] = source.pieces()[strip.piece];
  const Verdict verdict = verdicts_[fragment];
  if (verdict == Verdict::kNone) std::fill_n(mask, block.words, 0);
  if (verdict != Verdict::kSome) return {};
  const ScratchFrame frame;
  switch (test_) {
    case Test::kBitmap:
      MatchMask(&bitmap_[first_words_[fragment]], {block.numbers, block.words}, mask,
                is_inverted_ ? ~Word{0} : 0);
      return {};
    case Test::kAll:
      for (const RunFilter& part : parts_) {
        if (!fragment::HasBits(mask, block.words)) break;
        SC_TRY(part.Apply(block, mask));
      }
      return {};
    case Test::kNot:
      return ClearMatches(block, mask);
    case Test::kAny: {
      Word* failing = Copy(mask, block.words);
      SC_TRY(ClearMatches(block, failing));
      fragment::Intersect(mask, failing, true, block.words, mask);
      return {};
    }
    case Test::kCodes: {
      const auto match = [&](const ArrayWords& array, Word* some) { codes_->Match(array, some); };
      if (packed_.Apply(*column_->parts[run].level, match, block, mask)) return {};
      source.Read(*column_, block, strip, mask,
                  [&](const ArrayWords& array, auto at) { match(array, mask + at); });
      return {};
    }
    case Test::kRanges:
      if (packed_.Apply(*column_->parts[run].measure, ranges_, is_inverted_, block, mask))
        return {};
      source.Read(*column_, block, strip, mask, [&](const ArrayWords& array, auto at) {
        MatchRanges(array, ranges_, is_inverted_, mask + at);
      });
      return {};
    case Test::kValues:
      ApplyValues(block, mask);
      return {};
    case Test::kEntities:
      ApplyEntities(block, mask);
      return {};
    case Test::kFormula:
      return ApplyFormula(block, mask);
  }
  std::unreachable();
}

Status RunFilter::ClearMatches(const Block& block, Word* mask) const {
  for (const RunFilter& part : parts_) {
    if (!fragment::HasBits(mask, block.words)) break;
    const ScratchFrame frame;
    Word* matches = Copy(mask, block.words);
    SC_TRY(part.Apply(block, matches));
    fragment::Intersect(mask, matches, true, block.words, mask);
  }
  return {};
}

void RunFilter::ApplyValues(const Block& block, Word* mask) const {
  SliceColumn& measure = *block.source.Find(condition_->expr->args(0));
  SC_CHECK(InSmallBlocks(block, mask, [&](Selection& selection) -> Result<const Word*> {
    const Values read = selection.ReadMeasure(measure, Nulls::kDropped);
    const std::size_t words = WordsFor(selection.size());
    Word* marks = Take<Word>(words);
    condition_->set->Mark(read.values, marks);
    if (read.dropped == 0) return marks;
    Word* passes = Take<Word>(words);
    fragment::Deposit(marks, 0, read.present, words, passes);
    for (std::size_t w = 0; w < words && condition_->set->has_null(); ++w) {
      passes[w] |= ~read.present[w];
    }
    return passes;
  }));
}

void RunFilter::ApplyEntities(const Block& block, Word* mask) const {
  Source& source = block.source;
  if (source.is_of_entities) {
    return MatchMask(entities_.data(), {block.numbers, block.words}, mask);
  }
  source.Read(source.places(), block, block.strips[0], mask, [&](const ArrayWords& array, auto at) {
    MatchEntities(array, entities_.data(), mask + at);
  });
}

Status RunFilter::ApplyFormula(const Block& block, Word* mask) const {
  return InSmallBlocks(block, mask, [&](Selection& selection) -> Result<const Word*> {
    const Formula& formula = FormulaFor(*condition_->expr, selection);
    return WhereTrue(SC_TRY(EvaluateVector(formula, selection)), selection.size());
  });
}

}  // namespace shellcube::query::scan
