// No group has more rows than its hash. So only the commonest hashes need be grouped, and the
// nodes can find those by exchanging a few bytes a row. journal/top-n.md has the measurements.
#include <algorithm>
#include <cmath>
#include <format>

#include "query/cuboid/building.h"
#include "query/cuboid/ranges.h"
#include "query/merge/finish.h"
#include "query/merge/repeats.h"
#include "query/merge/top.h"
#include "query/plan/ties.h"

namespace shellcube::query {
namespace {

// Up to these, one process takes the hashes sooner than shares are set up.
constexpr double kMostHashesOfOneMerger = 1e6;
// Up to these, grouping rows is no dearer than another two scans.
constexpr double kRowsScannedForAGroupedRow = 200;
// Every node is sent about five bytes for each hash that is grouped.
constexpr std::uint64_t kMostListed = 1 << 19;
constexpr std::uint64_t kListedForAGroup = 8;
constexpr std::uint64_t kSpareListed = 1024;
constexpr std::uint64_t kSpareListedOfAShare = 32;
// Among n rows, hashes of 2 log n + 2 bits make a false repeat in one statement of eight. Each bit
// less doubles those, which cost only their grouping, and saves an eighth of a byte a row.
constexpr int kSparedBits = 8;
constexpr int kFewestBits = 40;  // The estimate of the rows may be far too low.
// A coarse hash seldom has more rows by chance than their mean and so many standard deviations.
constexpr double kMostLuck = 4;
constexpr std::uint64_t kCoarseListedForAGroup = 32;
constexpr std::uint64_t kSpareCoarseListed = 16'384;

// The aggregate that begins the order, if it is a descending count.
std::optional<std::uint32_t> RankingCount(const pb::Cuboid& request) {
  const auto& order = request.top().order();
  if (order.empty() || !order[0].is_aggregate() || !order[0].descending() ||
      order[0].has_divisor() || !Counts(request.aggregates(static_cast<int>(order[0].index())))) {
    return std::nullopt;
  }
  return order[0].index();
}

std::int64_t LeastRows(const pb::Cuboid& request) {
  std::int64_t least = 1;
  for (int index = 0; index < request.aggregates_size(); ++index) {
    if (Counts(request.aggregates(index))) least = std::max(least, LeastCount(request, index));
  }
  return least;
}

std::uint32_t DroppedBits(double rows, Hashes hashes) {
  const int bits =
      hashes.rows_by_chance != 0
          ? std::max<int>(std::ilogb((rows + 1) / hashes.rows_by_chance) + 1, kStretchBits)
          : std::max((2 * std::ilogb(rows + 1)) + 2 - kSparedBits, kFewestBits);
  return std::max(64 - bits, 1);
}

void AddHaving(pb::Cuboid& request, std::uint32_t count, std::int64_t least, std::int64_t most) {
  pb::Having& having = *request.add_having();
  having.set_aggregate(count);
  having.mutable_set()->add_bounds(least);
  having.mutable_set()->add_bounds(most);
}

class Hashing {
 public:
  Hashing(const Solver& solver, std::span<const ScreenKey> keys, std::span<const Column> candidates,
          double rows, Hashes hashes)
      : solver_(solver),
        screen_(MakeLooseScreen(keys, DroppedBits(rows, hashes))),
        candidates_(LooseHashes(screen_, candidates)),
        rows_(rows) {}

  // It takes an exchange, and one or two more scans.
  Result<std::optional<Answer>> SolveCoarsely(const Lowered& lowered, double rows_by_chance) {
    const pb::Cuboid& request = lowered.request;
    const bool is_top = RankingCount(request).has_value();
    const std::uint64_t limit = std::min<std::uint64_t>(request.top().limit(), kMaxAnswerRows);
    const std::uint64_t most = is_top && request.having().empty()
                                   ? (kCoarseListedForAGroup * limit) + kSpareCoarseListed
                                   : kMostListed;
    const Repeats all = SC_TRY(Exchange(lowered, rows_, std::min(most, kMostListed)));
    if (all.rest_rows < LeastRows(request)) return Group(lowered, all);
    if (!is_top) return std::nullopt;
    const auto reaching = [&](double rows) {
      Repeats some = all;
      std::erase_if(some.listed,
                    [rows](auto& hash) { return static_cast<double>(hash.rows) < rows; });
      return some;
    };
    const std::int64_t last = limit < all.listed.size() ? all.listed[limit].rows : all.rest_rows;
    const auto luck =
        static_cast<std::int64_t>(rows_by_chance + (kMostLuck * std::sqrt(rows_by_chance)));
    const auto least = static_cast<double>(std::max(last - luck, all.rest_rows + 1));
    Answer best = SC_TRY(Group(lowered, reaching(least)));
    const double bar = BarOf(request, best.tables[0]);
    if (bar >= least) return best;
    if (bar <= static_cast<double>(all.rest_rows)) return std::nullopt;
    return Group(lowered, reaching(bar));
  }

  Result<std::optional<Answer>> Solve(const Lowered& lowered) {
    const pb::Cuboid& request = lowered.request;
    const std::optional<std::uint32_t> count = RankingCount(request);
    const std::uint64_t limit = std::min<std::uint64_t>(request.top().limit(), kMaxAnswerRows);
    const bool may_settle_ties = count && IsOrderedByKey(request, 1);
    const std::uint64_t most = may_settle_ties && request.having().empty()
                                   ? (kListedForAGroup * limit) + kSpareListed
                                   : kMostListed;
    const Repeats all = SC_TRY(Exchange(lowered, rows_, most));
    if (!count && all.rest_rows >= LeastRows(request)) return std::nullopt;

    // Nearly every hash is one group's, so the first few usually hold the answer.
    Repeats first = all;
    if (count && request.having().empty()) first.Keep(limit + (limit / 8) + kSpareListedOfAShare);
    const auto settles = [&](const Answer& answer, const Repeats& grouped) {
      return grouped.rest_rows < LeastRows(request) ||
             BarOf(request, answer.tables[0]) > static_cast<double>(grouped.rest_rows);
    };
    Answer best = SC_TRY(Group(lowered, first));
    if (settles(best, first)) return best;
    if (first.listed.size() < all.listed.size()) best = SC_TRY(Group(lowered, all));
    if (settles(best, all)) return best;
    if (!may_settle_ties) return std::nullopt;
    return AddTies(lowered, *count, all, std::move(best));
  }

 private:
  // It takes passes, if the hashes don't fit.
  Result<Repeats> Exchange(const Lowered& lowered, double rows, std::uint64_t most_listed) {
    const Nodes& nodes = solver_.nodes;
    bool in_shares = nodes.shares && rows > kMostHashesOfOneMerger;
    pb::Cuboid census = SameRows(lowered, nullptr);
    *census.mutable_screen() = WithLooseCandidates(screen_, candidates_);
    census.add_sets();
    census.add_sets();
    AddAggregate(WithFunction({}, pb::Aggregate::BUCKET_ROWS), census, kRestSet);
    pb::Screen::Repeats& asked = *census.mutable_screen()->mutable_repeats();
    asked.set_least_rows(LeastRows(lowered.request));

    constexpr std::size_t kStretches = 1 << kStretchBits;
    std::vector<Answer> answers;
    const auto pass = [&](std::size_t first, std::size_t end) -> Result<bool> {
      asked.set_first(first);
      asked.set_end(end);
      if (!in_shares) {
        solver_.steps.emplace_back("hashes");
        asked.set_most_listed(most_listed);
        Result<Answer> whole = Attempt([&]() -> Result<Answer> {
          return FindRepeats(census, SC_TRY(nodes.scan_if_small(census)));
        });
        in_shares = nodes.shares && SharesDidNotFit(whole);
        if (!in_shares) {
          answers.push_back(SC_TRY(std::move(whole)));
          return true;
        }
      }
      solver_.steps.emplace_back("exchange of hashes");
      asked.set_most_listed(kSpareListedOfAShare +
                            (most_listed * (end - first) / kStretches / nodes.share_count));
      auto shares = Attempt([&] { return nodes.shares(census, {}); });
      if (SharesDidNotFit(shares) && end - first > 1) return false;
      std::ranges::move(SC_TRY(std::move(shares)), std::back_inserter(answers));
      return true;
    };
    SC_TRY(InRanges(kStretches, {.first = kStretches}, pass));
    return Repeats::Of(answers);
  }

  // The candidates, and the listed hashes.
  Result<Answer> Group(const Lowered& lowered, const Repeats& repeats) {
    WorkVector<std::int64_t> hashes = candidates_;
    for (const Repeats::Hash& hash : repeats.listed) hashes.push_back(hash.value);
    if (hashes.empty()) return Finish(lowered, Merge(lowered.cuboid, {}));
    Lowered narrowed = lowered;
    pb::Screen& screen = *narrowed.cuboid.mutable_screen() =
        WithLooseCandidates(screen_, std::move(hashes));
    *screen.mutable_wanted() = FirstSlots(screen.candidates_size());
    solver_.steps.push_back(std::format("{} hashes again", screen.candidates_size()));
    return SolveExactly(narrowed, solver_);
  }

  // `best` has every group that beats the unlisted hashes, but they are too few.
  Result<std::optional<Answer>> AddTies(const Lowered& lowered, std::uint32_t count,
                                        const Repeats& repeats, Answer best) {
    solver_.steps.push_back(std::format("first values with a count of {}", repeats.rest_rows));
    pb::Cuboid beating = lowered.request;
    AddHaving(beating, count, repeats.rest_rows + 1, INT64_MAX);
    std::vector<Answer> both;
    both.push_back(SC_TRY(Trim(beating, std::move(best))));

    Lowered tying = lowered;
    AddHaving(tying.request, count, repeats.rest_rows, repeats.rest_rows);
    const std::uint64_t limit = std::min<std::uint64_t>(lowered.request.top().limit(), INT64_MAX);
    const Ties ties{
        .first_key = 1,
        .wanted = static_cast<std::int64_t>(limit - both[0].tables[0].rows),
        .rows_for_each = 2 * rows_ / static_cast<double>(std::max<std::int64_t>(repeats.ties, 1))};
    auto tied = SC_TRY(
        SettleTies(tying, solver_, ties, [&](const Lowered& narrowed, double rows) -> Result<Tied> {
          Answer answer = SC_TRY(GroupTies(narrowed, rows));
          const auto found = static_cast<std::int64_t>(answer.tables[0].rows);
          return Tied{.answer = std::move(answer), .found = found};
        }));
    if (!tied) return std::nullopt;
    both.push_back(*std::move(tied));
    return JoinAnswers(lowered.request, std::move(both));
  }

  // Where the groups that tie are a few among many single rows, hashes find them.
  Result<Answer> GroupTies(const Lowered& tying, double rows) {
    if (LeastRows(tying.request) > 1 && rows > rows_ / kRowsScannedForAGroupedRow) {
      const Repeats repeats = SC_TRY(Exchange(tying, rows, kMostListed));
      if (repeats.rest_rows < LeastRows(tying.request)) return Group(tying, repeats);
    }
    return SolveExactly(tying, solver_);
  }

  const Solver& solver_;
  pb::Screen screen_;                    // It has no candidates.
  WorkVector<std::int64_t> candidates_;  // Their hashes, less the dropped bits.
  const double rows_;
};

}  // namespace

bool SuitsHashes(const Lowered& lowered) {
  return RankingCount(lowered.request) || LeastRows(lowered.request) > 1;
}

Result<std::optional<Answer>> SolveByHashes(const Lowered& lowered, const Solver& solver,
                                            std::span<const ScreenKey> keys,
                                            std::span<const Column> candidates, double rows,
                                            Hashes hashes) {
  Hashing hashing(solver, keys, candidates, rows, hashes);
  return hashes.rows_by_chance != 0 ? hashing.SolveCoarsely(lowered, hashes.rows_by_chance)
                                    : hashing.Solve(lowered);
}

}  // namespace shellcube::query
