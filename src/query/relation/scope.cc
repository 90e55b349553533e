#include "query/relation/scope.h"

#include <format>

#include "base/bytes.h"
#include "base/work.h"
#include "query/expression/vector_kernels.h"
#include "query/relation/exchange.h"
#include "query/relation/kernels.h"
#include "query/relation/list_index.h"
#include "query/relation/operators.h"
#include "query/relation/sorted_rows.h"
#include "query/scan/scratch.h"

namespace shellcube::query::relation {
namespace {

using pb::Expr;
using pb::Step;

// A few columns of so many rows, and their sort's, fit the second-level cache.
constexpr std::size_t kPieceRows = 4096;
// A piece whose rows pass this is given up, unless it has one owner. Skew seldom makes 64 times the
// rows that were expected.
constexpr std::size_t kMostPieceRows = 64 * kPieceRows;
// What a step needs for each row beside its columns: owners, an order, and words to sort.
constexpr std::size_t kOverheadBytes = 32;
constexpr std::size_t kChunkRows = 4096;  // Formulas work in scratch memory.
// It never leaves InPieces.
constexpr std::string_view kTooManyRows = "53290";

// Calls take(first, count, result) for each chunk of the rows.
template <class Take>
Status ForEachChunk(const Formula& formula, absl::FunctionRef<Field(const Expr&)> read,
                    std::size_t rows, Take take) {
  std::vector<Field> fields;
  for (const Expr* leaf : formula.leaves()) fields.push_back(read(*leaf));
  std::vector<Vector> leaves(fields.size());
  for (std::size_t first = 0; first < rows; first += kChunkRows) {
    if (first != 0) Checkpoint();
    const scan::ScratchFrame frame;
    const std::size_t count = std::min(kChunkRows, rows - first);
    std::ranges::transform(fields, leaves.begin(), [&](const Field& field) {
      return Vector{.values = &field.values[first],
                    .present = field.nulls ? PresentBits(&field.nulls[first], count) : nullptr};
    });
    take(first, count, SC_TRY(formula.Run(leaves, count)));
  }
  return {};
}

Result<Indexes> SelectWith(const Formula& formula, absl::FunctionRef<Field(const Expr&)> read,
                           std::size_t rows) {
  Indexes chosen(rows);
  std::uint32_t* out = chosen.data();
  SC_TRY(ForEachChunk(formula, read, rows, [&](std::size_t first, std::size_t count, Vector holds) {
    out += ListRows(WhereTrue(holds, count), count, first, out);
  }));
  chosen.Shrink(out - chosen.data());
  return chosen;
}

}  // namespace

std::size_t Pace::owners() const {
  return static_cast<std::size_t>(std::max(1.0, kPieceRows * owners_ / rows_));
}

void Pace::Note(std::size_t owners, std::size_t most_rows) {
  constexpr double kKept = 0.75;  // One heavy owner slows only the next few pieces.
  owners_ = (kKept * owners_) + static_cast<double>(owners);
  rows_ = (kKept * rows_) + static_cast<double>(std::max(owners, most_rows));
}

Context::Context(const Plan& plan, std::size_t memory_limit_bytes)
    : plan(plan), memory_limit_bytes(memory_limit_bytes), kept(plan.steps().size()) {}

Context::~Context() = default;

Status Context::Admit(std::uint64_t rows, std::size_t columns) {
  Checkpoint();
  if (cancelled->load(std::memory_order_relaxed)) {
    return Fail(code::kCancelled, "the query was cancelled");
  }
  const bool fits = rows < kMostRows && rows * (kOverheadBytes + 9 * columns) <= memory_limit_bytes;
  if (piece_.may_split && (!fits || rows > kMostPieceRows)) return Fail(kTooManyRows, {});
  if (!fits) {
    return Fail(code::kOutOfMemory,
                std::format("one entity, or one value of the keys of a join or a window, has at "
                            "least {} rows, which need "
                            "more than the query's {} MiB of memory on a node",
                            rows, memory_limit_bytes >> 20),
                "Filter or group the sides before joining them, or shorten the series.");
  }
  piece_.most_rows = std::max<std::size_t>(piece_.most_rows, rows);
  return {};
}

Result<bool> Context::InPieces(std::size_t total, Pace& pace, Computer compute, Taker take) {
  for (std::size_t first = 0, count = pace.owners(); first < total;) {
    count = std::min(count, total - first);
    const Piece outer = std::exchange(piece_, {.may_split = count > 1});
    Result<Rows> rows = compute(first, count);
    const std::size_t most_rows = std::exchange(piece_, outer).most_rows;
    if (!rows && rows.error().Is(kTooManyRows)) {
      count = (count + 3) / 4;
      continue;
    }
    if (!SC_TRY(take(SC_TRY(std::move(rows)), first))) return false;
    pace.Note(count, most_rows);
    first += std::exchange(count, pace.owners());
  }
  return true;
}

Scope::Scope(Context& context) : context_(context), owners_(1) {}

Scope::Scope(Context& context, Array<std::int64_t> ids, Sources sources)
    : context_(context), owners_(ids.size()), ids_(std::move(ids)), sources_(sources) {}

Scope::Scope(Scope& parent, std::size_t step, const Rows& all, std::size_t first, std::size_t count)
    : context_(parent.context_),
      owners_(count),
      root_(parent.root_),
      parent_(&parent),
      outer_step_(step),
      outer_(all.Part(first, count)),
      rows_before_(&all.owners[first] - std::ranges::lower_bound(all.owners, all.owners[first])),
      entities_(parent.entities_ ? Take(parent.entities_, outer_.owners) : outer_.owners) {}

Status Scope::Admit(std::uint64_t rows, const StepPlan& step) const {
  return context_.Admit(rows, step.needed_count);
}

bool Scope::IsShared(std::size_t index) const {
  const StepPlan& plan = step(index);
  if (context_.is_careful && plan.can_fail) return false;
  return root_ != this ? plan.outers.empty() : plan.is_constant && sources_;
}

Result<Rows> Scope::Constant(std::size_t index) {
  std::optional<Rows>& rows = context_.kept[index].constant;
  if (rows) return *rows;
  Pace pace;
  SC_TRY(context_.InPieces(
      1, pace, [&](std::size_t, std::size_t) { return Scope(context_).Run(index); },
      [&](Rows all, std::size_t) {
        rows = std::move(all);
        return true;
      }));
  return *rows;
}

Status Scope::PrepareToShare(std::size_t index) {
  if (root_ != this) return {};
  std::vector<bool> is_reached(index + 1);
  is_reached[index] = true;
  for (std::size_t at = index + 1; at-- > 0;) {
    const StepPlan& plan = step(at);
    if (!is_reached[at] || plan.is_constant) continue;
    if (plan.outers.empty() && !(context_.is_careful && plan.can_fail)) {
      known_.try_emplace(at, SC_TRY(Run(at)));
      continue;
    }
    for (const std::size_t input : plan.message->inputs()) is_reached[input] = true;
  }
  return {};
}

Result<Scope::Shared> Scope::Share(std::size_t index) {
  if (!IsShared(index)) {
    Rows rows = SC_TRY(Run(index));
    Ranges ranges = Ranges::Of(rows.owners, owners_);
    return Shared{std::move(rows), std::move(ranges)};
  }
  if (step(index).is_constant) {
    Rows rows = SC_TRY(Constant(index));
    Ranges ranges{Indexes(owners_, 0), Indexes(owners_, rows.size())};
    return Shared{std::move(rows), std::move(ranges)};
  }

  const Rows& rows = root_->known_.at(index);
  // Only these entities' rows are looked at, since a batch may have many pieces.
  const std::uint32_t lowest = entities_[0];
  const std::uint32_t highest = entities_[owners_ - 1];
  const std::uint32_t* begin = std::ranges::lower_bound(rows.owners, lowest);
  Rows part =
      rows.Part(begin - rows.owners.data(), std::ranges::upper_bound(rows.owners, highest) - begin);
  Ranges ranges = Take(Ranges::Of(part.owners, highest + 1), entities_);
  return Shared{std::move(part), std::move(ranges)};
}

Scope::~Scope() = default;

bool Scope::CanSearch(const StepPlan& reader, std::size_t input) const {
  return reader.search && !context_.is_careful && IsShared(input);
}

Result<Scope::Searched> Scope::Search(const StepPlan& reader, std::size_t input) {
  if (step(input).is_constant) {
    const Rows rows = SC_TRY(Constant(input));
    auto& sorted = context_.kept[&reader - &step(0)].sorted;
    if (!sorted) sorted = std::make_unique<SortedRows>(reader, rows, rows.owners);
    return Searched{sorted.get(), {Indexes(owners_, 0), Indexes(owners_, rows.size())}};
  }
  auto& [sorted, of_entity] = root_->searched_[&reader];
  if (!sorted) {
    const Rows& rows = root_->known_.at(input);
    of_entity = Ranges::Of(rows.owners, root_->owners_);
    sorted = std::make_unique<SortedRows>(reader, rows, rows.owners);
  }
  return Searched{sorted.get(), Take(of_entity, entities_)};
}

Result<Rows> Scope::Run(std::size_t index) {
  if (const auto found = known_.find(index); found != known_.end()) return found->second;
  Rows rows = SC_TRY(Compute(index));
  if (step(index).readers > 1) known_.emplace(index, rows);
  return rows;
}

Result<Rows> Scope::Compute(std::size_t index) {
  const StepPlan& plan = step(index);
  if (IsShared(index)) {
    const Shared shared = SC_TRY(Share(index));
    const std::uint64_t total = shared.of_owner.TotalRows();
    SC_TRY(Admit(total, plan));
    const Pairs pairs = Pairs::Of(shared.of_owner, total);
    Rows rows = Take({.columns = shared.rows.columns}, pairs.right, plan.needed);
    rows.owners = pairs.left;
    return rows;
  }
  if (plan.is_source()) return (*sources_)(index);
  switch (plan.message->op_case()) {
    case Step::kValues:
      SC_TRY(Admit(plan.message->values().rows(), plan));
      return Rows{.owners = Indexes(plan.message->values().rows(), 0), .columns = plan.values};
    case Step::kFilter:
      return RunFilter(plan, *this);
    case Step::kProject:
      return RunProject(plan, *this);
    case Step::kSeries:
      return RunSeries(plan, *this);
    case Step::kJoin:
      return plan.message->join().kind() == Step::Join::RECURSIVE ? RunRecursion(index, *this)
                                                                  : RunJoin(index, *this);
    case Step::kGroup:
      return RunGroup(plan, *this);
    case Step::kWindow:
      return RunWindow(plan, *this);
    case Step::kLimit:
      return RunLimit(plan, *this);
    case Step::kExchange:
      return RunExchange(plan, *this);
    default:
      return RunSetOperation(plan, *this);
  }
}

Field Scope::Outer(const Expr& leaf, Indexes owners) const {
  const OuterPlace place(leaf);
  const Scope* scope = this;
  for (; scope->outer_step_ != place.step; scope = scope->parent_) {
    owners = Take(scope->outer_.owners, owners);
  }
  return Take(scope->outer_.columns[place.position], owners);
}

Result<Field> Scope::Evaluate(const Expr& expr, const Rows& rows, const Indexes& where) const {
  const auto read = [&](const Expr& leaf) {
    return leaf.op() == Expr::OUTER ? Outer(leaf, Take(rows.owners, where))
                                    : Take(rows.columns[leaf.value()], where);
  };
  if (expr.op() == Expr::COLUMN || expr.op() == Expr::OUTER) return read(expr);
  const std::size_t size = where ? where.size() : rows.size();
  Field field{Array<std::int64_t>(size), Flags(size)};
  std::size_t present = 0;
  SC_TRY(ForEachChunk(context_.plan.FormulaOf(expr), read, size,
                      [&](std::size_t first, std::size_t count, Vector result) {
                        Store(result, count, &field.values[first], &field.nulls[first]);
                        present += fragment::CountBits(result.present, fragment::WordsFor(count));
                      }));
  if (present == size) field.nulls = {};
  return field;
}

Result<Key> Scope::KeyOf(const Expr& expr, const Rows& rows) const {
  return Key{WithOneZero(SC_TRY(Evaluate(expr, rows)), expr.is_double())};
}

Result<Key> Scope::KeyOf(const pb::SortKey& key, const Rows& rows, const Indexes& where) const {
  return Key{
      .field = WithOneZero(SC_TRY(Evaluate(key.value(), rows, where)), key.value().is_double()),
      .descending = key.descending(),
      .nulls_first = key.nulls_first()};
}

Result<Indexes> Scope::Select(const Expr& condition, const Rows& rows) const {
  const auto read = [&](const Expr& leaf) {
    return leaf.op() == Expr::OUTER ? Outer(leaf, rows.owners) : rows.columns[leaf.value()];
  };
  return SelectWith(context_.plan.FormulaOf(condition), read, rows.size());
}

Result<Indexes> Scope::Select(const Expr& condition, const Rows& left, const Rows& right,
                              const Pairs& pairs) const {
  const auto read = [&](const Expr& leaf) {
    if (leaf.op() == Expr::OUTER) return Outer(leaf, Take(left.owners, pairs.left));
    const std::size_t position = leaf.value();
    return position < left.columns.size()
               ? Take(left.columns[position], pairs.left)
               : Take(right.columns[position - left.columns.size()], pairs.right);
  };
  return SelectWith(context_.plan.FormulaOf(condition), read, pairs.size());
}

Array<std::int64_t> Scope::Seeds(const StepPlan& step) const {
  if (parent_ == nullptr) return ids_;
  Array<std::int64_t> seeds = Take(parent_->Seeds(step), outer_.owners);
  if (!std::ranges::contains(step.outers, outer_step_)) return seeds;
  std::uint64_t place = rows_before_;
  for (std::size_t i = 0; i < owners_; ++i) {
    if (i != 0) place = outer_.owners[i] == outer_.owners[i - 1] ? place + 1 : 0;
    seeds[i] = static_cast<std::int64_t>(Mix(seeds[i]) + place);
  }
  return seeds;
}

}  // namespace shellcube::query::relation
