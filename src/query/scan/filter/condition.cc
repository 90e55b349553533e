#include "query/scan/filter/condition.h"

#include <algorithm>

#include "base/work.h"
#include "query/scan/filter/run_filter.h"
#include "query/scan/values.h"

namespace shellcube::query::scan {
namespace {

using Kind = Condition::Kind;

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
  if (kind == Kind::kColumnInSet) {
    set.emplace(expr->set());
    codes_ = std::make_shared<std::atomic<std::shared_ptr<const CodeSet>>>();
  }
  if (kind == Kind::kAnd || kind == Kind::kOr || kind == Kind::kNot) {
    for (const pb::Expr& part : expr->args()) parts.emplace_back(&part);
  }
}

std::shared_ptr<const CodeSet> Condition::CodesOf(const fragment::LevelView& level) const {
  std::shared_ptr<const CodeSet> codes = codes_->load();
  if (codes && codes->Serves(level)) return codes;
  codes = std::make_shared<const CodeSet>(level, *set);
  if (level.codebook != nullptr) codes_->store(codes);
  return codes;
}

bool Condition::RulesOut(const fragment::Run& run) const {
  if (kind == Kind::kAnd) {
    return std::ranges::any_of(parts, [&](const Condition& part) { return part.RulesOut(run); });
  }
  if (kind != Kind::kColumnInSet) return false;
  const auto labels = run.KnownBounds(static_cast<ColumnId>(expr->args(0).value()));
  if (!labels || (labels->has_null && expr->set().has_null())) return false;
  const auto& ends = expr->set().bounds();
  const auto next = std::ranges::lower_bound(ends, labels->low);
  return next == ends.end() || ((next - ends.begin()) % 2 == 0 && *next > labels->high);
}

Filter::Filter(const Condition& condition, Source& source)
    : condition_(&condition), source_(&source) {
  if (condition.expr == nullptr) return;
  parts_.resize(source.pieces().back().part + 1);
  is_ruled_out_.resize(parts_.size());
  for (std::size_t part = 0; part < parts_.size() && !source.is_of_entities; ++part) {
    const fragment::Run* run = source.entities.slice.parts()[part].run.get();
    is_ruled_out_[part] = run != nullptr && condition.RulesOut(*run);
  }
}

Filter::Filter(Filter&&) noexcept = default;
Filter& Filter::operator=(Filter&&) noexcept = default;
Filter::~Filter() = default;

const RunFilter& Filter::For(std::size_t part) const {
  if (!parts_[part]) {
    parts_[part] = std::make_unique<RunFilter>(*condition_, *source_, part);
    parts_[part]->UseIndexes(*source_, part, *parts_[part]);
  }
  return *parts_[part];
}

bool Filter::Skips(Piece piece) const {
  if (parts_.empty()) return false;
  return is_ruled_out_[piece.part] || For(piece.part).On(piece.fragment) == Verdict::kNone;
}

Status Filter::Apply(const Block& block, Word* mask) const {
  if (parts_.empty()) return {};
  for (const auto [piece, begin, end] : block.strips) {
    const Strip strip{.piece = piece, .end = end - begin};
    const Block own{.source = block.source,
                    .strips = {&strip, 1},
                    .numbers = block.numbers + begin,
                    .tiles = block.tiles + begin,
                    .words = strip.end};
    // Kernels may write past a mask's end.
    const ScratchFrame frame;
    Word* copy = Take<Word>(own.words);
    std::copy_n(mask + begin, own.words, copy);
    SC_TRY(For(source_->pieces()[piece].part).Apply(own, copy));
    std::copy_n(copy, own.words, mask + begin);
  }
  return {};
}

Result<std::size_t> Filter::Narrow(std::uint32_t piece, std::span<std::uint32_t> numbers,
                                   std::uint32_t* tiles, Word* masks) const {
  Strip strip{.piece = piece, .end = static_cast<std::uint32_t>(numbers.size())};
  const auto [part, fragment] = source_->pieces()[piece];
  if (!source_->is_of_entities && source_->entities.slice.parts()[part].removed) {
    strip.end = DropEmptyWords(numbers.data(), tiles, masks, strip.end);
  }
  if (parts_.empty()) return strip.end;
  for (const RunFilter& conjunct : For(part).Conjuncts()) {
    if (strip.end == 0) break;
    if (conjunct.On(fragment) == Verdict::kAll) continue;
    SC_TRY(conjunct.Apply({.source = *source_,
                           .strips = {&strip, 1},
                           .numbers = numbers.data(),
                           .tiles = tiles,
                           .words = strip.end},
                          masks));
    strip.end = DropEmptyWords(numbers.data(), tiles, masks, strip.end);
  }
  return strip.end;
}

}  // namespace shellcube::query::scan
