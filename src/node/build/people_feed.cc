#include "node/build/people_feed.h"

#include <absl/base/thread_annotations.h>
#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <map>
#include <mutex>
#include <ranges>
#include <set>

#include "base/parallel.h"
#include "cube/people.h"
#include "node/build/cuboid_feed.h"
#include "node/build/marked_rows.h"

namespace shellcube::node {
namespace {

// A PeopleCounter takes fewer than 2^31.
constexpr std::uint64_t kMostHeldRows = 1 << 28;

// Decoded, a dimension takes three times the memory that it is held in. Each turn decodes the
// entities again.
constexpr std::size_t kLevelsAtOnce = 32;

// When a row is among the cuboids' facts.
enum Presence : std::uint8_t { kNever = 0, kBefore = 1, kAfter = 2, kThroughout = 3 };

struct OpenRun {
  const pb::File* file = nullptr;
  std::vector<Presence> rows;
  std::shared_ptr<const fragment::Run> run;
  std::vector<std::int64_t> entities;  // For each row.
};

// Each list's cuboids have the same, and so share most of a count. They keep their order.
std::vector<std::vector<WantedCuboid*>> ByApartLevels(std::span<WantedCuboid> wanted) {
  constexpr std::size_t kLongest = 16;  // So that threads finish together.
  std::vector<std::vector<WantedCuboid*>> lists;
  std::map<std::set<std::uint32_t>, std::size_t> open;
  for (WantedCuboid& one : wanted) {
    const auto& apart = one.cuboid->people().apart();
    const auto [list, is_new] = open.try_emplace({apart.begin(), apart.end()}, lists.size());
    if (is_new) lists.emplace_back();
    lists[list->second].push_back(&one);
    if (lists[list->second].size() == kLongest) open.erase(list);
  }
  return lists;
}

class PeopleFeed {
 public:
  explicit PeopleFeed(BuildJob& job)
      : job_(job),
        request_(job.request()),
        stager_(job.peers(), request_.plan()),
        marked_(job, request_.marked()),
        gained_(job, request_.gained()),
        dropped_(job, request_.drop()),
        wanted_(WantedCuboids(request_)) {
    std::set<std::uint32_t> levels;
    std::map<std::uint32_t, int> latest = {{0, 0}};
    for (const WantedCuboid& one : wanted_) {
      levels.insert(one.cuboid->levels().begin(), one.cuboid->levels().end());
      if (const std::uint32_t level = one.cuboid->people().latest()) ++latest[level];
    }
    const std::uint32_t commonest =
        std::ranges::max_element(latest, {}, [](const auto& tally) { return tally.second; })->first;
    levels_ = levels.size();
    for (const pb::DimensionSchema& dimension : request_.plan().schema().dimensions()) {
      if (turns_.empty() || turns_.back().size() >= kLevelsAtOnce) turns_.emplace_back();
      for (bool is_reached = false; const pb::ColumnSchema& level : dimension.levels()) {
        // One order serves "since a year" and "since a day".
        is_reached |= level.id() == commonest;
        if (is_reached && latest.contains(level.id())) sorted_by_.push_back(ColumnId{level.id()});
        if (levels.contains(level.id())) turns_.back().push_back(ColumnId{level.id()});
      }
    }
    std::erase_if(turns_, [](const auto& turn) { return turn.empty(); });
  }

  Result<pb::BuildResponse> Run() {
    SC_TRY(ParallelFor(request_.tasks_size(), UsefulThreads(job_.threads()), [&](std::size_t task) {
      return AddSlice(request_.tasks(static_cast<int>(task)));
    }));
    SC_TRY(FlushFrom(0));
    pb::BuildResponse response;
    *response.mutable_cube_feed() = SC_TRY(stager_.Finish());
    const std::scoped_lock lock(mutex_);
    response.mutable_varying()->Assign(varying_.begin(), varying_.end());
    return response;
  }

 private:
  [[nodiscard]] bool is_from_the_start() const { return gained_.empty() && dropped_.empty(); }

  // Gives nothing if no row of the slice comes or goes.
  [[nodiscard]] Result<std::vector<OpenRun>> ListChanges(const pb::BuildTask& task) const {
    std::vector<std::pair<RowNumbers, RowNumbers>> changes;
    bool has_any = is_from_the_start();
    for (const pb::File& file : task.inputs()) {
      const auto& [gained, dropped] =
          changes.emplace_back(SC_TRY(gained_.In(file)), SC_TRY(dropped_.In(file)));
      has_any |= !gained.empty() || !dropped.empty();
    }
    std::vector<OpenRun> runs;
    if (!has_any) return runs;
    for (const auto& [file, change] : std::views::zip(task.inputs(), changes)) {
      std::vector rows(file.rows(), is_from_the_start() ? kAfter : kThroughout);
      for (const std::uint32_t row : change.first) rows.at(row) = kAfter;
      for (const std::uint32_t row : change.second) rows.at(row) = kBefore;
      for (const RowNumbers gone = SC_TRY(marked_.In(file)); const std::uint32_t row : gone)
        rows.at(row) = kNever;
      if (std::ranges::count(rows, kNever) == std::ssize(rows)) continue;
      runs.push_back({.file = &file, .rows = std::move(rows)});
    }
    return runs;
  }

  // Leaves only the rows of the entities whose facts change. Returns how many those are.
  Result<std::uint64_t> OpenTouched(std::vector<OpenRun>& runs) const {
    absl::flat_hash_set<std::int64_t> touched;
    for (OpenRun& open : runs) {
      open.run = SC_TRY(fragment::Run::Open(SC_TRY(job_.Fetch(*open.file))));
      open.entities = SC_TRY(open.run->Decode(1, {}, std::array{kEntityColumn})).entities;
      if (open.entities.size() != open.rows.size())
        return Fail(code::kCorrupt, "a run lacks the rows expected");
      if (is_from_the_start()) continue;
      for (const auto [entity, presence] : std::views::zip(open.entities, open.rows)) {
        if (presence == kBefore || presence == kAfter) touched.insert(entity);
      }
    }
    std::uint64_t rows = 0;
    for (OpenRun& open : runs) {
      for (auto [entity, presence] : std::views::zip(open.entities, open.rows)) {
        if (presence == kThroughout && !touched.contains(entity)) presence = kNever;
        rows += presence != kNever ? 1 : 0;
      }
    }
    return rows;
  }

  Status AddSlice(const pb::BuildTask& task) {
    SC_TRY(job_.Continue());
    std::vector<OpenRun> runs = SC_TRY(ListChanges(task));
    if (runs.empty()) return {};
    constexpr std::uint64_t kOpenBytesPerRow = 32;
    std::uint64_t open_bytes = 0;
    for (const pb::File& file : task.inputs())
      open_bytes += file.bytes() + (kOpenBytesPerRow * file.rows());
    // A code for each level, and a member for each of a turn's. A change has two sides.
    const std::uint64_t row_bytes =
        (32 + (2 * levels_) + (4 * kLevelsAtOnce)) * (is_from_the_start() ? 1 : 2);
    BuildGate& gate = job_.gate();
    const std::uint64_t most_rows = std::max<std::uint64_t>(gate.budget_bytes() / 2 / row_bytes, 1);
    std::uint64_t rows = 0;
    for (const pb::File& file : task.inputs()) rows += file.rows();

    BuildGate::Pass pass = gate.Enter(open_bytes + (std::min(rows, most_rows) * row_bytes));
    rows = SC_TRY(OpenTouched(runs));
    const std::uint64_t parts = (rows + most_rows - 1) / most_rows;
    for (std::uint64_t part = 0; part < parts; ++part) {
      if (!pass) pass = gate.Enter(open_bytes + (most_rows * row_bytes));
      SC_TRY(AddPart(runs, part, parts));
      if (part + 1 == parts) runs.clear();
      pass.reset();
      SC_TRY(FlushFrom(MostHeldBytes(gate)));
    }
    return {};
  }

  // Some of the runs' rows, as they were before a change, and as they are after it.
  using Sides = std::array<std::vector<fragment::Facts>, 2>;

  [[nodiscard]] Result<Sides> Decode(std::span<const OpenRun> runs,
                                     std::span<const RowNumbers> some,
                                     std::span<const ColumnId> columns) const {
    Sides sides;
    for (const auto& [open, rows] : std::views::zip(runs, some)) {
      SC_TRY(job_.Continue());
      if (rows.empty()) continue;
      const auto chosen = std::span(rows).first(rows.size() < open.rows.size() ? rows.size() : 0);
      fragment::Facts facts = SC_TRY(open.run->Decode(1, chosen, columns));
      if (is_from_the_start()) {
        sides[1].push_back(std::move(facts));
        continue;
      }
      for (auto [presence, side] : std::views::zip(std::array{kBefore, kAfter}, sides)) {
        RowNumbers its;
        for (std::uint32_t place = 0; place < rows.size(); ++place) {
          if ((open.rows[rows[place]] & presence) != 0) its.push_back(place);
        }
        if (!its.empty()) side.push_back(fragment::Take(facts, its));
      }
    }
    return sides;
  }

  // Each entity is in one of the parts.
  Status AddPart(std::span<const OpenRun> runs, std::uint64_t part, std::uint64_t parts) {
    std::vector<RowNumbers> some;
    for (const OpenRun& open : runs) {
      RowNumbers& rows = some.emplace_back();
      for (std::uint32_t row = 0; row < open.rows.size(); ++row) {
        // The slice was chosen by a hash of the entity, so this must be another.
        if (open.rows[row] != kNever && (parts == 1 || Mix(~open.entities[row]) % parts == part))
          rows.push_back(row);
      }
    }
    std::vector<ColumnId> first = sorted_by_;
    first.push_back(kEntityColumn);
    Sides sides = SC_TRY(Decode(runs, some, first));
    std::array both = {cube::Visits(sides[0], sorted_by_, cube::Sign::kRemove),
                       cube::Visits(sides[1], sorted_by_, cube::Sign::kAdd)};
    for (const std::vector<ColumnId>& levels : turns_) {
      sides = {};
      sides = SC_TRY(Decode(runs, some, levels));
      for (auto [visits, side] : std::views::zip(both, sides)) visits.AddLevels(side, levels);
    }
    for (cube::Visits& visits : both) {
      visits.Finish();
      if (visits.rows() > 0) Hold(std::move(visits));
    }
    return {};
  }

  void Hold(cube::Visits visits) {
    const std::scoped_lock lock(mutex_);
    held_bytes_ += visits.memory_bytes();
    held_rows_ += visits.rows();
    held_.push_back(std::move(visits));
  }

  // It enters the job's gate, so the caller must hold no pass.
  Status FlushFrom(std::uint64_t least_bytes) {
    const std::scoped_lock flushing(flushing_);
    std::vector<cube::Visits> visits;
    {
      const std::scoped_lock lock(mutex_);
      if (held_.empty() || (held_bytes_ < least_bytes && held_rows_ < kMostHeldRows)) return {};
      held_bytes_ = 0;
      held_rows_ = 0;
      visits.swap(held_);
    }
    spdlog::info("counting the people of {} slices or parts, for {} cuboids", visits.size(),
                 wanted_.size());
    const cube::PeopleCounter counter(request_.plan().schema(), std::move(visits));
    const std::vector<std::vector<WantedCuboid*>> families = ByApartLevels(wanted_);
    return ParallelFor(families.size(), UsefulThreads(job_.threads()),
                       [&](std::size_t index) -> Status {
                         cube::PeopleCounter::FirstRows last;
                         for (WantedCuboid* wanted : families[index])
                           SC_TRY(Send(counter, *wanted, last));
                         return {};
                       });
  }

  Status Send(const cube::PeopleCounter& counter, WantedCuboid& wanted,
              cube::PeopleCounter::FirstRows& last) {
    SC_TRY(job_.Continue());
    if (wanted.is_given_up) return {};
    BuildGate& gate = job_.gate();
    const std::uint64_t bytes =
        std::min(counter.MostBytes(*wanted.cuboid),
                 gate.budget_bytes() / std::max<std::size_t>(job_.threads(), 2));
    const BuildGate::Pass pass = gate.Enter(bytes);
    const auto send = [&](const cube::Piece& piece) {
      wanted.is_given_up = !piece.given_up.empty();
      return stager_.Add(wanted.target, 1, piece.bytes);
    };
    if (const auto level = SC_TRY(counter.Count(*wanted.cuboid, bytes, last, send))) {
      const std::scoped_lock lock(mutex_);
      varying_.insert(*level);
    }
    return {};
  }

  BuildJob& job_;
  const pb::BuildRequest& request_;
  cluster::Stager stager_;
  const MarkedRows marked_;
  const MarkedRows gained_;
  const MarkedRows dropped_;
  std::size_t levels_ = 0;                    // Of all the cuboids.
  std::vector<std::vector<ColumnId>> turns_;  // Those, as they are decoded.
  std::vector<ColumnId> sorted_by_;
  // Held during a flush, so that other threads don't pile up more meanwhile.
  std::mutex flushing_ ABSL_ACQUIRED_BEFORE(mutex_);
  std::vector<WantedCuboid> wanted_ ABSL_GUARDED_BY(flushing_);
  std::mutex mutex_;
  std::vector<cube::Visits> held_ ABSL_GUARDED_BY(mutex_);
  std::uint64_t held_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::uint64_t held_rows_ ABSL_GUARDED_BY(mutex_) = 0;
  std::set<std::uint32_t> varying_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace

Result<pb::BuildResponse> FeedPeople(BuildJob& job) { return PeopleFeed(job).Run(); }

}  // namespace shellcube::node
