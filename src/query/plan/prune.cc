// journal/top-n.md has the measurements behind these constants.
#include <algorithm>
#include <bit>
#include <cmath>
#include <format>
#include <limits>
#include <numeric>
#include <ranges>

#include "query/cuboid/building.h"
#include "query/merge/finish.h"
#include "query/merge/grouping.h"
#include "query/plan/bucket_bounds.h"
#include "query/plan/solver.h"

namespace shellcube::query {
namespace {

using pb::Aggregate;

constexpr double kInfinity = std::numeric_limits<double>::infinity();

// Under Zipf's law the nth group has about 1 / 8n of the rows, and 32 of them tell it from noise.
constexpr double kSampledRowsForAGroup = 256;
// Grouping a sampled row costs about four of a census, so a larger sample than one in 2^this
// costs more than the scan that it might save.
constexpr int kFewestHalvings = 4;
// With fewer of the last group's rows than these in the sample, some group of the answer is often
// no candidate, which costs a second scan. A sample of one in 2^7 costs a tenth of that.
constexpr double kRowsOfASureCandidate = 96;
constexpr int kFewestHalvingsToBeSure = 7;
// A smaller sample may see no two rows of groups that stand well above the buckets' noise.
constexpr double kMostScaleOfAFlatSample = 64;
// A sample of slices misses the groups that one entity makes large, and a sample of every slice's
// rows finds them. It asks every node, and in a larger table such groups seldom reach the top.
constexpr std::size_t kMostSlicesOfARowSample = 128;
// The largest such group of the table is often so many times that of a few slices.
constexpr double kUnseenOverSeen = 10;
// With so many of the last group's rows, it usually names every group of the answer.
constexpr double kRowsInARowSample = 16;
constexpr int kMostRowHalvings = 6;  // Opening every slice is then most of its cost.
// Groups of several keys shrink with about the root of their rank. A higher power allows for luck.
constexpr double kFallWithRank = 0.75;
// With these, a group that isn't a candidate is well below the answer's last, and it takes several
// in one bucket to reach that.
constexpr std::size_t kCandidatesForAGroup = 4;
constexpr std::size_t kSpareCandidates = 2000;
constexpr std::size_t kMostCandidates = 100'000;  // Every node is sent four bytes for each.
// An ordinary bucket should have this much less than the answer's last group.
constexpr double kMarginOverNoise = 16;
// More buckets than these miss the second-level cache, and a lesser margin then saves more than
// its suspects cost.
constexpr double kCachedBuckets = 1 << 18;
constexpr double kLeastMarginOverNoise = 8;
// Of the last group's rows. A higher floor empties more buckets, but must stay below the truth.
constexpr double kFloorShare = 0.4;
constexpr double kBucketsForAGroup = 32;
// One gateway would take seconds over the groups of more rows than these.
constexpr double kMostRefinedRowsOfOneMerger = 3e6;
// Grouping a row and sending it costs about as much as hashing and sending so many.
constexpr double kHashedForARefinedRow = 12;
// With fewer groups than these in both halves of the sample, the largest have only a few rows.
constexpr std::size_t kSharedOfCoarseHashes = 16;
constexpr double kRowsOfCoarseHashes = 24;  // They tell a group of so many from chance.
// So few are merged sooner than a census is planned.
constexpr double kFewGroups = 20'000;
constexpr std::size_t kGroupsOfAHaving = 2000;  // A guess, for want of a limit.

// The largest groups of some slices, or of some rows of all of them.
struct Sampled {
  bool is_of_rows = false;
  double scale = 1;  // The table's rows for each of theirs.
  double rows = 0;
  std::vector<Column> keys;         // With the most rows first.
  WorkVector<std::int64_t> counts;  // Of those groups, or a little less.
  // For each, twice its rows in the half that has fewer, with the most first. One entity's rows are
  // all in the sample or none, so only these are sure to grow with the table.
  WorkVector<std::int64_t> shared;
  WorkVector<std::int64_t> lone;   // The rows of those that are in only one half.
  WorkVector<std::int64_t> leads;  // For each of `counts`, how many more rows one half has.
  double triples = 0;              // Groups that have three rows or more, and some in each half.

  static Sampled Of(const pb::Sample& sample, const Partial& partial, std::size_t most) {
    const GroupTable& all = partial.tables[1];
    Sampled sampled{
        .is_of_rows = sample.row_halvings() != 0,
        .scale = std::ldexp(1, static_cast<int>(sample.halvings() + sample.row_halvings())),
        .rows = all.rows == 0 ? 0 : static_cast<double>(all.aggregates[0].column.values[0])};
    if (partial.tables[0].rows != 0) sampled.KeepLargest(partial.tables[0], most);
    return sampled;
  }

  // Rows in both halves count double.
  void KeepLargest(const GroupTable& groups, std::size_t most) {
    const std::int64_t* even = groups.aggregates[0].column.values.data();
    const std::int64_t* odd = groups.aggregates[1].column.values.data();
    WorkVector<std::int64_t> scores(groups.rows);
    for (std::size_t row = 0; row < groups.rows; ++row) {
      scores[row] = even[row] + odd[row] + (2 * std::min(even[row], odd[row]));
    }
    const WorkVector<std::uint32_t> largest = RowsWithMost(scores, most);
    for (const Column& key : groups.keys) keys.push_back(Gather(key, largest));
    for (const std::uint32_t row : largest) {
      counts.push_back(even[row] + odd[row]);
      shared.push_back(2 * std::min(even[row], odd[row]));
      leads.push_back(counts.back() - shared.back());
      if (shared.back() == 0) lone.push_back(counts.back());
      triples += shared.back() != 0 && counts.back() >= 3 ? 1 : 0;
    }
    std::ranges::sort(shared, std::greater());
  }

  [[nodiscard]] double RowsAfter(std::size_t groups) const {
    const auto first = std::span(counts).first(std::min(groups, counts.size()));
    return scale * (rows - static_cast<double>(std::reduce(first.begin(), first.end())));
  }

  // The table's rows in its nth largest group. Small counts are mostly luck, so past them it
  // assumes a power law.
  [[nodiscard]] double RowsOfNth(std::size_t n) const {
    constexpr std::int64_t kTelling = 6;
    const std::size_t telling =
        std::ranges::upper_bound(shared, kTelling, std::greater()) - shared.begin();
    if (n <= telling) return scale * static_cast<double>(shared[n - 1]);
    return scale * kTelling *
           std::pow(static_cast<double>(telling) / static_cast<double>(n), kFallWithRank);
  }

  // About the least that it can have. One entity's group doesn't grow with the table, but other
  // slices have others like it.
  [[nodiscard]] double LeastRowsOfNth(std::size_t n) const {
    const double expected = static_cast<double>(n) / scale;
    const auto nth = static_cast<std::size_t>(expected + (3 * std::sqrt(expected)) + 2);
    return nth < lone.size() ? static_cast<double>(lone[nth]) : 0;
  }

  // About the most that it can have. Either the sample has its share of such groups whole, each of
  // one entity, or one in eight of those with a row on average would have three, in both halves.
  [[nodiscard]] double MostRowsOfNth(std::size_t n) const {
    const auto nth = static_cast<std::size_t>(static_cast<double>(n) / scale);
    const double whole = nth < counts.size() ? static_cast<double>(counts[nth]) : 0;
    return std::max(whole, scale * std::cbrt(8 * triples / static_cast<double>(n)));
  }

  // Of a sample of rows that would name the n largest groups, or 0 if this one probably has.
  [[nodiscard]] int RowHalvingsFor(std::size_t n) const {
    double bar = RowsOfNth(n);
    WorkVector<double> of_one;  // The rows of the groups that are mostly one entity's.
    for (const auto [count, lead] : std::views::zip(counts, leads)) {
      const auto own = static_cast<double>(lead);
      if (2 * scale * static_cast<double>(count - lead) <= std::max(bar, own))
        of_one.push_back(own);
    }
    std::ranges::sort(of_one, std::greater());
    const auto nth = static_cast<std::size_t>(static_cast<double>(n) / scale);
    if (nth < of_one.size()) bar = std::max(bar, of_one[nth]);
    if (of_one.empty() || kUnseenOverSeen * of_one[0] < bar) return 0;
    return std::ilogb(std::max(bar / kRowsInARowSample, 1.0));
  }
};

// One of the request's keys for each different one of the lowered, in their order.
WorkVector<std::uint32_t> DistinctKeys(const Lowered& lowered) {
  const auto lowered_key = [&](std::uint32_t key) { return lowered.key_of[key]; };
  WorkVector<std::uint32_t> keys(lowered.request.sets(0).keys().begin(),
                                 lowered.request.sets(0).keys().end());
  std::ranges::sort(keys, {}, lowered_key);
  keys.erase(std::ranges::unique(keys, {}, lowered_key).begin(), keys.end());
  return keys;
}

class Pruning {
 public:
  Pruning(const Lowered& lowered, const Solver& solver)
      : lowered_(lowered),
        request_(lowered.request),
        solver_(solver),
        keys_(ScreenKeysOf(lowered, DistinctKeys(lowered), solver.table)),
        bounds_(request_, static_cast<double>(solver.table.layout.planned_rows())),
        limit_(bounds_.on_top() ? std::clamp<std::size_t>(request_.top().limit(), 1, kMaxAnswerRows)
                                : kGroupsOfAHaving) {}

  Result<Answer> Solve(pb::Strategy first) && {
    const Sampled sampled = SC_TRY(Sample());
    const double most_groups =
        static_cast<double>(sampled.counts.size()) + sampled.RowsAfter(sampled.counts.size());
    if (!solver_.is_forced && sampled.rows > 0 &&
        most_groups <= std::max(kFewGroups, 2.0 * static_cast<double>(limit_))) {
      return SolveExactly(lowered_, solver_);
    }
    screen_ = MakeScreen(keys_, sampled.keys, 1);
    rest_ = sampled.RowsAfter(screen_.candidates().size());
    const double bar = bounds_.on_top() ? sampled.RowsOfNth(limit_) : 0;
    // Where many groups repeat even in a sample, they may be few enough to have a bucket each.
    const bool is_flat = sampled.counts.size() < MostCandidates();
    if (first == pb::STRATEGY_HASHES) {
      return is_flat || solver_.is_forced ? WithoutBuckets(sampled) : GroupAll();
    }
    if (!solver_.is_forced && is_flat && sampled.scale <= kMostScaleOfAFlatSample &&
        IsBelowNoise(bounds_.on_top() ? sampled.MostRowsOfNth(limit_) : 0)) {
      return WithoutBuckets(sampled);
    }
    all_rows_ = sampled.scale * sampled.rows;
    // One entity's group is on one node, so all the others' floors add to its bound.
    if (sampled.is_of_rows) floor_share_ /= 2;
    screen_.set_bucket_bits(BucketBits(bar));
    SetFloor(bar);
    Partial counted = SC_TRY(TakeCensus(TotalsCandidates()));
    const Answer of_candidates = SC_TRY(
        Finish(lowered_, TotalsCandidates() ? WithKeys(std::move(counted.tables[kCandidatesSet]))
                                            : Merge(lowered_.cuboid, {})));
    best_ = of_candidates;
    Suspects suspects = bounds_.Find(Bar(), MostSuspects(), screen_.candidates_size());
    if (SC_TRY(Refine(suspects))) return std::move(best_);
    least_bar_ = Bar();
    best_ = of_candidates;
    if (!MayCountAgain()) return WithoutBuckets(sampled);
    suspects = SC_TRY(CountAgain());
    if (!SC_TRY(Refine(suspects))) return WithoutBuckets(sampled);
    return std::move(best_);
  }

 private:
  // Whether a census can give the candidates all that the request needs.
  [[nodiscard]] bool TotalsCandidates() const {
    const pb::Cuboid& cuboid = lowered_.cuboid;
    return cuboid.sets_size() == 1 && std::cmp_equal(cuboid.sets(0).keys_size(), keys_.size()) &&
           std::ranges::all_of(cuboid.aggregates(),
                               [](auto& one) { return one.function() <= Aggregate::MAX; }) &&
           std::ranges::none_of(request_.aggregates(), [](const Aggregate& one) {
             return one.function() > Aggregate::MAX;
           });
  }

  [[nodiscard]] std::size_t MostCandidates() const {
    return std::min(kMostCandidates, (kCandidatesForAGroup * limit_) + kSpareCandidates);
  }

  Result<Sampled> Sample() {
    const std::size_t wanted = MostCandidates();
    pb::Cuboid cuboid = SameRows(lowered_, nullptr);
    for (const ScreenKey& key : keys_) {
      cuboid.mutable_sets(0)->add_keys(cuboid.keys_size());
      *cuboid.add_keys() = *key.expr;
    }
    cuboid.add_sets();
    for (const int set : {0, 0, 1}) {
      cuboid.mutable_sets(set)->add_aggregates(cuboid.aggregates_size());
      cuboid.add_aggregates()->set_function(Aggregate::COUNT);
    }
    pb::Sample& sample = *cuboid.mutable_sample();
    sample.set_most_groups(wanted + (wanted / 2));
    // Different statements take different slices, and so spread over the nodes.
    sample.set_seed(std::hash<std::string>()(cuboid.SerializeAsString()));

    const int most_halvings = std::bit_width(std::max<std::size_t>(solver_.table.slices, 1)) - 1;
    const auto halvings_for = [&](double rows) {
      const double share = rows / (kSampledRowsForAGroup * static_cast<double>(limit_));
      return std::min(std::max(std::ilogb(std::max(share, 1.0)), kFewestHalvings), most_halvings);
    };
    int halvings = halvings_for(static_cast<double>(solver_.table.layout.planned_rows()));
    while (true) {
      solver_.steps.emplace_back("sample");
      sample.set_halvings(halvings);
      Sampled sampled = Sampled::Of(sample, SC_TRY(solver_.nodes.scan(cuboid)), wanted);
      // The filter may have left far fewer rows than the table has.
      if (const int fewer = halvings_for(sampled.scale * sampled.rows); fewer + 1 < halvings) {
        halvings = fewer;
        continue;
      }
      const int surer = HalvingsToBeSure(sampled, halvings);
      if (surer != std::exchange(halvings, surer)) continue;
      const int of_rows = MaySampleRows() && halvings != 0 ? sampled.RowHalvingsFor(limit_) : 0;
      if (of_rows < kFewestHalvings) return sampled;
      solver_.steps.emplace_back("sample of rows");
      sample.set_halvings(0);
      sample.set_row_halvings(std::min(of_rows, kMostRowHalvings));
      return Sampled::Of(sample, SC_TRY(solver_.nodes.scan(cuboid)), wanted);
    }
  }

  // Steps and entities' aggregates would read every row for it.
  [[nodiscard]] bool MaySampleRows() const {
    return bounds_.on_top() && bounds_.need_only_rows() &&
           solver_.table.slices <= kMostSlicesOfARowSample &&
           lowered_.cuboid.grain() == pb::Cuboid::FACTS &&
           lowered_.cuboid.entity_aggregates().empty();
  }

  // A slice names only the groups that repeat within it, so more slices help only if some do.
  [[nodiscard]] int HalvingsToBeSure(const Sampled& sampled, int halvings) const {
    if (!bounds_.on_top() || sampled.counts.empty()) return halvings;
    const double rows = std::max(sampled.RowsOfNth(limit_) / sampled.scale, 1.0);
    if (rows >= kRowsOfASureCandidate) return halvings;
    const int enough = halvings - 1 - std::ilogb(kRowsOfASureCandidate / rows);
    return std::min(halvings, std::max(enough, kFewestHalvingsToBeSure));
  }

  [[nodiscard]] std::size_t MostSuspects() const { return (32 * limit_) + 16384; }

  // For a last group of about `bar` rows.
  [[nodiscard]] std::uint32_t BucketBits(double bar) const {
    const auto for_margin = [&](double margin) {
      return rest_ * std::min(1.0, margin / std::max(bar, bounds_.least_rows()));
    };
    const double for_noise =
        std::clamp(kCachedBuckets, for_margin(kLeastMarginOverNoise), for_margin(kMarginOverNoise));
    const std::size_t large_groups = limit_ + (screen_.candidates().size() / 4);
    const double buckets =
        std::max(for_noise, kBucketsForAGroup * static_cast<double>(large_groups));
    return std::min<std::uint32_t>(std::lround(std::log2(buckets)), bounds_.need_only_rows()
                                                                        ? kMostBucketBits
                                                                        : kMostTotalledBucketBits);
  }

  [[nodiscard]] double FloorFor(double bar) const {
    return floor_share_ * std::max(bar, bounds_.least_rows());
  }

  void SetFloor(double bar) {
    const double floor = FloorFor(bar);
    const bool has_floor = bounds_.need_only_rows() && floor >= 1;
    screen_.set_rows_for_a_floor(has_floor ? std::llround(std::ceil(all_rows_ / floor)) : 0);
  }

  [[nodiscard]] double RowsInABucket() const {
    return std::ldexp(rest_, -static_cast<int>(screen_.bucket_bits()));
  }

  // Whether even the finest buckets would often have as many rows as the answer's last group.
  [[nodiscard]] bool IsBelowNoise(double bar) const {
    constexpr double kRowsByChance = 4;
    return MayHash() && std::max(bar, bounds_.least_rows()) <
                            kRowsByChance + std::ldexp(rest_, -static_cast<int>(kMostBucketBits));
  }

  // With finer buckets, or a lower floor.
  [[nodiscard]] bool MayCountAgain() const {
    return bounds_.need_only_rows() && (least_bar_ == -kInfinity || !IsBelowNoise(least_bar_)) &&
           (screen_.bucket_bits() < kMostBucketBits ||
            static_cast<double>(bounds_.floor()) > FloorFor(least_bar_));
  }

  Result<Partial> TakeCensus(bool totals_candidates) {
    while (true) {
      solver_.steps.push_back(std::format("census of {} candidates and 2^{} buckets",
                                          screen_.candidates_size(), screen_.bucket_bits()));
      pb::Cuboid census = SameRows(lowered_, nullptr);
      *census.mutable_screen() = screen_;
      if (totals_candidates) {
        *census.mutable_aggregates() = lowered_.cuboid.aggregates();
        *census.mutable_sets(0)->mutable_aggregates() = lowered_.cuboid.sets(0).aggregates();
      }
      bounds_.Ask(census);
      Partial counted = SC_TRY(solver_.nodes.scan(census));
      if (counted.tables[kRestSet].rows == 0) return counted;  // The table has no slices.
      if (HasFloor(census)) {
        const States& all = counted.tables[kRestSet].aggregates[kAllRowsAt];
        all_rows_ = static_cast<double>(all.column.values[0]);
      }
      if (bounds_.Read(census, counted)) return counted;
    }
  }

  // With at least sixteen times the buckets, if there can be so many, and a floor that is sure.
  Result<Suspects> CountAgain() {
    screen_.set_bucket_bits(
        std::min(std::max(BucketBits(least_bar_), screen_.bucket_bits() + 4), kMostBucketBits));
    SetFloor(least_bar_);
    SC_TRY(TakeCensus(false));
    return bounds_.Find(Bar(), MostSuspects(), screen_.candidates_size());
  }

  // Every candidate has rows, since it came from a sample of the same facts.
  [[nodiscard]] Partial WithKeys(GroupTable candidates) const {
    candidates.keys = CandidateKeys(screen_);
    Partial partial;
    partial.tables.push_back(std::move(candidates));
    return partial;
  }

  // No group that scores less is in the answer.
  [[nodiscard]] double Bar() const {
    return bounds_.on_top() ? std::max(least_bar_, BarOf(request_, best_.tables[0])) : -kInfinity;
  }

  // A guess at the least that a group in the answer scores, on the low side.
  [[nodiscard]] double GuessBar(Suspects& suspects) const {
    const std::optional<Bound>& bound = bounds_.on_top();
    if (!bound) return -kInfinity;
    // Most extreme values are in large groups, which dilute them.
    if (bound->favours_small_groups) return suspects.NthScore(16 * limit_);
    const double bar = suspects.NthScore(2 * limit_);
    const Aggregate::Function function = bound->total.function();
    if (bar == -kInfinity || function == Aggregate::MIN || function == Aggregate::MAX) return bar;
    // The fullest buckets have what a typical one has, and a group of the answer besides.
    constexpr double kCaution = 0.8;
    return std::min(bar, kCaution * (suspects.NthScore(limit_) - suspects.typical));
  }

  Status Group(WorkVector<std::int64_t> slots) {
    solver_.steps.push_back(std::format("{} slots again", slots.size()));
    const bool is_large =
        RowsInABucket() * static_cast<double>(slots.size()) > kMostRefinedRowsOfOneMerger &&
        GroupsOf(lowered_, solver_.table) > kMostRefinedRowsOfOneMerger;
    Lowered narrowed = lowered_;
    *narrowed.cuboid.mutable_screen() = Wanting(screen_, std::move(slots));
    std::vector<Answer> both;
    both.push_back(SC_TRY(SolveExactly(
        narrowed, solver_, is_large ? pb::STRATEGY_EXCHANGE : pb::STRATEGY_ALL_GROUPS)));
    both.push_back(std::move(best_));
    best_ = SC_TRY(JoinAnswers(request_, std::move(both)));
    return {};
  }

  // Groups the likeliest buckets, and then any others that could still beat the last group. Returns
  // false if those are too many.
  Result<bool> Refine(Suspects& suspects) {
    // More buckets than the limit are grouped at once, since each further try is a scan.
    constexpr std::size_t kGrowth = 4;
    WorkVector<std::int64_t> slots(TotalsCandidates() ? 0 : screen_.candidates().size());
    std::ranges::iota(slots, 0);
    double least = std::max(Bar(), GuessBar(suspects));
    // The fullest buckets are partly those that have been luckiest.
    const double luck = suspects.typical + (1.5 * std::sqrt(std::max(suspects.typical, 0.0)));
    if (suspects.unlisted >= Bar() && suspects.unlisted >= suspects.NthScore(limit_ - 1) - luck) {
      return false;
    }
    if (suspects.unlisted >= least) {
      least = std::max(least, suspects.NthScore(kGrowth * limit_));
    }
    const auto likeliest = std::ranges::count_if(
        suspects.listed, [least](const Suspects::Bucket& bucket) { return bucket.score >= least; });
    const double most_rows = rest_ / kHashedForARefinedRow;
    if (MayHash() && RowsInABucket() * static_cast<double>(likeliest) > most_rows) return false;
    for (std::size_t grouped = 0;;) {
      std::erase_if(suspects.listed, [&](const Suspects::Bucket& bucket) {
        if (bucket.score >= least) slots.push_back(bucket.slot);
        return bucket.score >= least;
      });
      grouped += slots.size();
      if (!slots.empty()) SC_TRY(Group(std::exchange(slots, {})));
      const double bar = Bar();
      std::erase_if(suspects.listed, [bar](const auto& bucket) { return bucket.score < bar; });
      if (suspects.listed.empty()) return !suspects.unlisted || *suspects.unlisted < bar;
      // Once the likeliest are grouped, the bar seldom rises far.
      constexpr double kMostRise = 1.25;
      if (grouped > limit_ && bar > 0 && suspects.unlisted > kMostRise * bar) return false;
      // The answer is known to reach that bar, but a few more buckets may raise it a long way.
      const bool are_few = suspects.listed.size() <= kGrowth * kGrowth * grouped;
      least = are_few ? bar : suspects.NthScore(kGrowth * grouped);
    }
  }

  // Where groups have many rows, the nodes have fewer of them to send than hashes.
  [[nodiscard]] bool MayHash() const {
    constexpr double kHashesForAGroup = 64;
    return SuitsHashes(lowered_) &&
           (solver_.is_forced || kHashesForAGroup * GroupsOf(lowered_, solver_.table) >= rest_);
  }

  Result<Answer> WithoutBuckets(const Sampled& sampled) {
    if (!MayHash()) return GroupAll();
    for (const Hashes hashes : HashesToTry(sampled)) {
      std::optional<Answer> answer =
          SC_TRY(SolveByHashes(lowered_, solver_, keys_, sampled.keys, rest_, hashes));
      if (answer) return *std::move(answer);
    }
    return GroupAll();
  }

  [[nodiscard]] std::vector<Hashes> HashesToTry(const Sampled& sampled) const {
    // Hashes must be finer than the finest census.
    const double of_a_census = std::ldexp(rest_, -static_cast<int>(kMostBucketBits));
    if (of_a_census < kCoarseHashes.rows_by_chance) return {kFineHashes};
    const bool is_by_rows = bounds_.on_top() && bounds_.need_only_rows();
    const double bar =
        std::max(bounds_.least_rows(),
                 is_by_rows ? std::max(least_bar_, sampled.LeastRowsOfNth(limit_)) : 0);
    const Hashes coarsest{.rows_by_chance = std::min(bar / kLeastMarginOverNoise, of_a_census / 4)};
    if (coarsest.rows_by_chance >= 2 * kCoarseHashes.rows_by_chance) {
      return {coarsest, kCoarseHashes, kFineHashes};
    }
    const bool has_shared =
        sampled.shared.size() > kSharedOfCoarseHashes && sampled.shared[kSharedOfCoarseHashes] != 0;
    if (bar >= kRowsOfCoarseHashes || (bounds_.on_top() && has_shared)) {
      return {kCoarseHashes, kFineHashes};
    }
    return {kFineHashes};
  }

  // No bound helps, so the groups are as many as the rows that aren't a candidate's.
  Result<Answer> GroupAll() {
    // With more, trying one merger first would probably waste a scan.
    constexpr double kMostRowsOfOneMerger = 1e6;
    return SolveExactly(
        lowered_, solver_,
        rest_ > kMostRowsOfOneMerger ? pb::STRATEGY_EXCHANGE : pb::STRATEGY_ALL_GROUPS);
  }

  const Lowered& lowered_;
  const pb::Cuboid& request_;
  const Solver& solver_;
  const std::vector<ScreenKey> keys_;
  BucketBounds bounds_;
  const std::size_t limit_;
  pb::Screen screen_;
  double floor_share_ = kFloorShare;
  double all_rows_ = 0;            // An estimate, until a census has counted them.
  double rest_ = 0;                // An estimate of the rows that aren't a candidate's.
  Answer best_;                    // Of the groups that have been made with the present buckets.
  double least_bar_ = -kInfinity;  // That earlier buckets reached.
};

}  // namespace

bool SuitsPruning(const Lowered& lowered, const TableEstimates& table) {
  return BucketBounds(lowered.request, static_cast<double>(table.layout.planned_rows())).prune();
}

Result<Answer> SolveByPruning(const Lowered& lowered, const Solver& solver, pb::Strategy first) {
  return Pruning(lowered, solver).Solve(first);
}

}  // namespace shellcube::query
