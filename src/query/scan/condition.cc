#include "query/scan/condition.h"

#include <algorithm>
#include <limits>

#include "query/scan/read_ahead.h"
#include "query/scan/values.h"

namespace shellcube::query::scan {
namespace {

using fragment::WordsFor;
using Kind = Condition::Kind;

// Parts that can fail cost the most, so sorting never moves one ahead of a part that guards it.
constexpr int kLevelCost = 1;
constexpr int kEntityCost = 2;
constexpr int kMeasureCost = 3;
constexpr int kAnyCost = 4;

Word* Copy(const Word* mask, std::size_t words) {
  Word* copy = Take<Word>(words);
  std::copy_n(mask, words, copy);
  return copy;
}

void Remove(const Word* bits, std::size_t words, Word* mask) {
  for (std::size_t w = 0; w < words; ++w) mask[w] &= ~bits[w];
}

// A bit for each of `count` things.
template <class Test>
Word* BitsWhere(std::size_t count, Test test) {
  auto* flags = Take<std::uint8_t>(count);
  for (std::size_t i = 0; i < count; ++i) flags[i] = test(i);
  Word* bits = Take<Word>(WordsFor(count));
  FlagsToBits(flags, count, bits);
  return bits;
}

Kind KindOf(const pb::Expr& expr) {
  if (IsOfEntity(expr)) return Kind::kOfEntity;
  switch (expr.op()) {
    case pb::Expr::AND:
      return Kind::kAnd;
    case pb::Expr::OR:
      return Kind::kOr;
    case pb::Expr::NOT:
      return Kind::kNot;
    case pb::Expr::IN_SET:
      return expr.args(0).op() == pb::Expr::COLUMN ? Kind::kColumnInSet : Kind::kAny;
    default:
      return Kind::kAny;
  }
}

}  // namespace

Condition::Condition(const pb::Expr* expr) : expr(expr) {
  if (expr == nullptr) return;
  kind = KindOf(*expr);
  if (kind == Kind::kColumnInSet) set.emplace(expr->set());
  if (kind == Kind::kAnd || kind == Kind::kOr || kind == Kind::kNot) {
    for (const pb::Expr& part : expr->args()) parts.emplace_back(&part);
  }
}

Filter::Filter(const Condition& condition, Source& source) : condition_(&condition) {
  for (const Condition& part : condition.parts) {
    cost_ = std::max(cost_, parts_.emplace_back(part, source).cost_);
  }
  std::ranges::stable_sort(parts_, {}, &Filter::cost_);
  if (condition.kind == Kind::kColumnInSet) BindColumn(source);
  if (condition.kind == Kind::kOfEntity) BindEntities(source.entities);
  if (condition.kind != Kind::kAny) return;
  cost_ = kAnyCost;
  if (BucketFilter::Handles(*condition.expr)) {
    buckets_ = std::make_unique<BucketFilter>(*condition.expr, source);
  }
}

void Filter::BindColumn(Source& source) {
  const RunColumn& column = *source.Find(condition_->expr->args(0));
  if (column.level) {
    level_ = std::make_unique<LevelFilter>(*column.level, *condition_->set,
                                           source.part->run->fragment_ends().size());
    cost_ = kLevelCost;
  } else if (column.measure) {
    measure_ = &*column.measure;
    cost_ = kMeasureCost;
  } else {
    verdict_ = condition_->set->has_null() ? Verdict::kAll : Verdict::kNone;
  }
}

void Filter::BindEntities(const Entities& entities) {
  const Column passes = EvaluateEntities(*condition_->expr, entities);
  entities_.assign(passes.values.begin(), passes.values.end());
  if (std::ranges::count(entities_, 0) == std::ssize(entities_)) verdict_ = Verdict::kNone;
  cost_ = kEntityCost;
}

Verdict Filter::On(std::size_t fragment) const {
  switch (condition_->kind) {
    case Kind::kAnd: {
      Verdict least = Verdict::kAll;
      for (const Filter& part : parts_) least = std::min(least, part.On(fragment));
      return least;
    }
    case Kind::kOr: {
      Verdict most = Verdict::kNone;
      for (const Filter& part : parts_) most = std::max(most, part.On(fragment));
      return most;
    }
    case Kind::kNot:
      return static_cast<Verdict>(2 - std::to_underlying(parts_[0].On(fragment)));
    default:
      return level_ ? level_->On(fragment) : verdict_;
  }
}

Status Filter::Apply(const Block& block, Word* mask) const {
  if (verdict_ == Verdict::kNone) std::fill_n(mask, block.words, 0);
  if (verdict_ != Verdict::kSome) return {};
  const ScratchFrame frame;
  switch (condition_->kind) {
    case Kind::kAnd:
      return ApplyAll(block, mask);
    case Kind::kNot:
      return ClearMatches(block, mask);
    case Kind::kOr: {
      Word* failing = Copy(mask, block.words);
      SC_TRY(ClearMatches(block, failing));
      Remove(failing, block.words, mask);
      return {};
    }
    case Kind::kColumnInSet:
      level_ ? level_->Apply(block, mask) : ApplyMeasure(block, mask);
      return {};
    case Kind::kOfEntity:
      ApplyEntities(block, mask);
      return {};
    case Kind::kAny:
      return buckets_ ? buckets_->Apply(block, mask) : ApplyAny(block, mask);
  }
  std::unreachable();
}

Status Filter::ApplyAll(const Block& block, Word* mask) const {
  for (const Filter& part : parts_) {
    if (!fragment::HasBits(mask, block.words)) break;
    SC_TRY(part.Apply(block, mask));
  }
  return {};
}

Status Filter::ClearMatches(const Block& block, Word* mask) const {
  for (const Filter& part : parts_) {
    if (!fragment::HasBits(mask, block.words)) break;
    const ScratchFrame frame;
    Word* matches = Copy(mask, block.words);
    SC_TRY(part.Apply(block, matches));
    Remove(matches, block.words, mask);
  }
  return {};
}

// Compares every row where it lies. Returns whether that suits the measure and the set.
bool Filter::MatchMeasure(const Selection& selection, Word* passes) const {
  const Block& block = selection.block();
  const auto& bounds = condition_->expr->set().bounds();
  using Limits = std::numeric_limits<std::int64_t>;
  if (bounds.empty() || (bounds[0] == Limits::min() && bounds[1] == Limits::max())) {
    ReadAhead(block, *measure_, false);
    std::fill_n(passes, block.words, bounds.empty() ? 0 : ~Word{0});
    return true;
  }
  if (bounds.size() != 2 || measure_->skips_nulls || measure_->divisor != 0 ||
      selection.size() < 4 * block.words) {
    return false;
  }
  ReadAhead(block, *measure_, true);
  block.source.stats.bytes_read += 8 * block.words * measure_->values.packing.width;
  return measure_->values.Match(64 * block.first_word, bounds[0], bounds[1], block.words, passes);
}

void Filter::ApplyMeasure(const Block& block, Word* mask) const {
  const Selection selection(block, mask);
  const Word* present = measure_->present.words;
  if (present != nullptr) present += block.first_word;
  Word* passes = Take<Word>(block.words);
  if (!MatchMeasure(selection, passes)) {
    const Values read = selection.ReadMeasure(*measure_, Nulls::kKeptIfQuicker);
    Word* marks = Take<Word>(block.words);
    condition_->set->Mark(read.values, marks);
    for (std::size_t w = 0; w < block.words; ++w) {
      passes[w] = read.dropped == 0 ? mask[w] : mask[w] & present[w];
    }
    fragment::Deposit(marks, 0, passes, block.words, passes);
  }
  const Word null_passes = condition_->set->has_null() ? ~Word{0} : 0;
  for (std::size_t w = 0; w < block.words; ++w) {
    mask[w] &=
        present == nullptr ? passes[w] : (passes[w] & present[w]) | (null_passes & ~present[w]);
  }
}

void Filter::ApplyEntities(const Block& block, Word* mask) const {
  const std::uint8_t* passes = entities_.data();
  Selection selection(block, mask);
  if (const Slice::Part* part = block.source.part) {
    const Window window = Window::Of(part->segment_starts, block);
    if (64 * window.words < 2 * selection.size() && part->high_halves.empty()) {
      const std::uint16_t* owners = part->low_halves.data() + 64 * window.first_word;
      const Word* segments =
          BitsWhere(64 * window.words, [=](std::size_t i) { return passes[owners[i]]; });
      Word* rows = Take<Word>(block.words);
      SpreadSegments(segments, window, part->segment_starts.words + block.first_word, block.words,
                     rows);
      for (std::size_t w = 0; w < block.words; ++w) mask[w] &= rows[w];
      return;
    }
  }
  auto* owners = Take<std::uint32_t>(selection.size());
  selection.ReadEntities(owners);
  const Word* rows = BitsWhere(selection.size(), [=](std::size_t i) { return passes[owners[i]]; });
  fragment::Deposit(rows, 0, mask, block.words, mask);
}

Status Filter::ApplyAny(const Block& block, Word* mask) const {
  Selection selection(block, mask);
  const Vector passes = SC_TRY(EvaluateVector(FormulaFor(*condition_->expr, selection), selection));
  fragment::Deposit(WhereTrue(passes, selection.size()), 0, mask, block.words, mask);
  return {};
}

}  // namespace shellcube::query::scan
