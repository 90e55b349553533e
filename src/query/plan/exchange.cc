// Makes every group in bounded memory: in one process, in shares on the nodes, or in passes.
#include <algorithm>
#include <format>

#include "base/memory_shares.h"
#include "base/work.h"
#include "query/cuboid/ranges.h"
#include "query/merge/finish.h"
#include "query/plan/solver.h"

namespace shellcube::query {
namespace {

// A pass can be as little as one of so many buckets.
constexpr std::uint32_t kPassBucketBits = 16;
// Each try that doesn't fit wastes part of a scan, and each pass reads every row's keys.
constexpr std::size_t kFirstPasses = 4;

bool DidNotFit(const Result<Answer>& answer) {
  return !answer && answer.error().Is(code::kOutOfMemory);
}

// Those at the places from `first` up to `end`, counting in order from 0.
pb::ValueSet Stretch(const pb::ValueSet& slots, std::int64_t first, std::int64_t end) {
  pb::ValueSet some;
  std::int64_t before = 0;
  for (int i = 0; i < slots.bounds_size(); i += 2) {
    const std::int64_t low = slots.bounds(i);
    const std::int64_t size = slots.bounds(i + 1) - low + 1;
    if (std::max(first, before) < std::min(end, before + size)) {
      some.add_bounds(low + std::max(first, before) - before);
      some.add_bounds(low + std::min(end, before + size) - before - 1);
    }
    before += size;
  }
  return some;
}

Result<Answer> InShares(const Lowered& lowered, const ShareKeys& keys, const Solver& solver) {
  return Attempt([&] {
    return SolveInShares(lowered, solver.table.layout, keys, solver.nodes.shares,
                         solver.nodes.scan);
  });
}

// Joining the passes' answers takes as much again.
bool FitsGateway(double bytes) {
  return 2 * bytes <= static_cast<double>(MemoryShares::MostBytes());
}

// A hash chose the `share` of the groups that are done, so they foretell the whole answer.
Status CheckForecast(std::span<const Answer> so_far, double share) {
  // Fewer groups are too few to forecast the rest from.
  constexpr double kTellingRows = 1000;
  double rows = 0;
  double bytes = 0;
  for (const Answer& answer : so_far) {
    for (const AnswerTable& table : answer.tables) {
      rows += static_cast<double>(table.rows);
      bytes += static_cast<double>(MemoryBytes(table));
    }
  }
  // Cuts the forecast, so that an answer which would just fit isn't refused by chance.
  constexpr double kCaution = 0.8;
  const double scale = rows < kTellingRows ? 1 : kCaution / share;
  if (scale * rows > kMaxAnswerRows) return TooManyGroups();
  if (FitsGateway(scale * bytes)) return {};
  return Fail(
      code::kOutOfMemory,
      std::format("the answer has about {:.0f} groups, which need more than the {} MiB that "
                  "a statement can have on a gateway",
                  rows / share, MemoryShares::MostBytes() >> 20),
      "Add a filter or a LIMIT, group by coarser levels, or raise the gateway's memory_mib.");
}

// Gives it a screen that passes every row, unless it has one.
void AddScreen(Lowered& lowered, const ShareKeys& keys, const Solver& solver) {
  if (lowered.cuboid.has_screen()) return;
  pb::Screen& screen = *lowered.cuboid.mutable_screen() =
      MakeScreen(ScreenKeysOf(lowered, keys, solver.table), {}, kPassBucketBits);
  *screen.mutable_wanted() = FirstSlots(SlotsOf(screen));
}

// An exchange can take seconds to show that the answer is too large, and a few groups show it too.
Status CheckSample(const Lowered& whole, const ShareKeys& keys, const Solver& solver) {
  // Ten million groups leave 40,000 in it.
  constexpr std::int64_t kSlotsPerSampled = 256;
  const pb::Cuboid& request = whole.request;
  if (DropsGroups(request) || whole.cuboid.has_screen()) return {};
  const double rows = GroupsOf(whole, solver.table);
  const int width = request.sets(0).keys_size() + request.sets(0).aggregates_size();
  if (rows <= kMaxAnswerRows && FitsGateway(rows * width * kValueBytes)) return {};
  Lowered lowered = whole;
  AddScreen(lowered, keys, solver);
  pb::ValueSet& wanted = *lowered.cuboid.mutable_screen()->mutable_wanted();
  const std::int64_t slots = SizeOf(wanted);
  const std::int64_t sampled = (slots + kSlotsPerSampled - 1) / kSlotsPerSampled;
  wanted = Stretch(wanted, 0, sampled);
  solver.steps.emplace_back("forecast");
  const Result<Answer> some = InShares(lowered, keys, solver);
  if (SharesDidNotFit(some)) return {};
  if (!some) return std::unexpected(some.error());
  return CheckForecast({&*some, 1}, static_cast<double>(sampled) / static_cast<double>(slots));
}

// Passes take ever fewer of the screen's slots, until they fit.
Result<Answer> InPasses(Lowered lowered, const ShareKeys& keys, const Solver& solver) {
  if (Work* work = Work::Current()) work->DeclareHeavy();
  AddScreen(lowered, keys, solver);
  const pb::ValueSet all = lowered.cuboid.screen().wanted();
  const auto slots = static_cast<std::size_t>(SizeOf(all));
  std::vector<Answer> so_far;
  const auto pass = [&](std::size_t first, std::size_t end) -> Result<bool> {
    solver.steps.emplace_back("pass");
    *lowered.cuboid.mutable_screen()->mutable_wanted() =
        Stretch(all, static_cast<std::int64_t>(first), static_cast<std::int64_t>(end));
    Result<Answer> more = InShares(lowered, keys, solver);
    if (SharesDidNotFit(more) && end - first > 1) return false;
    so_far.push_back(SC_TRY(std::move(more)));
    if (lowered.request.has_top()) {
      Answer joined = SC_TRY(JoinAnswers(lowered.request, std::exchange(so_far, {})));
      so_far.push_back(std::move(joined));
    } else if (end < slots) {
      SC_TRY(CheckForecast(so_far, static_cast<double>(end) / static_cast<double>(slots)));
    }
    return true;
  };
  const std::size_t longest = (slots + kFirstPasses - 1) / kFirstPasses;
  SC_TRY(InRanges(slots, {.first = longest, .most = longest}, pass));
  return JoinAnswers(lowered.request, std::move(so_far));
}

}  // namespace

std::vector<ScreenKey> ScreenKeysOf(const Lowered& lowered, std::span<const std::uint32_t> keys,
                                    const TableEstimates& table) {
  std::vector<ScreenKey> screened;
  for (const std::uint32_t key : keys) {
    const pb::Expr& expr = lowered.cuboid.keys(static_cast<int>(lowered.key_of[key]));
    screened.push_back({.expr = &expr, .values = std::max(ValuesOf(expr, table.layout), 1.0)});
  }
  return screened;
}

// No estimate knows what the filter leaves, so it is the scan that finds the groups too many.
Result<Answer> SolveExactly(const Lowered& lowered, const Solver& solver, pb::Strategy first) {
  const auto& [table, nodes, is_forced, steps] = solver;
  const ShareKeys common = CommonKeys(lowered);
  const std::optional<ShareKeys> keys = first == pb::STRATEGY_ALL_GROUPS
                                            ? ChooseShareKeys(lowered, table, nodes.share_count)
                                            : common;
  const bool may_share = keys && nodes.shares;
  if (first == pb::STRATEGY_ALL_GROUPS || !may_share) {
    // Without a filter, the estimate is good enough to be worth a look before the first try.
    const bool may_sample = may_share && !common.empty();
    const bool is_whole_table =
        !lowered.cuboid.has_filter() && lowered.cuboid.grain() == pb::Cuboid::FACTS;
    if (may_sample && is_whole_table) SC_TRY(CheckSample(lowered, common, solver));
    steps.emplace_back("all groups");
    Result<Answer> answer = Attempt([&] {
      return SolveAll(lowered, table.layout, may_share ? nodes.scan_if_small : nodes.scan);
    });
    if (!DidNotFit(answer) || !may_share) return answer;
    if (may_sample && !is_whole_table) SC_TRY(CheckSample(lowered, common, solver));
  }
  if (first != pb::STRATEGY_PASSES) {
    steps.emplace_back("exchange");
    Result<Answer> answer = InShares(lowered, *keys, solver);
    if (common.empty() ? !DidNotFit(answer) : !SharesDidNotFit(answer)) return answer;
  }
  if (!common.empty()) return InPasses(lowered, keys->empty() ? common : *keys, solver);
  // A gateway may have room for values that the nodes' shares lack it for.
  steps.emplace_back("all groups");
  return SolveAll(lowered, table.layout, nodes.scan);
}

}  // namespace shellcube::query
