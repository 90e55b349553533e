#include "postgres/steps/exchanges.h"

#include "postgres/compile/operand.h"
#include "postgres/logical/join_proof.h"
#include "postgres/statistic.h"

namespace shellcube::postgres {
namespace {

using enum Step::Kind;
using Join = pb::Step::Join;

// An estimate of groups may be far too low, where an estimate of facts seldom is.
constexpr std::int64_t kMostShrinkage = 32;

bool CanHash(Node* key) {
  const Oid family = ComparisonFamily(exprType(key));
  return OidIsValid(family) && (family != TEXTOID || SortsBytewise(exprCollation(key))) &&
         AnyColumn(key, [](const Var& /*column*/) { return true; });
}

bool Draws(const Step& step) {
  const auto* call = step.kind == kWindow ? As<WindowFunc>(Nth(step.values, 0)) : nullptr;
  return call != nullptr && call->winfnoid == F_RANDOM_;
}

bool MayHeedTies(const Step& step) {
  if (step.kind != kGroup) return step.kind == kWindow || step.kind == kLimit;
  return std::ranges::any_of(Each(step.values), [](Node* value) {
    const auto* call = As<Aggref>(value);
    return call != nullptr ? !StatisticOf(*call) || HeedsOrder(*call) : !HasOneImage(value);
  });
}

// Whether it chooses or numbers rows that it doesn't sort.
bool TakesRowsAsTheyCome(const Step& step) {
  const auto sorts = [&](Node* key) {
    return ReadsAny(key, *step.inputs.front()) && !list_member(step.keys, key);
  };
  if (std::ranges::any_of(Each(step.order), sorts)) return false;
  if (step.kind != kGroup && step.kind != kWindow) return step.kind == kLimit;
  return std::ranges::contains(step.frames, pb::Frame::ROWS, &Frame::unit) ||
         std::ranges::any_of(Each(step.values), [](Node* value) {
           const auto* call = As<Aggref>(value);
           return call != nullptr
                      ? call->aggorder == NIL && (!StatisticOf(*call) || HeedsOrder(*call))
                      : IsA(value, WindowFunc);
         });
}

// PostgreSQL gives the branches of a UNION ALL in turn, and so does a step. An exchange doesn't.
bool MixesBranches(const Step& step, bool is_exchanged = false) {
  if (step.kind == kSetOperation && is_exchanged)
    return step.operation == pb::Step::SetOperation::UNION;
  return step.kind != kGroup && std::ranges::any_of(step.inputs, [&](const Step* input) {
           return MixesBranches(*input, is_exchanged || step.kind == kExchange);
         });
}

// Whether `test` holds for the step or one under it.
bool AnyStep(const Step& step, absl::FunctionRef<bool(const Step&)> test) {
  check_stack_depth();
  return test(step) ||
         std::ranges::any_of(step.inputs, [&](const Step* input) { return AnyStep(*input, test); });
}

// Requires: it still has its marks.
bool HasOwners(const Step& step) {
  return AnyStep(step, [](const Step& each) { return each.kind == kExchange; });
}

// Whether the join bounds the searched rows by those of its first input, or takes the nearest.
bool IsSearch(const Step& join, List* conditions, const Step& searched) {
  const auto reads_both = [&](Node* value) {
    return ReadsAny(value, *join.inputs.front()) && ReadsAny(value, searched);
  };
  const auto is_bound = [&](Node* condition) {
    const OpExpr* test = BinaryOperation(condition);
    const std::string_view name = test != nullptr ? BuiltinOperatorName(test->opno) : "";
    return (name == "<" || name == "<=" || name == ">" || name == ">=") && reads_both(condition);
  };
  const auto takes_nearest = [&](const Step& step) {
    return step.kind == kLimit && step.order != NIL && reads_both(Nth(step.order, 0));
  };
  return join.join != Join::FULL && (std::ranges::any_of(Each(conditions), is_bound) ||
                                     AnyStep(*join.inputs.back(), takes_nearest));
}

// The key as it is above an outer join, which may make up the row. Only a column is then NULL.
Exchanges::Key Nullable(const Exchanges::Key& key) {
  Exchanges::Key nullable;
  for (Node* value : Each(list_concat_copy(key.always, key.or_null))) {
    if (IsA(value, Var)) nullable.or_null = lappend(nullable.or_null, value);
  }
  return nullable;
}

// The key as the step's own columns have it. `value_of` gives what a column's value is in the
// input.
Exchanges::Key Renamed(const Exchanges::Key& key, const Step& step,
                       absl::FunctionRef<Node*(Node*)> value_of) {
  Exchanges::Key renamed;
  for (const auto& [column, value] : std::views::zip(Each(step.columns), Each(step.values))) {
    if (list_member(key.always, value_of(value))) renamed.always = lappend(renamed.always, column);
    if (list_member(key.or_null, value_of(value)))
      renamed.or_null = lappend(renamed.or_null, column);
  }
  return renamed;
}

}  // namespace

Vector<Equated> EqualitiesOf(const Step& rows, List* conditions) {
  Vector<Equated> all;
  for (Node* condition : Each(Conjuncts(Conjunction(list_copy(conditions))))) {
    const std::optional<Equality> equality = AsEquality(condition);
    if (!equality) continue;
    Equated sides{Nth(equality->test->args, 0), Nth(equality->test->args, 1), equality->test,
                  equality->matches_null};
    if (!ReadsAny(sides.own, rows)) std::swap(sides.own, sides.other);
    const Oid family = ComparisonFamily(exprType(sides.own));
    if (ReadsOnly(sides.own, rows) && !ReadsAny(sides.other, rows) && CanHash(sides.own) &&
        CanHash(sides.other) && family == ComparisonFamily(exprType(sides.other)) &&
        (family != TEXTOID || SortsBytewise(equality->test->inputcollid)))
      all.push_back(sides);
  }
  return all;
}

void Exchanges::Input::Add(Node* key, bool matches_null) {
  if (matches_null) match_nulls = bms_add_member(match_nulls, list_length(keys));
  keys = lappend(keys, key);
}

bool Exchanges::Input::Decides(int position, const Key& key) const {
  return list_member(key.always, Nth(keys, position)) ||
         (!bms_is_member(position, match_nulls) && list_member(key.or_null, Nth(keys, position)));
}

Step* Exchanges::MarkLocal(Step* rows, Key entity) {
  Step* mark = New<Step>(kExchange, Vector<Step*>{rows});
  marks_.emplace_back(mark, entity);
  return mark;
}

void Exchanges::NoteCopy(const Step& rows) {
  AnyStep(rows, [&](const Step& step) {
    copied_.push_back(&step);
    return false;
  });
}

const char* Exchanges::Place(Step*& last) {
  if (!StandsAlone(*last)) return logical::kCorrelated;
  if (SpreadOf(last).kind == Spread::Kind::kEverywhere) Refuse("a query of no facts");
  const auto needs_branches = [](const Step& step) {
    return TakesRowsAsTheyCome(step) && MixesBranches(*step.inputs.front());
  };
  if (AnyStep(*last, needs_branches)) Refuse("what follows the order of a UNION ALL");
  return obstacle_;
}

Exchanges::Spread Exchanges::Refuse(const char* obstacle) {
  if (obstacle_ == nullptr) obstacle_ = obstacle;
  return {};
}

Exchanges::Spread Exchanges::SpreadOf(Step*& step) {
  check_stack_depth();
  if (obstacle_ != nullptr) return {};
  if (step->kind == kExchange) {
    const Key entity =
        std::ranges::find(marks_, step, [](auto& mark) { return mark.first; })->second;
    const std::int64_t rows = step->expected_rows;
    step = step->inputs.front();
    const bool is_unique = HasAtMostOneRow(*step);
    return {.kind = Spread::Kind::kByEntity,
            .keys = {entity},
            .identities = is_unique ? entity.always : NIL,
            .is_unique = is_unique,
            .rows = rows != 0 ? rows : step->expected_rows};
  }
  // Lots are drawn for an owner.
  if (!HasOwners(*step)) return AnyStep(*step, Draws) ? Refuse("random() for a list") : Spread();
  Spread spread;
  switch (step->kind) {
    case kGroup:
      spread = OfGroup(*step);
      break;
    case kWindow:
    case kLimit:
      spread = OfPartitions(*step);
      break;
    case kSetOperation:
      spread = OfSetOperation(*step);
      break;
    case kJoin:
      spread = OfJoin(*step);
      break;
    default:
      spread = SpreadOf(step->inputs.front());
  }
  if (step->kind == kGenerate || (step->kind == kJoin && step->join < Join::SINGLE))
    spread.is_unique = false;
  // Rows come in the order of their earlier owners, whose hashes may differ from copy to copy.
  if (spread.depth > (Draws(*step) ? 0 : 1) && MayHeedTies(*step) &&
      std::ranges::contains(copied_, step))
    return Refuse("a WITH query that must be computed once");
  if (step->expected_rows != 0)
    spread.rows = std::max(step->expected_rows, spread.rows / kMostShrinkage);
  return spread;
}

Exchanges::Spread Exchanges::OwnedSpreadOf(Step*& step) {
  Spread spread = SpreadOf(step);
  if (spread.kind != Spread::Kind::kEverywhere) return spread;
  Step* lone = New<Step>(kOneRow);
  lone->entity = kEntityOfSteps;
  step = New<Step>(kJoin, Vector<Step*>{lone, step});
  return {.kind = Spread::Kind::kByEntity, .keys = {Key()}};
}

Exchanges::Spread Exchanges::OfGroup(Step& group) {
  if (group.keeps_more) return Refuse("a total of all the entities");
  List* keys = NIL;
  for (Node* value : Each(group.values)) keys = IsA(value, Aggref) ? keys : lappend(keys, value);
  Spread spread = Together(group.inputs.front(), keys);
  for (Key& key : spread.keys) key = Renamed(key, group, std::identity());
  spread.is_unique = list_length(keys) == 1;
  spread.identities =
      Renamed({.always = spread.is_unique ? keys : spread.identities}, group, std::identity())
          .always;
  return spread;
}

// A later exchange may change the hashes' encoding, and so what is drawn, after a probe has seen
// it.
Exchanges::Spread Exchanges::OfPartitions(Step& step) {
  if (!Draws(step)) return Together(step.inputs.front(), step.keys);
  Spread spread = SpreadOf(step.inputs.front());
  return spread.kind == Spread::Kind::kByEntity ? spread : Refuse("random() after an exchange");
}

Exchanges::Spread Exchanges::OfSetOperation(Step& step) {
  const auto value_on = [](std::size_t side) {
    return [side](Node* values) { return Nth(AsList(values), static_cast<int>(side)); };
  };
  std::array inputs{Input{&step.inputs.front()}, Input{&step.inputs.back()}};
  for (Input& input : inputs) input.spread = OwnedSpreadOf(*input.rows);
  if (obstacle_ != nullptr) return {};
  auto& [first, second] = inputs;
  const bool only_appends = step.operation == pb::Step::SetOperation::UNION;
  if (!only_appends) {
    for (const List* values : Each<List>(step.values)) {
      if (!std::ranges::all_of(Each(values), CanHash)) continue;
      for (auto [input, value] : std::views::zip(inputs, Each(values))) {
        input.Add(value, /*matches_null=*/true);
      }
    }
    Meet(inputs);
  } else if (first.spread.kind != second.spread.kind) {
    Input& hashed = first.spread.kind == Spread::Kind::kByHash ? first : second;
    hashed.spread = Exchange(*hashed.rows, hashed.spread, NIL, /*to_entities=*/true);
  }
  Spread spread = first.spread;
  spread.identities = NIL;
  spread.depth = std::max(spread.depth, second.spread.depth);
  spread.rows += second.spread.rows;
  if (only_appends && spread.kind == Spread::Kind::kByHash) {
    spread.keys = {Key()};  // The sides' hashes have nothing in common.
    return spread;
  }
  for (auto [key, other] : std::views::zip(spread.keys, second.spread.keys)) {
    key = Renamed(key, step, value_on(0));
    if (!only_appends) continue;
    const Key both = Renamed(other, step, value_on(1));
    key = {.always = list_intersection(key.always, both.always),
           .or_null = list_intersection(list_concat_copy(key.always, key.or_null),
                                        list_concat_copy(both.always, both.or_null))};
  }
  return spread;
}

// What reads the first input's row is computed for each such row, with all of its owner's rows.
void Exchanges::FindLeaves(Step*& step, List* conditions, Vector<Leaf>& leaves) {
  check_stack_depth();
  if (!HasOwners(*step)) return void(SpreadOf(step));
  if (StandsAlone(*step)) return leaves.push_back({&step, conditions});
  if (step->kind == kAcross || step->kind == kExchange || Draws(*step) ||
      (step->kind == kJoin && step->join == Join::FULL))
    return void(Refuse(logical::kCorrelated));
  const bool keeps_rows_apart = step->kind == kFilter || step->kind == kCompute ||
                                step->kind == kGenerate || step->kind == kJoin;
  if (!keeps_rows_apart) conditions = NIL;
  List* both = list_concat_copy(conditions, step->conditions);
  const bool drops_unmatched = step->join == Join::INNER || step->join == Join::SEMI;
  FindLeaves(step->inputs.front(), drops_unmatched ? both : conditions, leaves);
  if (step->inputs.size() > 1)
    FindLeaves(step->inputs.back(), step->join == Join::INNER ? both : step->conditions, leaves);
}

// A row that lacks the key has no effect, so each leaf's value can stand for it in the later ones.
// An outer join may have made it NULL by then, and of a function of it nothing is known.
void Exchanges::AddKey(Node* value, std::span<const Leaf> leaves, std::span<Input> inputs) {
  List* known = ListOf(value);
  Vector<Equated> found;
  for (const Leaf& leaf : leaves) {
    const Vector<Equated> all = EqualitiesOf(**leaf.rows, leaf.conditions);
    const auto link = std::ranges::find_if(all, [&](const Equated& sides) {
      return sides.matches_null ? equal(sides.other, value) : list_member(known, sides.other);
    });
    if (link == all.end()) return;
    found.push_back(*link);
    if (IsA(link->own, Var)) known = lappend(known, link->own);
  }
  inputs.front().Add(value, std::ranges::any_of(found, &Equated::matches_null));
  for (auto [input, link] : std::views::zip(inputs.subspan(1), found))
    input.Add(link.own, link.matches_null);
}

// With no key, one node takes both sides. A row for each entity is estimated as one for each fact.
bool Exchanges::SuitOneOwner(const Spread& searchers, const Spread& searched) {
  constexpr std::int64_t kMostRows = 4'000'000;
  constexpr std::int64_t kFactsOfEntity = 30;
  const auto fits = [](const Spread& side) {
    const bool is_of_entities = side.kind == Spread::Kind::kByEntity && side.is_unique;
    return side.rows <= kMostRows * (is_of_entities ? kFactsOfEntity : 1);
  };
  return fits(searchers) && fits(searched);
}

Exchanges::Spread Exchanges::OfJoin(Step& join) {
  Step*& second = join.inputs.back();
  const bool is_lateral = !StandsAlone(*second);
  const bool is_full = join.join == Join::FULL;
  if (!HasOwners(*join.inputs.front()) && join.join == Join::INNER && !is_lateral) {
    SpreadOf(join.inputs.front());
    return SpreadOf(second);
  }
  Vector<Leaf> leaves;
  if (is_full) {
    leaves.push_back({&second, join.conditions});
  } else {
    FindLeaves(second, join.conditions, leaves);
  }
  Vector<Input> inputs{{&join.inputs.front(), OwnedSpreadOf(join.inputs.front())}};
  if (leaves.empty()) return inputs.front().spread;
  for (const Leaf& leaf : leaves) inputs.push_back({leaf.rows, OwnedSpreadOf(*leaf.rows)});
  if (obstacle_ != nullptr) return {};
  for (const Equated& sides : EqualitiesOf(**leaves.front().rows, leaves.front().conditions)) {
    if (ReadsOnly(sides.other, *join.inputs.front()) &&
        !list_member(inputs.front().keys, sides.other))
      AddKey(sides.other, leaves, inputs);
  }
  if (inputs.front().keys == NIL &&
      (inputs.size() != 2 || !IsSearch(join, leaves.front().conditions, **leaves.front().rows) ||
       !SuitOneOwner(inputs.front().spread, inputs.back().spread)))
    return Refuse(is_lateral ? logical::kCorrelated : logical::kUntiedJoin);
  Meet(inputs);

  Spread spread = inputs.front().spread;
  for (const Input& input : inputs) {
    spread.depth = std::max(spread.depth, input.spread.depth);
    if (join.Passes(1)) spread.rows = std::max(spread.rows, input.spread.rows);
  }
  if (is_full) spread.identities = NIL;
  if (join.join == Join::INNER && !is_lateral)
    spread.identities = list_concat_copy(spread.identities, inputs.back().spread.identities);
  for (auto [key, other] : std::views::zip(spread.keys, inputs.back().spread.keys)) {
    if (is_full) key = Nullable(key);
    if (is_lateral || !join.Passes(1)) continue;
    const Key added = join.join == Join::INNER ? other : Nullable(other);
    key = {.always = list_concat_copy(key.always, added.always),
           .or_null = list_concat_copy(key.or_null, added.or_null)};
  }
  return spread;
}

Exchanges::Spread Exchanges::Together(Step*& rows, const List* keys) {
  Input input{&rows, SpreadOf(rows)};
  for (Node* key : Each(keys)) input.Add(key, /*matches_null=*/true);
  if (obstacle_ != nullptr || PositionsOf(input) ||
      list_intersection(keys, input.spread.identities) != NIL)
    return input.spread;
  List* hashed = NIL;
  for (Node* key : Each(keys)) {
    if (CanHash(key)) Intern(hashed, key);
  }
  return Exchange(rows, input.spread, hashed);
}

std::optional<Vector<int>> Exchanges::PositionsOf(const Input& input) {
  Vector<int> positions;
  for (const Key& key : input.spread.keys) {
    int position = 0;
    while (position < list_length(input.keys) && !input.Decides(position, key)) ++position;
    if (position == list_length(input.keys)) return std::nullopt;
    positions.push_back(position);
  }
  return positions;
}

// Facts stay where they are. Text ids are numbered by each table, so only integers can be sent.
bool Exchanges::MeetAtEntities(std::span<Input> inputs) {
  for (int position = 0; position < list_length(inputs.front().keys); ++position) {
    const auto is_there = [&](const Input& input) {
      return input.spread.kind == Spread::Kind::kByEntity &&
             input.Decides(position, input.spread.keys.front());
    };
    const auto can_be = [&](const Input& input) {
      Node* key = Nth(input.keys, position);
      return is_there(input) || (ComparisonFamily(exprType(key)) == INT8OID && !MayFail(key));
    };
    if (std::ranges::none_of(inputs, is_there) || !std::ranges::all_of(inputs, can_be)) continue;
    for (Input& input : inputs) {
      if (is_there(input)) continue;
      input.spread = Exchange(*input.rows, input.spread, ListOf(Nth(input.keys, position)),
                              /*to_entities=*/true);
    }
    return true;
  }
  return false;
}

// Inputs that are spread alike stay, however few their keys. Otherwise one stays only if it has all
// the keys, since the others may be far too large for fewer.
void Exchanges::Meet(std::span<Input> inputs) {
  if (MeetAtEntities(inputs)) return;
  const auto positions_of = [](const Input& input) {
    return input.spread.kind == Spread::Kind::kByHash ? PositionsOf(input) : std::nullopt;
  };
  Vector<int> positions(Cells(inputs.front().keys).size());
  std::ranges::iota(positions, 0);
  for (const Input& input : inputs) {
    const std::optional<Vector<int>> own = positions_of(input);
    const auto is_alike = [&](const Input& other) { return positions_of(other) == own; };
    if (!own ||
        (!std::ranges::is_permutation(*own, positions) && !std::ranges::all_of(inputs, is_alike)))
      continue;
    positions = *own;
    break;
  }
  Vector<Step*> exchanges;
  for (Input& input : inputs) {
    List* keys = NIL;
    for (const int position : positions) keys = lappend(keys, Nth(input.keys, position));
    if (positions_of(input) != positions) input.spread = Exchange(*input.rows, input.spread, keys);
    std::ranges::copy(input.spread.exchanges, std::back_inserter(exchanges));
  }
  for (Step* exchange : exchanges) exchange->number = exchanges.front()->number;
  for (Input& input : inputs) input.spread.exchanges = exchanges;
}

Exchanges::Spread Exchanges::Exchange(Step*& rows, const Spread& before, List* keys,
                                      bool to_entities) {
  rows = New<Step>(kExchange, Vector<Step*>{rows});
  rows->keys = keys;
  rows->number = ++last_number_;
  rows->to_entities = to_entities;
  rows->expected_rows = before.rows;
  Spread spread{.kind = to_entities ? Spread::Kind::kByEntity : Spread::Kind::kByHash,
                .identities = before.is_unique ? before.identities : NIL,
                .is_unique = before.is_unique,
                .exchanges = {rows},
                .depth = before.depth + 1,
                .rows = before.rows};
  for (Node* key : Each(keys)) spread.keys.push_back({.always = ListOf(key)});
  if (to_entities) spread.keys.resize(1);
  return spread;
}

}  // namespace shellcube::postgres
