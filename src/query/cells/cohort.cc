#include "query/cells/cohort.h"

#include <algorithm>
#include <limits>
#include <ranges>

#include "query/cells/choice.h"

namespace shellcube::query::cells {
namespace {

using pb::Aggregate;
using Limits = std::numeric_limits<std::int64_t>;

// A pass finds its rows in every block of the slice, and then their entities.
double FactsNs(const Slice& slice, std::size_t selected) {
  return 20'000 + (0.2 * static_cast<double>(slice.rows())) + (1.5 * static_cast<double>(selected));
}

double CellsNs(const Choice& choice) {
  return 15'000 + (20 * static_cast<double>(choice.pieces.size())) +
         (0.8 * static_cast<double>(choice.facts));
}

Column CountsOf(const Cells& cells, const Choice& choice) {
  Column column;
  column.resize(cells.entities);
  std::int64_t* counts = column.values.data();
  const Number* entries = cells.entries.data();
  for (const Choice::Piece& piece : choice.pieces) {
    for (std::size_t i = piece.begin, end = piece.end; i < end; ++i) ++counts[entries[i]];
  }
  return column;
}

// 1 for an entity that has any of the facts, which bitmaps can tell.
Column PresenceOf(const Cells& cells, const Choice& choice) {
  WorkVector<Word> set(cells.words());
  for (const Choice::Piece& piece : choice.pieces) AddEntities(cells, piece, set.data());
  Column column;
  column.resize(cells.entities);
  for (const Number entity : ListEntities(set.data(), set.size())) column.values[entity] = 1;
  return column;
}

// `worst` is the label that no other is worse than.
template <class Better>
Column BestOf(const Cells& cells, const Choice& choice, ColumnId level, std::int64_t worst,
              Better better) {
  Column labels = cells.detail.LabelsOf(level)->ToColumn();
  const auto blank = [](Column& column, std::int64_t with) {
    std::ranges::transform(
        column.values, column.nulls, column.values.begin(),
        [=](std::int64_t value, auto is_null) { return is_null ? with : value; });
  };
  blank(labels, worst);
  Column column{WorkVector<std::int64_t>(cells.entities, worst),
                WorkVector<std::uint8_t>(cells.entities, 1)};
  const auto add = [better, entries = cells.entries.data(), details = cells.details.data(),
                    values = labels.values.data(), are_null = labels.nulls.data(),
                    best = column.values.data(), nulls = column.nulls.data()](std::size_t i) {
    const Number entity = entries[i];
    const Number member = details[i];
    best[entity] = std::min(+best[entity], +values[member], better);
    nulls[entity] &= are_null[member];
  };
  for (const Choice::Piece piece : choice.pieces) {
    for (std::size_t i = piece.begin; i < piece.end; ++i) add(i);
  }
  blank(column, 0);
  return column;
}

// Whether `expr` can tell the entity aggregate's values above 0 apart.
bool TellsApart(const pb::Expr& expr, std::size_t position) {
  const auto is_it = [&](const pb::Expr& leaf) {
    return leaf.op() == pb::Expr::ENTITY_AGGREGATE && std::cmp_equal(leaf.value(), position);
  };
  if (expr.op() == pb::Expr::IN_SET && is_it(expr.args(0))) {
    return std::ranges::any_of(expr.set().bounds() | std::views::chunk(2), [](const auto& range) {
      return range[1] >= 1 && (range[0] > 1 || range[1] != Limits::max());
    });
  }
  return is_it(expr) ||
         std::ranges::any_of(expr.args(), [=](auto& arg) { return TellsApart(arg, position); });
}

bool TellsApart(const pb::Cuboid& cuboid, std::size_t position) {
  const auto in_expr = [=](const pb::Expr& expr) { return TellsApart(expr, position); };
  const auto in_aggregate = [&](const Aggregate& aggregate) {
    return in_expr(aggregate.filter()) || std::ranges::any_of(aggregate.args(), in_expr);
  };
  return in_expr(cuboid.filter()) || std::ranges::any_of(cuboid.keys(), in_expr) ||
         std::ranges::any_of(cuboid.screen().keys(), in_expr, &pb::Screen::Key::expr) ||
         std::ranges::any_of(cuboid.aggregates(), in_aggregate) ||
         std::ranges::any_of(cuboid.entity_aggregates(), in_aggregate);
}

}  // namespace

std::optional<Question> QuestionOfEach(const scan::PassPlan& pass,
                                       std::span<const std::size_t> positions,
                                       const pb::Cuboid& cuboid) {
  auto question = Question::Of(Question::Kind::kOfEachEntity, pass.filter, pass.cuboid);
  if (!question) return std::nullopt;
  question->needs_counts = std::ranges::any_of(
      positions, [&](std::size_t position) { return TellsApart(cuboid, position); });
  for (const Aggregate& aggregate : pass.cuboid.aggregates()) {
    const Aggregate::Function function = aggregate.function();
    if (function == Aggregate::COUNT && aggregate.args().empty()) continue;
    if (function != Aggregate::MIN && function != Aggregate::MAX) return std::nullopt;
    const auto level = static_cast<ColumnId>(aggregate.args(0).value());
    if (aggregate.args(0).op() != pb::Expr::COLUMN || question->compared.value_or(level) != level) {
      return std::nullopt;
    }
    question->compared = level;
  }
  return question;
}

Status AnswerOfEach(const scan::PassPlan& pass, const Question& question,
                    std::span<const std::size_t> positions, Finder& finder,
                    scan::Entities& entities, ScanStats& stats, absl::FunctionRef<Status()> scan) {
  const Slice& slice = entities.slice;
  const Found found = SC_TRY(finder.Find(question, entities));
  if (!found.is_complete()) {
    const std::uint64_t before = stats.rows_selected;
    SC_TRY(scan());
    Finder::Settle(found, slice, FactsNs(slice, stats.rows_selected - before), std::nullopt);
    return {};
  }
  const Cells& cells = *found.main;
  const std::optional<Choice> choice = Choose(cells, question.tests);
  if (!choice) return scan();
  for (const auto& [position, aggregate] : std::views::zip(positions, pass.cuboid.aggregates())) {
    Column& column = entities.aggregates[position];
    if (aggregate.function() == Aggregate::COUNT) {
      column = question.needs_counts ? CountsOf(cells, *choice) : PresenceOf(cells, *choice);
    } else if (aggregate.function() == Aggregate::MIN) {
      column = BestOf(cells, *choice, *question.compared, Limits::max(), std::less());
    } else {
      column = BestOf(cells, *choice, *question.compared, Limits::min(), std::greater());
    }
  }
  stats.cells_read += choice->pieces.size();
  Finder::Settle(found, slice, FactsNs(slice, choice->facts), CellsNs(*choice));
  return {};
}

}  // namespace shellcube::query::cells
