// Each sort key takes two probes. The first scatters a partition's values over a few buckets, and
// finds the best in each: no row after the nth best of those can be among the first n. The second
// counts what is left by value, which gives the last value that is needed. The next key then only
// has to tell apart the rows that have that value, and is skipped if they are few.
#include "postgres/compile/group_limits.h"

#include "postgres/compile/batch.h"

namespace shellcube::postgres {
namespace {

// PostgreSQL sorts so many in less time than two more probes would take.
constexpr std::int64_t kFewTies = 20'000;

struct SortTerm {
  Term term;
  const SortGroupClause* clause;
};

// A probe's groups, by partition.
struct Tally {
  struct Count {
    Value value;
    std::int64_t rows;
  };
  struct Partition {
    Value code;                 // Of `index`.
    Vector<Count> counts;       // In the key's order.
    std::optional<Value> last;  // The last value to keep, unless all are kept.
  };
  Term index;
  Vector<Partition> partitions;
};

class Search {
 public:
  Search(Compiler& compiler, const Request& request, std::int64_t wanted)
      : compiler_(compiler), terms_(compiler.terms()), request_(request), wanted_(wanted) {
    for (int position = 0; const auto* clause : Each<SortGroupClause>(request.order)) {
      Node* key = Nth(request.keys, static_cast<int>(clause->tleSortGroupRef));
      const bool is_partition = position++ < request.partition_keys;
      const Compound parts = compiler.PartsOf(key, is_partition ? Use::kEquality : Use::kOrder);
      if (!is_partition && parts.rough != nullptr) order_.emplace_back(parts.rough, clause);
      for (const Term term : parts.Compared()) {
        if (is_partition) {
          partition_.push_back(term);
        } else {
          order_.emplace_back(term, clause);
        }
      }
    }
    if (const Term entity = request.drops_ties ? compiler.EntityColumn() : nullptr)
      order_.emplace_back(entity, makeNode(SortGroupClause));
    if (order_.empty()) order_.emplace_back(terms_.Constant(0), makeNode(SortGroupClause));
  }

  // Among its ties, a partition keeps as many as it would if no row came before them.
  ChosenRows Run() {
    ChosenRows chosen{.condition = terms_.Truth(true), .rows = 0};
    Term tied = terms_.Truth(true);
    std::int64_t ties = 0;
    for (const SortTerm& key : order_) {
      Tally best = compiler_.Assuming(tied, [&] { return Count(key, BucketOf(key.term)); });
      Cut(best, /*counts_ties_once=*/true);
      const Term likely = UpToLast(key, best);
      Tally all =
          compiler_.Assuming(terms_.Both(tied, likely), [&] { return Count(key, key.term); });
      const auto [kept, last] = Cut(all, request_.counts_ties_once);
      chosen = {.condition = terms_.Both(chosen.condition,
                                         terms_.Either(terms_.Not(tied), UpToLast(key, all))),
                .rows = chosen.rows - ties + kept};
      ties = last;
      if (ties - std::ssize(all.partitions) <= std::min(kFewTies, PieceRows(1))) break;
      tied = terms_.Both(tied, IsLast(key, all));
    }
    return chosen;
  }

 private:
  // NULL has one of its own. Round numbers spread well, since no small prime divides the count.
  Term BucketOf(Term key) {
    const Term number = key->is_double() ? compiler_.EntityColumn() : key;
    Term bucket = terms_.Constant(0);
    if (wanted_ > 1 && number != nullptr) {
      std::int64_t buckets = 2 * wanted_;
      while (std::gcd(buckets, 2 * 3 * 5 * 7) != 1) ++buckets;
      bucket = terms_.Apply(pb::Expr::MODULO, {number, terms_.Constant(buckets)});
      if (number == key) return bucket;
    }
    return terms_.If(terms_.IsNull(key), terms_.Constant(std::nullopt), bucket);
  }

  // The best value and the rows of each partition's buckets.
  Tally Count(const SortTerm& key, Term bucket) {
    Vector<Term> keys = partition_;
    keys.push_back(bucket);
    pb::Cuboid& cuboid = compiler_.CountBy(keys);
    if (bucket != key.term) {
      cuboid.mutable_sets(0)->add_aggregates(1);
      cuboid.mutable_aggregates()->UnsafeArenaAddAllocated(NewAggregate(
          cuboid.GetArena(), key.clause->reverse_sort ? pb::Aggregate::MAX : pb::Aggregate::MIN,
          {key.term}, terms_.Truth(true)));
    }
    const query::AnswerTable* found = compiler_.Ask(cuboid);
    if (found == nullptr) return {.index = terms_.Constant(0)};
    const Column& values =
        bucket != key.term ? found->aggregates.back().column : found->keys.back();
    Vector<Value> codes(found->rows);
    Tally tally{.index = terms_.Combination(partition_, found->keys, codes)};
    Vector<std::size_t> rows(found->rows);
    std::ranges::iota(rows, 0);
    std::ranges::sort(rows, [&](std::size_t a, std::size_t b) {
      return codes[a] != codes[b] ? codes[a] < codes[b]
                                  : Precedes(values[a], values[b], *key.clause);
    });
    for (const std::size_t row : rows) {
      if (tally.partitions.empty() || tally.partitions.back().code != codes[row])
        tally.partitions.push_back({.code = codes[row]});
      Vector<Tally::Count>& counts = tally.partitions.back().counts;
      if (counts.empty() || counts.back().value != values[row]) counts.emplace_back(values[row], 0);
      counts.back().rows += found->aggregates.front().column.values[row];
    }
    return tally;
  }

  // Sets each partition's last value. Returns the rows that are kept, and those that have that.
  std::pair<std::int64_t, std::int64_t> Cut(Tally& tally, bool counts_ties_once) const {
    std::int64_t kept = 0;
    std::int64_t last = 0;
    for (Tally::Partition& partition : tally.partitions) {
      std::int64_t places = 0;
      for (const auto& [value, rows] : partition.counts) {
        kept += rows;
        places += counts_ties_once ? 1 : rows;
        if (places < wanted_) continue;
        partition.last.emplace(value);
        last += rows;
        break;
      }
    }
    return {kept, last};
  }

  Term LastOf(const SortTerm& key, const Tally& tally) {
    Vector<Entry> entries;
    for (const Tally::Partition& partition : tally.partitions)
      entries.emplace_back(partition.code, partition.last.value_or(Value()));
    return terms_.Lookup(tally.index, entries, key.term->is_double());
  }

  Term HasLast(const Tally& tally, std::optional<Value> last) {
    Vector<Value> codes;
    for (const Tally::Partition& partition : tally.partitions) {
      if (partition.last == last) codes.push_back(partition.code);
    }
    return IsAmong(terms_, tally.index, codes);
  }

  Term EndsAtNull(const Tally& tally) { return HasLast(tally, std::make_optional(Value())); }

  Term UpToLast(const SortTerm& key, const Tally& tally) {
    std::array sides{key.term, LastOf(key, tally)};
    if (key.clause->reverse_sort) std::ranges::reverse(sides);
    return terms_.Any({{HasLast(tally, std::nullopt),
                        key.clause->nulls_first ? terms_.IsNull(key.term) : EndsAtNull(tally),
                        terms_.Apply(pb::Expr::LESS_OR_EQUAL, {sides[0], sides[1]})}});
  }

  Term IsLast(const SortTerm& key, const Tally& tally) {
    return terms_.Either(terms_.Both(terms_.IsNull(key.term), EndsAtNull(tally)),
                         terms_.Apply(pb::Expr::EQUAL, {key.term, LastOf(key, tally)}));
  }

  Compiler& compiler_;
  Terms& terms_;
  const Request& request_;
  std::int64_t wanted_;
  Vector<Term> partition_;
  Vector<SortTerm> order_;
};

const query::Answer& Only(const query::AnswerTable& all, std::span<const std::size_t> rows) {
  auto& answer = *Own<query::Answer>();
  query::AnswerTable& kept = answer.tables.emplace_back();
  kept.rows = rows.size();
  const auto copy = [&](const auto& from, auto& to) {
    for (const std::size_t row : rows.first(from.size() == all.rows ? rows.size() : 0))
      to.push_back(from[row]);
  };
  for (const Column& key : all.keys) copy(key, kept.keys.emplace_back());
  for (const query::AnswerColumn& from : all.aggregates) {
    query::AnswerColumn& to = kept.aggregates.emplace_back();
    to.kind = from.kind;
    copy(from.column, to.column);
    copy(from.wide, to.wide);
    copy(from.decimals, to.decimals);
  }
  return answer;
}

}  // namespace

// As doubles, some different values become ties. That only keeps more groups.
const query::Answer& FirstGroups(const query::AnswerTable& groups, const Request& request,
                                 int aggregate, std::int64_t wanted) {
  const SortGroupClause& clause = *llast_node(SortGroupClause, request.order);
  const auto place_of = [&](std::size_t index) {
    const Row row{.table = &groups, .index = index};
    if (row.IsNull(aggregate)) return clause.nulls_first ? -HUGE_VAL : HUGE_VAL;
    const Int128 value = row.IntegerAt(aggregate);
    // -0 sorts as 0 does.
    return (clause.reverse_sort ? -1 : 1) *
           static_cast<double>(value == EncodeDouble(-0.0) ? 0 : value);
  };
  Vector<std::size_t> partitions(groups.rows);
  auto& numbers = *Own<absl::flat_hash_map<std::pair<std::size_t, Value>, std::size_t>>();
  for (const auto* key :
       Each<SortGroupClause>(list_copy_head(request.order, request.partition_keys))) {
    numbers.clear();
    for (std::size_t row = 0; row < groups.rows; ++row) {
      const std::pair both(partitions[row], groups.keys[key->tleSortGroupRef][row]);
      partitions[row] = numbers.try_emplace(both, numbers.size()).first->second;
    }
  }
  Vector<Vector<double>> best(numbers.size());
  for (std::size_t row = 0; row < groups.rows; ++row)
    best[partitions[row]].push_back(place_of(row));
  for (Vector<double>& places : best) {
    if (request.counts_ties_once) {
      std::ranges::sort(places);
      places.erase(std::ranges::unique(places).begin(), places.end());
    }
    const auto last = places.begin() + (std::min(wanted, std::ssize(places)) - 1);
    std::ranges::nth_element(places, last);
    places.front() = *last;
  }
  Vector<std::size_t> rows;
  for (std::size_t row = 0; row < groups.rows; ++row) {
    if (place_of(row) <= best[partitions[row]].front()) rows.push_back(row);
  }
  return Only(groups, rows);
}

ChosenRows FirstOfEachPartition(Compiler& compiler, const Request& request, std::int64_t wanted) {
  return Search(compiler, request, wanted).Run();
}

}  // namespace shellcube::postgres
