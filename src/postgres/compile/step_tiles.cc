// ntile across entities. Probes find the row that each tile begins with, one sort key at a time,
// and then every row can tell its own tile.
#include "postgres/compile/steps.h"
#include "postgres/session/coordinator.h"

namespace shellcube::postgres {
namespace {

// Each takes a few aggregates in every probe, and a test of every row.
constexpr std::size_t kMostCuts = 2000;

// Where one tile ends and the next begins.
struct Cut {
  Term tied;    // The partition's rows that agree with the next tile's first, on the keys so far.
  Term passed;  // Those that come later by these keys.
  std::int64_t rows;    // How many are tied.
  std::int64_t offset;  // How many of those are before the cut.
  std::int64_t nulls;   // How many have NULL for the next key.
  Value value;
};

// One request's aggregates, over all the rows.
class Totals {
 public:
  explicit Totals(Compiler& compiler) : compiler_(compiler), cuboid_(compiler.NewCuboid()) {
    cuboid_.add_sets();
  }

  pb::Aggregate& Add(pb::Aggregate::Function function, Term argument, Term filter) {
    pb::Aggregate* aggregate = NewAggregate(cuboid_.GetArena(), function, {argument}, filter);
    cuboid_.mutable_sets(0)->add_aggregates(cuboid_.aggregates_size());
    cuboid_.mutable_aggregates()->UnsafeArenaAddAllocated(aggregate);
    return *aggregate;
  }
  void Count(Term filter) { Add(pb::Aggregate::COUNT, nullptr, filter); }
  void AddKey(Term key) {
    cuboid_.mutable_sets(0)->add_keys(cuboid_.keys_size());
    cuboid_.mutable_keys()->UnsafeArenaAddAllocated(Shared(key));
  }

  // Returns false if the compiler must start again.
  bool Run() {
    if (cuboid_.aggregates().empty()) return true;
    table = compiler_.Ask(cuboid_);
    return table != nullptr;
  }
  // The results in the order of their aggregates.
  Value Next() { return table->aggregates[next_++].column[0]; }

  const query::AnswerTable* table = nullptr;

 private:
  Compiler& compiler_;
  pb::Cuboid& cuboid_;
  std::size_t next_ = 0;
};

// Moves the cuts on by one key. Returns false if the compiler must start again.
bool Refine(Compiler& compiler, std::span<Cut* const> cuts, const pb::SortKey& key, Term next) {
  Terms& terms = compiler.terms();
  const Term term = &key.value();
  const auto place_of = [&](const Cut& cut) {
    const std::int64_t place = cut.offset - (key.nulls_first() ? cut.nulls : 0);
    return place >= 0 && place < cut.rows - cut.nulls ? Value(place) : Value();
  };
  Totals values(compiler);
  for (const Cut* cut : cuts) {
    const Value place = place_of(*cut);
    if (!place) continue;
    pb::Aggregate& percentile = values.Add(pb::Aggregate::PERCENTILE_DISC, term, cut->tied);
    percentile.set_fraction((static_cast<double>(*place) + 0.5) /
                            static_cast<double>(cut->rows - cut->nulls));
    percentile.set_descending(key.descending());
  }
  if (!values.Run()) return false;
  Totals counts(compiler);
  for (Cut* cut : cuts) {
    const Value value = place_of(*cut) ? values.Next() : Value();
    pb::ValueSet later;
    if (value || key.nulls_first()) {
      later = !value ? RangeSet(kLowest, kHighest)
                     : (key.descending() ? RangeSet(kLowest, Int128{*value} - 1)
                                         : RangeSet(Int128{*value} + 1, kHighest));
      later.set_has_null(!key.nulls_first());
    }
    const Term is_later = terms.Both(cut->tied, terms.InSet(term, later));
    cut->passed = terms.Either(cut->passed, is_later);
    cut->tied = terms.Both(cut->tied, IsAmong(terms, term, {&value, 1}));
    for (const Term filter : {is_later, cut->tied, terms.Both(cut->tied, terms.IsNull(next))})
      counts.Count(filter);
  }
  if (!counts.Run()) return false;
  for (Cut* cut : cuts) {
    const std::int64_t later = counts.Next().value_or(0);
    const std::int64_t tied = counts.Next().value_or(0);
    cut->offset -= std::exchange(cut->rows, tied) - later - tied;
    cut->nulls = counts.Next().value_or(0);
  }
  return true;
}

// The first tiles have one row more than the rest.
Vector<Cut> TileCuts(Terms& terms, std::int64_t tiles, std::int64_t rows, std::int64_t nulls,
                     Term partition) {
  Vector<Cut> cuts;
  for (std::int64_t tile = 1; tile < std::min(tiles, rows); ++tile) {
    cuts.push_back({.tied = partition,
                    .passed = terms.Truth(false),
                    .rows = rows,
                    .offset = (tile * (rows / tiles)) + std::min(tile, rows % tiles),
                    .nulls = nulls});
  }
  return cuts;
}

}  // namespace

Term Steps::TileOf(const pb::Step::Window& window, std::int64_t tiles) {
  const Term none = terms_.Constant(1);
  Totals sizes(compiler_);
  for (const pb::Expr& key : window.partition()) sizes.AddKey(&key);
  sizes.Count(terms_.Truth(true));
  sizes.Count(terms_.IsNull(&window.order(0).value()));
  if (!sizes.Run()) return none;
  Vector<Vector<Cut>> partitions;
  Vector<Cut*> open;
  for (std::size_t row = 0; row < sizes.table->rows; ++row) {
    Vector<Term> tests;
    for (const auto& [key, column] : std::views::zip(window.partition(), sizes.table->keys))
      tests.push_back(IsAmong(terms_, &key, {{column[row]}}));
    const auto count = [&](std::size_t position) {
      return sizes.table->aggregates[position].column.values[row];
    };
    for (Cut& cut :
         partitions.emplace_back(TileCuts(terms_, tiles, count(0), count(1), terms_.All(tests))))
      open.push_back(&cut);
    if (open.size() > kMostCuts) {
      Raise(ERRCODE_PROGRAM_LIMIT_EXCEEDED,
            psprintf("ntile makes over %zu tiles in all its partitions", kMostCuts),
            "Use fewer tiles or partitions.");
    }
  }
  for (int key = 0; key < window.order_size() && !open.empty(); ++key) {
    const Term next = &window.order(std::min(key + 1, window.order_size() - 1)).value();
    if (!Refine(compiler_, open, window.order(key), next)) return none;
    std::erase_if(open, [](const Cut* cut) { return cut->offset == 0; });
  }
  Vector<Branch> branches;
  for (const Vector<Cut>& cuts : partitions) {
    for (std::size_t tile = cuts.size(); tile > 0; --tile) {
      const Cut& cut = cuts[tile - 1];
      branches.push_back({terms_.Either(cut.passed, cut.tied),
                          terms_.Constant(static_cast<std::int64_t>(tile) + 1)});
    }
  }
  return terms_.Case(branches, none);
}

}  // namespace shellcube::postgres
