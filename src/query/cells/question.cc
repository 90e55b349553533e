#include "query/cells/question.h"

#include <algorithm>
#include <ranges>

#include "query/cuboid/building.h"

namespace shellcube::query::cells {
namespace {

using scan::Condition;

// Members are skewed, so most combinations have no facts, and a cell then has a dozen or so.
constexpr double kFactsPerCombination = 3;
constexpr double kFewCombinations = 4096;
// A range of so many members is better found within cells than by having a cell for each.
constexpr std::size_t kManyMembers = 512;

bool AddTests(const Condition& condition, bool is_negated, Question& question) {
  const auto add_parts = [&](bool negated) {
    return std::ranges::all_of(condition.parts,
                               [&](auto& part) { return AddTests(part, negated, question); });
  };
  switch (condition.kind) {
    case Condition::Kind::kAnd:
      return !is_negated && add_parts(false);
    case Condition::Kind::kOr:
      return is_negated && add_parts(true);
    case Condition::Kind::kNot:
      return add_parts(!is_negated);
    case Condition::Kind::kColumnInSet:
      question.tests.push_back({.column = static_cast<ColumnId>(condition.expr->args(0).value()),
                                .set = &*condition.set,
                                .is_negated = is_negated,
                                .is_range = condition.expr->set().bounds_size() <= 2});
      return true;
    case Condition::Kind::kOfEntity:
      question.entity_tests.push_back(condition.expr);
      return !is_negated && question.kind != Question::Kind::kOfEachEntity;
    case Condition::Kind::kAny:
      return false;
  }
  std::unreachable();
}

// Gives the use, and the level's depth in it, or null if no run has such a level.
std::pair<Use*, std::size_t> FindUse(ColumnId column, const Slice& slice, std::vector<Use>& uses) {
  for (const Slice::Part& part : slice.parts()) {
    const pb::RunDimension* dimension = part.run->DimensionOf(column);
    if (dimension == nullptr) continue;
    Use found{.is_by_entity = dimension->is_by_entity()};
    for (const pb::RunLevel& level : dimension->levels()) {
      found.levels.push_back(ColumnId{level.column()});
      found.members.push_back(level.labels().count());
    }
    // An older run may lack some of the dimension's levels, which then make a use of their own.
    auto use = std::ranges::find(uses, found.levels, &Use::levels);
    if (use == uses.end()) use = uses.insert(use, std::move(found));
    return std::pair(&*use, std::ranges::find(use->levels, column) - use->levels.begin() + 1);
  }
  return std::pair(nullptr, 0);
}

double CombinationsOf(std::span<const Use> uses) {
  double combinations = 1;
  for (const Use& use : uses) {
    if (use.depth != 0) combinations *= static_cast<double>(use.members[use.depth - 1]);
  }
  return combinations;
}

Need NeedOf(std::span<const Use> axes, Shape shape, const Slice& slice) {
  for (const Use& use : axes) {
    if (use.depth != 0) shape.axes.push_back(use.Top(use.depth));
  }
  std::ranges::sort(shape.axes);
  const auto facts = static_cast<double>(slice.rows());
  const double cells = std::min(CombinationsOf(axes), facts / 8);
  const double bitmaps = cells * static_cast<double>(slice.entities().size()) / 8;
  const double entries = shape.lists_facts ? facts * (shape.detail.empty() ? 2 : 4) : 0;
  const double bytes = 1024 + (20 * cells) + entries + std::min(bitmaps, facts);
  return {.shape = std::move(shape), .bytes = static_cast<std::size_t>(bytes)};
}

std::optional<Need> MainNeed(const Question& question, std::vector<Use> uses, const Slice& slice) {
  const bool is_of_each = question.kind == Question::Kind::kOfEachEntity;
  const double most =
      std::max(static_cast<double>(slice.rows()) / kFactsPerCombination, kFewCombinations);
  // A cohort's codes leave few facts, so even their years are best looked at one by one.
  const auto suits_detail = [&](const Use& use) {
    if (question.compared) return use.is_compared;
    return use.depth != use.key_depth && use.has_only_ranges &&
           use.members.back() <= kMostNumbers &&
           (is_of_each ? uses.size() > 1 : use.members[use.depth - 1] >= kManyMembers);
  };
  Shape shape{.lists_facts = is_of_each};
  if (auto suitable = uses | std::views::filter(suits_detail)) {
    const auto detail =
        std::ranges::min_element(suitable, {}, [](const Use& use) { return use.members.back(); });
    shape.lists_facts = true;
    shape.detail = detail->levels;
    // Cells that lie wholly within the range can then be read as bitmaps.
    detail->depth = std::max<std::size_t>(detail->key_depth, is_of_each ? 0 : 1);
    if (CombinationsOf(uses) > kFewCombinations) detail->depth = detail->key_depth;
  }
  if (CombinationsOf(uses) > most) return std::nullopt;
  return NeedOf(uses, std::move(shape), slice);
}

}  // namespace

std::optional<Question> Question::Of(Kind kind, const Condition& filter, const pb::Cuboid& cuboid) {
  Question question{.kind = kind};
  if (!AddTests(filter, false, question)) return std::nullopt;
  for (const pb::Expr& key : cuboid.keys()) {
    const pb::Expr* leaf = &key;
    while (leaf->op() == pb::Expr::LOOKUP) leaf = &leaf->args(0);
    if (leaf->op() != pb::Expr::COLUMN) return std::nullopt;
    question.keys.push_back({.expr = &key, .column = static_cast<ColumnId>(leaf->value())});
  }
  return question;
}

std::optional<std::vector<Use>> UsesOf(const Question& question, const Slice& slice) {
  std::vector<Use> uses;
  for (const Question::Test& test : question.tests) {
    const auto [use, depth] = FindUse(test.column, slice, uses);
    if (use == nullptr) return std::nullopt;
    use->depth = std::max(use->depth, depth);
    use->has_only_ranges = use->has_only_ranges && test.is_range;
  }
  for (const Question::Key& key : question.keys) {
    const auto [use, depth] = FindUse(key.column, slice, uses);
    if (use == nullptr) return std::nullopt;
    use->depth = std::max(use->depth, depth);
    use->key_depth = std::max(use->key_depth, depth);
  }
  if (question.compared) {
    Use* use = FindUse(*question.compared, slice, uses).first;
    if (use == nullptr) return std::nullopt;
    use->is_compared = true;
  }
  return uses;
}

std::optional<Needs> NeedsOf(const Question& question, std::span<const Use> uses,
                             const Slice& slice) {
  Needs needs;
  for (const Use& use : uses) {
    if (use.key_depth != 0) needs.groups *= static_cast<double>(use.members[use.key_depth - 1]);
  }
  std::vector<Use> varying;
  for (const Use& use : uses) {
    // Intersected sets can't count facts.
    if (question.kind == Question::Kind::kOfEachEntity || !use.seems_constant) {
      varying.push_back(use);
      continue;
    }
    Need& need = needs.constants.emplace_back(NeedOf({&use, 1}, {}, slice));
    need.of_entities = true;
    need.bytes =
        std::min(need.bytes, (4 * slice.entities().size()) + (30 * use.members[use.depth - 1]));
  }
  std::optional<Need> main = MainNeed(question, std::move(varying), slice);
  if (!main) return std::nullopt;
  needs.main = *std::move(main);
  return needs;
}

}  // namespace shellcube::query::cells
