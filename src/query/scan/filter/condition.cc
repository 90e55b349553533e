#include "query/scan/filter/condition.h"

#include <algorithm>
#include <limits>
#include <numeric>

#include "base/work.h"
#include "query/cuboid/building.h"
#include "query/scan/read_ahead.h"
#include "query/scan/values.h"

namespace shellcube::query::scan {
namespace {

using fragment::WordsFor;
using Kind = Condition::Kind;

// Parts that can fail cost the most, so sorting never moves one ahead of a part that guards it.
constexpr int kListCost = 0;
constexpr int kLevelCost = 1;
constexpr int kEntityCost = 2;
constexpr int kMeasureCost = 3;
constexpr int kAnyCost = 4;

Word* Copy(const Word* mask, std::size_t words) {
  Word* copy = Take<Word>(words);
  std::copy_n(mask, words, copy);
  return copy;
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

bool ReadsOnlyId(const pb::Expr& expr) {
  bool reads_id = false;
  const auto reads_other = [&](this const auto& self, const pb::Expr& part) -> bool {
    reads_id |= IsEntity(part);
    return (part.op() == pb::Expr::COLUMN && !IsEntity(part)) ||
           part.op() == pb::Expr::ENTITY_AGGREGATE || std::ranges::any_of(part.args(), self);
  };
  return !reads_other(expr) && reads_id;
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
  Checkpoint();
  kind = KindOf(*expr);
  if (kind == Kind::kColumnInSet) set.emplace(expr->set());
  if (kind == Kind::kAnd || kind == Kind::kOr || kind == Kind::kNot) {
    for (const pb::Expr& part : expr->args()) parts.emplace_back(&part);
  }
}

Filter::Filter(const Condition& condition, Source& source) : Filter(condition, source, AsPart()) {
  if (source.part == nullptr) {
    skipped_ = {On(0) == Verdict::kNone};
    Arrange(source, {});
    return;
  }
  const std::span<const std::uint32_t> ends = source.entities.slice.FragmentEnds(*source.part);
  skipped_.resize(ends.size());
  if (condition.expr == nullptr) return;
  JudgeLevels(ends.size());
  WorkVector<std::uint32_t> scanned(ends.size());
  std::adjacent_difference(ends.begin(), ends.end(), scanned.begin());
  for (std::size_t fragment = 0; fragment < ends.size(); ++fragment) {
    if (On(fragment) != Verdict::kNone) continue;
    skipped_[fragment] = true;
    scanned[fragment] = 0;
  }
  Arrange(source, scanned);
}

Filter::Filter(const Condition& condition, Source& source, AsPart /*tag*/)
    : condition_(&condition) {
  Checkpoint();
  parts_.reserve(condition.parts.size());
  for (const Condition& part : condition.parts) parts_.push_back(Filter(part, source, AsPart()));
  if (condition.kind == Kind::kAnd) JoinLevels();
  if (condition.kind == Kind::kAnd) JoinEntities();
  if (condition.kind == Kind::kColumnInSet) BindColumn(source);
  if (condition.kind == Kind::kOfEntity)
    BindEntities(PassingEntities(*condition.expr, source.entities));
  if (condition.kind == Kind::kAny) BindAny(source);
}

// A drill-down names a member at each level, and the finest can test for them all.
void Filter::JoinLevels() {
  for (auto part = parts_.begin(); part != parts_.end();) {
    const auto absorbs = [&](const Filter& other) {
      return &other != &*part && other.level_ && other.level_->Absorb(*part->level_);
    };
    part = part->level_ && std::ranges::any_of(parts_, absorbs) ? parts_.erase(part) : part + 1;
  }
}

// A cohort's criteria are then looked up once for each segment.
void Filter::JoinEntities() {
  const auto is_of_entity = [](const Filter& part) { return !part.entities_.empty(); };
  const auto first = std::ranges::find_if(parts_, is_of_entity);
  if (first == parts_.end()) return;
  WorkVector<Word>& all = first->entities_;
  for (auto part = first + 1; part != parts_.end();) {
    if (is_of_entity(*part)) {
      fragment::Intersect(all.data(), part->entities_.data(), false, all.size(), all.data());
      first->verdict_ = std::min(first->verdict_, part->verdict_);
    }
    part = is_of_entity(*part) ? parts_.erase(part) : part + 1;
  }
}

void Filter::JudgeLevels(std::size_t fragments) {
  Checkpoint();
  if (level_) level_->JudgeFragments(fragments);
  for (Filter& part : parts_) part.JudgeLevels(fragments);
}

void Filter::Arrange(const Source& source, std::span<const std::uint32_t> scanned) {
  Checkpoint();
  if (level_ && level_->TryLists(source, scanned)) cost_ = kListCost;
  for (Filter& part : parts_) {
    part.Arrange(source, scanned);
    cost_ = std::max(cost_, part.cost_);
  }
  if (!std::ranges::is_sorted(parts_, {}, &Filter::cost_)) {
    std::ranges::stable_sort(parts_, {}, &Filter::cost_);
  }
}

void Filter::Confine(Source& source) const {
  if (level_) level_->Confine(source);
  if (condition_->kind != Kind::kAnd) return;
  for (const Filter& part : parts_) part.Confine(source);
}

void Filter::BindColumn(Source& source) {
  RunColumn& column = *source.Find(condition_->expr->args(0));
  SC_CHECK(!column.is_deferred);
  if (column.level) {
    level_ = std::make_unique<LevelFilter>(column, *condition_->set);
    cost_ = kLevelCost;
  } else if (column.measure) {
    measure_ = &*column.measure;
    cost_ = kMeasureCost;
  } else {
    verdict_ = condition_->set->has_null() ? Verdict::kAll : Verdict::kNone;
  }
}

// A test of the id alone, such as a hashed sample's, is made once for each entity. If that fails,
// only the rows can tell whether one reaches the failure.
void Filter::BindAny(const Source& source) {
  cost_ = kAnyCost;
  if (source.part == nullptr || !ReadsOnlyId(*condition_->expr)) return;
  const Entities& entities = source.entities;
  const Result<Column> passes = Evaluate(*condition_->expr, entities.size(),
                                         [&](const pb::Expr&) -> auto& { return entities.ids(); });
  if (!passes) return;
  WorkVector<Word> bits(WordsFor(entities.size()) + fragment::kWriteAhead);
  for (std::size_t i = 0; i < entities.size(); ++i)
    bits[i / 64] |= Word{passes->values[i] != 0} << (i % 64);
  BindEntities(std::move(bits));
}

void Filter::BindEntities(WorkVector<Word> passing) {
  entities_ = std::move(passing);
  if (!fragment::HasBits(entities_.data(), entities_.size() - fragment::kWriteAhead))
    verdict_ = Verdict::kNone;
  cost_ = kEntityCost;
}

Verdict Filter::On(std::size_t fragment) const {
  CheckpointNowAndThen();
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
  Checkpoint();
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
      fragment::Intersect(mask, failing, true, block.words, mask);
      return {};
    }
    case Kind::kColumnInSet:
      if (level_) return level_->Apply(block, mask);
      SC_TRY(block.source.Load(*block.source.Find(condition_->expr->args(0))));
      ApplyMeasure(block, mask);
      return {};
    case Kind::kOfEntity:
    case Kind::kAny:
      if (entities_.empty()) return ApplyAny(block, mask);
      ApplyEntities(block, mask);
      return {};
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
    fragment::Intersect(mask, matches, true, block.words, mask);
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
  const std::size_t first = (64 * block.first_word) - block.source.ValuesBefore(*measure_);
  return measure_->values.Match(first, bounds[0], bounds[1], block.words, passes);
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
    fragment::Intersect(mask, read.dropped == 0 ? mask : present, false, block.words, passes);
    fragment::Deposit(marks, 0, passes, block.words, passes);
  }
  // Where NULL passes, `passes` becomes the rows that fail.
  const bool nulls_pass = present != nullptr && condition_->set->has_null();
  if (present != nullptr) fragment::Intersect(present, passes, nulls_pass, block.words, passes);
  fragment::Intersect(mask, passes, nulls_pass, block.words, mask);
}

void Filter::ApplyEntities(const Block& block, Word* mask) const {
  Selection selection(block, mask);
  if (const Slice::Part* part = block.source.part) {
    const Window window = Window::Of(part->segment_starts, block);
    if (64 * window.words < 2 * selection.size() && part->high_halves.empty()) {
      const std::uint16_t* owners = part->low_halves.data() + 64 * window.first_word;
      Word* segments = Take<Word>(window.words);
      fragment::LookUpBits(entities_, owners, window.words, segments);
      Word* rows = Take<Word>(block.words);
      SpreadSegments(segments, window, part->segment_starts.words + block.first_word, block.words,
                     rows);
      fragment::Intersect(mask, rows, false, block.words, mask);
      return;
    }
  }
  auto* owners = Take<std::uint32_t>(selection.size());
  selection.ReadEntities(owners);
  const Word* rows = BitsWhere(selection.size(), [=, passes = entities_.data()](std::size_t i) {
    return fragment::TestBit(passes, owners[i]);
  });
  fragment::Deposit(rows, 0, mask, block.words, mask);
}

Status Filter::ApplyAny(const Block& block, Word* mask) const {
  Selection selection(block, mask);
  const Vector passes = SC_TRY(EvaluateVector(FormulaFor(*condition_->expr, selection), selection));
  fragment::Deposit(WhereTrue(passes, selection.size()), 0, mask, block.words, mask);
  return {};
}

}  // namespace shellcube::query::scan
