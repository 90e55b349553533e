#include "query/cuboid/lower.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <map>
#include <optional>
#include <unordered_map>

#include "base/work.h"
#include "query/aggregate/value_aggregates.h"
#include "query/cuboid/building.h"
#include "query/cuboid/screen.h"
#include "query/expression/expression.h"

namespace shellcube::query {
namespace {

using pb::Aggregate;
using pb::Expr;
using Keys = WorkVector<std::uint32_t>;  // Into the lowered keys: ascending, with no repeats.

constexpr int kMaxRequestDepth = 80;

void SimplifyNullTests(Expr& condition) {
  if (condition.op() == Expr::AND) {
    for (Expr& part : *condition.mutable_args()) SimplifyNullTests(part);
  } else if (condition.op() == Expr::IN_SET && condition.args(0).op() == Expr::TO_DOUBLE) {
    Expr simpler = IsNotNull(condition.args(0));
    if (!condition.set().has_null() &&
        std::ranges::equal(condition.set().bounds(), simpler.set().bounds())) {
      condition = std::move(simpler);
    }
  }
}

Aggregate Call(Aggregate::Function function, std::initializer_list<const Expr*> args,
               const Aggregate& filtered_as) {
  Aggregate call;
  call.set_function(function);
  for (const Expr* arg : args) *call.add_args() = *arg;
  if (filtered_as.has_filter()) *call.mutable_filter() = filtered_as.filter();
  return call;
}

bool SameAggregate(const Aggregate& a, const Aggregate& b) {
  return a.function() == b.function() && SameInputs(a, b);
}

// Those that are the same have the same hash.
std::size_t HashOf(const Expr& expr) {
  std::size_t hash =
      absl::HashOf(expr.op(), expr.value(), absl::MakeConstSpan(expr.set().bounds()));
  for (const Expr& arg : expr.args()) hash = absl::HashOf(hash, HashOf(arg));
  return hash;
}

std::size_t HashOf(const Aggregate& aggregate) {
  std::size_t hash = absl::HashOf(aggregate.function(), HashOf(aggregate.filter()));
  for (const Expr& arg : aggregate.args()) hash = absl::HashOf(hash, HashOf(arg));
  return hash;
}

// Puts an aggregate in the form that has the fastest kernels.
void Simplify(Aggregate& aggregate, pb::Cuboid::Grain grain) {
  while (aggregate.args_size() == 1) {
    Expr& arg = *aggregate.mutable_args(0);
    if (arg.op() != Expr::CASE || arg.args_size() != 3 || arg.args(2).op() != Expr::NULL_VALUE) {
      break;
    }
    AddFilter(aggregate, std::move(*arg.mutable_args(0)));
    Expr chosen = std::move(*arg.mutable_args(1));
    chosen.set_is_double(arg.is_double());
    arg = std::move(chosen);
  }
  if (aggregate.has_filter()) SimplifyNullTests(*aggregate.mutable_filter());
  const bool of_entity = aggregate.args_size() == 1 && IsEntity(aggregate.args(0));
  if (aggregate.function() == Aggregate::COUNT_DISTINCT && of_entity) {
    aggregate.set_function(Aggregate::COUNT_ENTITIES);
    aggregate.clear_args();
  }
  if (aggregate.function() == Aggregate::COUNT_ENTITIES && grain == pb::Cuboid::ENTITIES) {
    aggregate.set_function(Aggregate::COUNT);
  }
  if (aggregate.function() == Aggregate::COUNT && aggregate.args_size() == 1 &&
      (of_entity || aggregate.args(0).op() == Expr::CONSTANT)) {
    aggregate.clear_args();
  }
}

// What one of the request's aggregates needs, whichever set it is in.
struct Needs {
  WorkVector<std::uint32_t> aggregates;  // Into the lowered aggregates.
  std::optional<std::uint32_t> value_key;
  bool rolls_up = true;
};

// Where the values go, for the aggregates that need them all.
enum class ValuesIn : std::uint8_t { kKeys, kBags };

class Lowering {
 public:
  Lowering(pb::Cuboid& out, ValuesIn values_in) : out_(&out), values_in_(values_in) {}

  std::uint32_t AddKey(Expr key) {
    return Intern(std::move(key), *out_->mutable_keys(), keys_, SameExpr);
  }

  Needs NeedsOf(const Aggregate& aggregate) {
    if (NeedsValues(aggregate)) {
      return values_in_ == ValuesIn::kBags ? BagNeeds(aggregate) : KeyNeeds(aggregate);
    }
    if (aggregate.function() == Aggregate::COMOMENT) return ComomentNeeds(aggregate);
    return {.aggregates = {AddAggregate(aggregate)},
            .rolls_up = aggregate.function() != Aggregate::COUNT_ENTITIES};
  }

  std::uint32_t AddTable(const Keys& keys) {
    const auto [entry, is_new] = tables_.try_emplace(keys, out_->sets_size());
    if (is_new) out_->add_sets()->mutable_keys()->Add(keys.begin(), keys.end());
    return entry->second;
  }

  // `root` is the finest set that contains `keys`.
  Recipe Place(const Needs& needs, const Keys& keys, const Keys& root) {
    CheckpointNowAndThen();
    Keys table_keys = needs.rolls_up ? root : keys;
    if (needs.value_key && !std::ranges::contains(table_keys, *needs.value_key)) {
      table_keys.insert(std::ranges::lower_bound(table_keys, *needs.value_key), *needs.value_key);
    }
    Recipe recipe{.table = AddTable(table_keys), .value_key = needs.value_key};
    pb::GroupingSet& table = *out_->mutable_sets(static_cast<int>(recipe.table));
    for (const std::uint32_t aggregate : needs.aggregates) {
      const auto [state, is_new] =
          states_.try_emplace({recipe.table, aggregate}, table.aggregates_size());
      if (is_new) table.add_aggregates(aggregate);
      recipe.states.push_back(state->second);
    }
    return recipe;
  }

 private:
  using IndexesByHash = std::unordered_multimap<std::size_t, std::uint32_t>;

  template <class T, class List, class Same>
  static std::uint32_t Intern(T item, List& list, IndexesByHash& indexes, Same same) {
    Checkpoint();
    const std::size_t hash = HashOf(item);
    for (auto [old, end] = indexes.equal_range(hash); old != end; ++old) {
      if (same(list[static_cast<int>(old->second)], item)) return old->second;
    }
    list.Add(std::move(item));
    return indexes.emplace(hash, list.size() - 1)->second;
  }

  std::uint32_t AddAggregate(Aggregate aggregate) {
    aggregate.clear_is_unrounded();
    return Intern(std::move(aggregate), *out_->mutable_aggregates(), aggregates_, SameAggregate);
  }

  Needs BagNeeds(const Aggregate& aggregate) {
    Aggregate values = Call(Aggregate::VALUES, {&CollectedValue(aggregate)}, aggregate);
    values.set_ignores_repeats(true);
    const std::uint32_t index = AddAggregate(std::move(values));
    if (!IgnoresRepeats(aggregate)) {
      out_->mutable_aggregates(static_cast<int>(index))->set_ignores_repeats(false);
    }
    return {.aggregates = {index}};
  }

  Needs KeyNeeds(const Aggregate& aggregate) {
    const Expr& value = CollectedValue(aggregate);
    Aggregate count = Call(Aggregate::COUNT, {}, aggregate);
    Needs needs;
    if (count.has_filter() && CanFail(value)) {
      // A key is computed for every row, so it must stay away from those that the filter rejects.
      const Expr null = Node(Expr::NULL_VALUE, value.is_double());
      needs.value_key =
          AddKey(Node(Expr::CASE, value.is_double(), {&count.filter(), &value, &null}));
      count.clear_filter();
    } else {
      needs.value_key = AddKey(value);
    }
    if (count.has_filter() || !IgnoresRepeats(aggregate)) {
      needs.aggregates.push_back(AddAggregate(std::move(count)));
    }
    return needs;
  }

  // All four share one filter, so that a scan selects their rows once.
  Needs ComomentNeeds(Aggregate aggregate) {
    const Expr& x = aggregate.args(0);
    const Expr& y = aggregate.args(1);
    for (const Expr& arg : aggregate.args()) {
      if (!SameExpr(x, y) && !Implies(aggregate.filter(), IsNotNull(arg))) {
        AddFilter(aggregate, IsNotNull(arg));
      }
    }
    return {.aggregates = {AddAggregate(Call(Aggregate::COUNT, {&x}, aggregate)),
                           AddAggregate(Call(Aggregate::SUM_OF_PRODUCTS, {&x, &y}, aggregate)),
                           AddAggregate(Call(Aggregate::SUM, {&x}, aggregate)),
                           AddAggregate(Call(Aggregate::SUM, {&y}, aggregate))}};
  }

  pb::Cuboid* out_;
  ValuesIn values_in_;
  std::map<Keys, std::uint32_t> tables_;
  IndexesByHash keys_;
  IndexesByHash aggregates_;
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::uint32_t> states_;  // By table, aggregate.
};

std::vector<Keys> KeysOfSets(const Lowered& lowered) {
  std::vector<Keys> sets;
  for (const pb::GroupingSet& set : lowered.request.sets()) {
    Keys& keys = sets.emplace_back();
    for (const std::uint32_t key : set.keys()) keys.push_back(lowered.key_of[key]);
    std::ranges::sort(keys);
    keys.erase(std::ranges::unique(keys).begin(), keys.end());
  }
  return sets;
}

// The sets that no other contains, with the fewest keys first.
std::vector<Keys> Roots(std::vector<Keys> sets) {
  std::ranges::stable_sort(sets, std::greater(), &Keys::size);
  std::vector<Keys> roots;
  for (Keys& keys : sets) {
    if (std::ranges::none_of(roots,
                             [&](const Keys& root) { return std::ranges::includes(root, keys); })) {
      roots.push_back(std::move(keys));
    }
  }
  std::ranges::reverse(roots);
  return roots;
}

void LowerSets(Lowered& lowered, ValuesIn values_in) {
  pb::Cuboid& request = lowered.request;
  Lowering lowering(lowered.cuboid, values_in);
  for (Expr& key : *request.mutable_keys()) {
    lowered.key_of.push_back(lowering.AddKey(std::move(key)));
  }
  request.clear_keys();
  std::vector<Needs> needs;
  for (Aggregate& aggregate : *request.mutable_aggregates()) {
    Simplify(aggregate, request.grain());
    needs.push_back(lowering.NeedsOf(aggregate));
  }

  const std::vector<Keys> sets = KeysOfSets(lowered);
  const std::vector<Keys> roots = Roots(sets);
  for (std::size_t i = 0; i < sets.size(); ++i) {
    const Keys& root = *std::ranges::find_if(
        roots, [&](const Keys& keys) { return std::ranges::includes(keys, sets[i]); });
    SetRecipe& set = lowered.sets.emplace_back();
    for (const std::uint32_t aggregate : request.sets(static_cast<int>(i)).aggregates()) {
      set.aggregates.push_back(lowering.Place(needs[aggregate], sets[i], root));
    }
    set.table = set.aggregates.empty()
                    ? lowering.AddTable(root)
                    : std::ranges::min(set.aggregates, {}, [&](const Recipe& r) {
                        return lowered.cuboid.sets(static_cast<int>(r.table)).keys_size();
                      }).table;
  }
}

// Groups that are keyed by the entity are complete within a slice, so nodes can drop most of them.
void PassOnTop(Lowered& lowered) {
  const pb::Cuboid& request = lowered.request;
  pb::Cuboid& out = lowered.cuboid;
  if (request.sets_size() != 1 || out.sets_size() != 1 ||
      std::ranges::any_of(request.aggregates(), NeedsValues) ||
      std::ranges::none_of(out.sets(0).keys(), [&](auto key) { return IsEntity(out.keys(key)); })) {
    return;
  }
  const auto lowered_index = [&](std::uint32_t index) {
    const auto& listed = request.sets(0).aggregates();
    const Recipe& recipe =
        lowered.sets[0].aggregates[std::ranges::find(listed, index) - listed.begin()];
    return out.sets(0).aggregates(static_cast<int>(recipe.states[0]));
  };
  *out.mutable_having() = request.having();
  for (pb::Having& having : *out.mutable_having())
    having.set_aggregate(lowered_index(having.aggregate()));
  if (!request.has_top()) return;
  *out.mutable_top() = request.top();
  for (pb::TopN::Order& order : *out.mutable_top()->mutable_order()) {
    order.set_index(order.is_aggregate() ? lowered_index(order.index())
                                         : lowered.key_of[order.index()]);
    if (order.has_divisor()) order.set_divisor(lowered_index(order.divisor()));
  }
}

}  // namespace

Result<Lowered> Lower(pb::Cuboid request) {
  SC_TRY(Validate(request, kMaxRequestDepth));
  if (SeeksRepeats(request)) return Lowered{.cuboid = std::move(request)};
  Lowered lowered;
  pb::Cuboid& out = lowered.cuboid;
  out.set_grain(request.grain());
  out.set_use_cells(request.use_cells());
  if (request.has_slices()) *out.mutable_slices() = request.slices();
  if (request.has_filter()) *out.mutable_filter() = std::move(*request.mutable_filter());
  request.clear_filter();
  if (IsCensus(request)) return Fail(code::kProtocol, "a request can't be a census");
  out.set_allocated_screen(request.release_screen());
  out.mutable_entity_aggregates()->Swap(request.mutable_entity_aggregates());
  out.mutable_steps()->Swap(request.mutable_steps());
  if (request.has_row_limit()) {
    out.set_row_limit(request.row_limit());
    out.mutable_keys()->Swap(request.mutable_keys());
    return lowered;
  }
  lowered.request = std::move(request);
  LowerSets(lowered, ValuesIn::kKeys);
  PassOnTop(lowered);
  return lowered;
}

Lowered WithBags(const Lowered& keyed) {
  Lowered lowered{.cuboid = keyed.cuboid, .request = keyed.request};
  for (const std::uint32_t key : keyed.key_of) {
    *lowered.request.add_keys() = keyed.cuboid.keys(static_cast<int>(key));
  }
  lowered.cuboid.clear_keys();
  lowered.cuboid.clear_aggregates();
  lowered.cuboid.clear_sets();
  LowerSets(lowered, ValuesIn::kBags);
  return lowered;
}

}  // namespace shellcube::query
