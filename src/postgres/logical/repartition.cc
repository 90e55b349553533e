// Rows with equal keys can be brought together as an entity's are. A key is an expression of each
// local part. It will do if equalities of it connect all the parts, and no operator above them
// mixes rows that differ in it. Then so will any list of such keys, which spreads the rows better.
#include "postgres/compile/operand.h"
#include "postgres/logical/estimates.h"
#include "postgres/logical/join_proof.h"
#include "postgres/logical/local_parts.h"
#include "postgres/logical/passes.h"
#include "postgres/logical/reach.h"
#include "postgres/plan/limits.h"
#include "postgres/plan/settle.h"
#include "postgres/settings.h"

namespace shellcube::postgres::logical {
namespace {

// Each part is tried as a whole, and then its inputs are.
constexpr std::size_t kMostOperators = 300;
// A probe of a rank's values takes about a second for so many.
constexpr double kFewValues = 500'000;
// About what one node can sort.
constexpr double kMostRowsOfKey = 8e6;

bool CanHash(Node* key) {
  const Oid family = ComparisonFamily(exprType(key));
  return OidIsValid(family) && (family != TEXTOID || SortsBytewise(exprCollation(key)));
}

// The operands, if equal ones can be given equal hashes.
std::optional<std::array<Node*, 2>> Equated(Node* condition) {
  const std::optional<Equality> equality = AsEquality(condition);
  if (!equality) return std::nullopt;
  const std::array sides{Nth(equality->test->args, 0), Nth(equality->test->args, 1)};
  const Oid family = ComparisonFamily(exprType(sides[0]));
  if (family != ComparisonFamily(exprType(sides[1])) ||
      (family == TEXTOID && !SortsBytewise(equality->test->inputcollid))) {
    return std::nullopt;
  }
  return sides;
}

// One key, while it is found and checked.
class Key {
 public:
  Key(Plan& plan, const LocalParts& local, MaySpan may_span)
      : plan_(plan), local_(local), may_span_(may_span), of_part_(local.parts.size()) {}

  [[nodiscard]] std::span<Node* const> of_part() const { return of_part_; }
  // The functions whose partitions lack it.
  [[nodiscard]] std::span<Windowed* const> spanning() const { return spanning_; }

  // Spreads it from `seed` along the equalities, and says whether it will do.
  bool Grow(Node* seed, std::span<const std::array<Node*, 2>> equalities) {
    Match(seed, /*assigns=*/true);
    for (std::size_t round = 0; round < of_part_.size(); ++round) {
      for (const auto& [a, b] : equalities) {
        if (PartsOf(a) != nullptr) Match(b, /*assigns=*/true);
        if (PartsOf(b) != nullptr) Match(a, /*assigns=*/true);
      }
    }
    if (std::ranges::contains(of_part_, nullptr)) return false;
    for (Column* column : local_.other_subqueries) {
      Rel& rows = *column->As<Subquery>()->rows;
      Require(!HasFacts(rows) || Prove(rows).is_bound);
    }
    Prove(*plan_.root);
    return holds_;
  }

 private:
  [[nodiscard]] const LocalPart* PartHolding(const Column& column) const {
    const auto found = std::ranges::find_if(local_.parts, [&](const LocalPart& part) {
      return column.owner != nullptr && Holds(*part.rel, column.owner);
    });
    return found != local_.parts.end() ? &*found : nullptr;
  }

  // Without the names that operators above the parts give to their inputs' columns.
  Node* Below(Node* expression) const {
    Column* column = plan_.ColumnOf(expression);
    if (column == nullptr)
      return MapChildren(expression, [&](Node* child) { return Below(child); });
    if (const auto* outer = column->As<Outer>()) return Below(outer->value);
    const auto* passed = column->As<Passed>();
    const bool is_name = passed != nullptr && PartHolding(*column) == nullptr &&
                         column->owner->As<SetOperation>() == nullptr;
    return is_name ? Below(passed->value) : expression;
  }

  // The parts whose key the expression may be. Null if it may be anything else.
  Sources Match(Node* expression, bool assigns) {
    expression = Below(expression);
    Column* whole = plan_.ColumnOf(expression);
    if (whole != nullptr && whole->owner != nullptr && PartHolding(*whole) == nullptr) {
      const auto* operation = whole->owner->As<SetOperation>();
      if (operation == nullptr) return nullptr;
      const Sources first = Match(Nth(operation->values[0], whole->position - 1), assigns);
      const Sources second = Match(Nth(operation->values[1], whole->position - 1), assigns);
      return first != nullptr && second != nullptr ? bms_union(first, second) : nullptr;
    }
    const LocalPart* only = nullptr;
    for (Node* reference : Each(pull_var_clause(expression, 0))) {
      const LocalPart* part = PartHolding(*plan_.ColumnOf(reference));
      if (part == nullptr || (only != nullptr && part != only)) return nullptr;
      only = part;
    }
    if (only == nullptr) return nullptr;
    Node*& key = of_part_[static_cast<std::size_t>(only - local_.parts.data())];
    if (assigns && key == nullptr && CanHash(expression)) key = expression;
    return equal(key, expression) ? bms_make_singleton(only->rel->id) : nullptr;
  }

  Sources PartsOf(Node* expression) { return Match(expression, /*assigns=*/false); }

  bool IsAmong(const Rel& rel, const List* keys) {
    return std::ranges::any_of(Each(keys), [&](Node* key) { return HoldsAll(rel, PartsOf(key)); });
  }

  std::optional<Tie> TieOf(Node* condition) {
    const auto sides = Equated(condition);
    if (!sides) return std::nullopt;
    const Tie tie{PartsOf((*sides)[0]), PartsOf((*sides)[1])};
    return tie.first != nullptr && tie.second != nullptr ? std::optional(tie) : std::nullopt;
  }

  void Require(bool holds) { holds_ = holds_ && holds; }

  // ntile settles ties by lots that follow from the keys' encoding, which a later Exchange may
  // change.
  bool CanSpan(Rel& rel, const Windowed& windowed) const {
    Reach reach(plan_);
    reach.Add(rel);
    const auto* call = As<WindowFunc>(windowed.call);
    const auto is_below = [&](const LocalPart& part) { return reach.Has(*part.rel); };
    return reach.is_closed() && !plan_.has_copies &&
           (call == nullptr || call->winfnoid != F_NTILE ||
            std::ranges::all_of(local_.parts, is_below));
  }

  Proof Prove(Rel& rel) {
    check_stack_depth();
    if (!HasFacts(rel) || std::ranges::contains(local_.parts, &rel, &LocalPart::rel)) return {};
    if (rel.As<Join>() != nullptr) {
      const JoinProof join = ProveJoin(
          rel, [&](Rel& member) { return Prove(member); },
          [&](Node* condition) { return TieOf(condition); });
      Require(join.obstacle == nullptr && join.spanning == nullptr);
      return join.proof;
    }
    const Vector<Rel*> inputs = InputsOf(rel);
    if (inputs.size() == 2) return ProveBoth(rel, *inputs.front(), *inputs.back());
    const Proof input = Prove(*inputs.front());
    if (input.is_bound) return input;
    if (const auto* group = rel.As<Group>()) Require(IsAmong(rel, group->keys));
    if (const auto* first = rel.As<First>()) Require(IsAmong(rel, first->partition));
    for (Column* column : rel.columns) {
      auto* windowed = column->As<Windowed>();
      if (windowed == nullptr || IsAmong(rel, windowed->window->partition)) continue;
      Require(CanSpan(rel, *windowed) && may_span_(rel, *windowed));
      spanning_.push_back(windowed);
    }
    return input;
  }

  Proof ProveBoth(Rel& rel, Rel& left, Rel& right) {
    const std::array sides{Prove(left), Prove(right)};
    Require(HasFacts(left) && HasFacts(right) && !sides[0].is_bound && !sides[1].is_bound);
    bool is_tied = false;
    if (const auto* full = rel.As<FullJoin>()) {
      for (Node* condition : Each(full->on)) {
        const std::optional<Tie> tie = TieOf(condition);
        is_tied = is_tied || (tie && tie->Links(left, right));
      }
    }
    if (const auto* operation = rel.As<SetOperation>()) {
      is_tied = operation->is_union_all();
      for (const auto& [a, b] :
           std::views::zip(Each(operation->values[0]), Each(operation->values[1])))
        is_tied = is_tied || Tie{PartsOf(a), PartsOf(b)}.Links(left, right);
    }
    Require(is_tied);
    return {.assumed = bms_union(sides[0].assumed, sides[1].assumed)};
  }

  Plan& plan_;
  const LocalParts& local_;
  MaySpan may_span_;
  Vector<Node*> of_part_;
  Vector<Windowed*> spanning_;
  bool holds_ = true;
};

class Repartitioning {
 public:
  explicit Repartitioning(Plan& plan) : plan_(plan), estimates_(plan, /*are_shown=*/false) {}

  bool Run() {
    const auto may_span = std::bind_front(&Repartitioning::MaySpanEntities, this);
    local_ = FindLocalParts(plan_, may_span);
    const bool has_other_facts = std::ranges::any_of(local_.other_subqueries, [](Column* column) {
      return HasFacts(*column->As<Subquery>()->rows);
    });
    if (local_.parts.empty() || (IsPart(*plan_.root) && !has_other_facts)) return false;
    if (std::ranges::any_of(plan_.rels(), [&](Rel* rel) { return AddsEntities(*rel); }))
      return false;
    const Vector<Key*> keys = FindKeys(may_span);
    if (keys.empty() && (has_other_facts || !OnlyRanks(*plan_.root))) return false;
    if (Burden(keys) < least_rows_) return false;

    for (const LocalPart& part : local_.parts)
      TieEntities(plan_, *part.rel, part.subqueries, may_span);
    for (const auto& [number, part] : std::views::enumerate(local_.parts)) {
      Exchange exchange{.input = part.rel};
      for (const Key* key : keys) exchange.keys = lappend(exchange.keys, key->of_part()[number]);
      *part.place = plan_.Add(exchange, part.rel->part);
      for (Column* column : plan_.columns()) {
        auto* nullable = column->As<Nullable>();
        if (nullable != nullptr && nullable->side == part.rel) nullable->side = *part.place;
      }
    }
    for (const Key* key : keys) {
      for (Windowed* windowed : key->spanning()) windowed->spans_entities = true;
    }
    for (Rel* rel : plan_.rels()) rel->is_local = true;
    return true;
  }

 private:
  [[nodiscard]] bool IsPart(const Rel& rel) const {
    return std::ranges::contains(local_.parts, &rel, &LocalPart::rel);
  }
  // A list's unmatched rows come in as entities of their own, so only below an exchange.
  [[nodiscard]] bool AddsEntities(Rel& rel) const {
    return rel.As<FullJoin>() != nullptr && !HasFacts(rel) &&
           std::ranges::none_of(local_.parts,
                                [&](const LocalPart& part) { return Holds(*part.rel, &rel); });
  }
  double RowsOf(Rel& rel) const { return estimates_.SizeOf(rel).rows(); }

  // Probes suit few totals or ranked values, and a partition that no node could hold.
  bool MaySpanEntities(Rel& rel, const Windowed& windowed) const {
    if (!FollowsFromTotals(windowed) || least_rows_ == 0) return false;
    const double rows = RowsOf(rel);
    List* keys = list_copy(windowed.window->partition);
    if (rows / estimates_.GroupsOf(keys, rows) > kMostRowsOfKey) return true;
    const auto* rank = As<WindowFunc>(windowed.call);
    for (const SortKey& key :
         std::span(windowed.window->order)
             .first(rank != nullptr && rank->winfnoid != F_NTILE ? windowed.window->order.size()
                                                                 : 0)) {
      // Nothing says how many values an aggregate has. Counts have few.
      if (OriginOf(plan_, key.value) == nullptr && ComparisonFamily(exprType(key.value)) != INT8OID)
        return rows <= kFewValues;
      keys = lappend(keys, key.value);
    }
    return estimates_.GroupsOf(keys, rows) <= kFewValues;
  }

  Vector<Key*> FindKeys(MaySpan may_span) {
    Vector<std::array<Node*, 2>> equalities;
    List* seeds = NIL;
    for (Node* condition : Each(AllConditions(plan_))) {
      if (const auto sides = Equated(condition)) equalities.push_back(*sides);
    }
    for (Rel* rel : plan_.rels()) {
      if (const auto* group = rel->As<Group>()) seeds = list_concat(seeds, group->keys);
      if (const auto* first = rel->As<First>()) seeds = list_concat(seeds, first->partition);
      for (Column* column : rel->columns) {
        if (const auto* windowed = column->As<Windowed>())
          seeds = list_concat(seeds, windowed->window->partition);
      }
      const auto* operation = rel->As<SetOperation>();
      if (operation == nullptr) continue;
      for (const auto& [a, b] :
           std::views::zip(Each(operation->values[0]), Each(operation->values[1])))
        equalities.push_back({a, b});
    }
    for (const auto& [a, b] : equalities) seeds = lappend(seeds, a);
    Vector<Key*> keys;
    for (Node* seed : Each(list_union(NIL, seeds))) {
      Key* key = New<Key>(plan_, local_, may_span);
      const auto is_same = [&](const Key* other) {
        return std::ranges::equal(key->of_part(), other->of_part(), equal);
      };
      if (key->Grow(seed, equalities) && std::ranges::none_of(keys, is_same)) keys.push_back(key);
    }
    return keys;
  }

  // Whether it has one part, under windows and filters. All its rows can then go to one node.
  bool OnlyRanks(Rel& rel) const {
    if (IsPart(rel)) return true;
    const auto* join = rel.As<Join>();
    const Vector<Rel*> inputs = InputsOf(rel);
    const auto* group = rel.As<Group>();
    if (rel.As<FullJoin>() != nullptr || rel.As<SetOperation>() != nullptr ||
        (group != nullptr && group->keys == NIL) ||
        (join != nullptr && join->members.front().is_optional))
      return false;
    const auto has_facts = [](Rel* input) { return HasFacts(*input); };
    return has_facts(inputs.front()) && std::ranges::count_if(inputs, has_facts) == 1 &&
           OnlyRanks(*inputs.front());
  }

  // Whether it takes the first rows of one part, which are ranked in that same order. The nodes can
  // apply that limit before the ranks.
  bool LimitsRanks(Rel& rel) const {
    const auto* first = rel.As<First>();
    if (first == nullptr || first->partition != NIL || first->input->As<Window>() == nullptr ||
        !IsPart(*InputsOf(*first->input).front()))
      return false;
    return std::ranges::all_of(first->input->columns, [&](Column* column) {
      const auto* windowed = column->As<Windowed>();
      const auto* call = windowed != nullptr ? As<WindowFunc>(windowed->call) : nullptr;
      return call != nullptr && IsRank(*call) && windowed->window->partition == NIL &&
             std::ranges::equal(windowed->window->order, first->order, equal, &SortKey::value,
                                &SortKey::value);
    });
  }

  // How many rows PostgreSQL would otherwise work on. It could have groups made on the nodes, and
  // the smaller side of a join gathered.
  double Burden(Rel& rel) const {
    if (IsPart(rel) || !HasFacts(rel)) return 0;
    if (LimitsRanks(rel)) return RowsOf(rel);
    double most = 0;
    Vector<double> sizes;
    for (Rel* input : InputsOf(rel)) {
      most = std::max(most, Burden(*input));
      if (HasFacts(*input)) sizes.push_back(RowsOf(*input));
    }
    std::ranges::sort(sizes, std::greater());
    const auto* operation = rel.As<SetOperation>();
    if (rel.As<Window>() != nullptr || rel.As<First>() != nullptr)
      return std::max(most, RowsOf(rel));
    return sizes.size() < 2 || operation != nullptr ? most : std::max(most, sizes[1]);
  }

  // A subquery that only equates the keys can be a look-up in its groups.
  double Burden(std::span<Key* const> keys) const {
    double most = Burden(*plan_.root);
    for (Column* column : local_.other_subqueries) {
      Rel* rows = column->As<Subquery>()->rows;
      while (HasFacts(*rows) && !IsPart(*rows) && rows->As<Join>() == nullptr)
        rows = InputsOf(*rows).front();
      const auto* join = HasFacts(*rows) ? rows->As<Join>() : nullptr;
      if (join == nullptr) continue;
      List* own = NIL;
      for (const Key* key : keys) own = lappend(own, key->of_part().front());
      const bool only_equates = std::ranges::all_of(
          Each(join->conditions), [](Node* test) { return Equated(test).has_value(); });
      const double groups = estimates_.GroupsOf(own, RowsOf(*rows));
      if (!only_equates || groups > kMostGatheredRows) most = std::max(most, RowsOf(*rows));
    }
    return most;
  }

  Plan& plan_;
  const Estimates estimates_;
  const double least_rows_ = CurrentSettings().repartition_rows;
  LocalParts local_;
};

}  // namespace

void Repartition(Plan& plan) {
  GiveEntitiesToLists(plan);
  if (plan.rels().size() > kMostOperators || !HasFacts(*plan.root) ||
      std::ranges::any_of(plan.columns(), &Column::As<Drawn>) || !Repartitioning(plan).Run()) {
    plan.Refuse(kLeftToOthers, {});
  }
}

}  // namespace shellcube::postgres::logical
