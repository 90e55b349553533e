// Makes runs from staged chunks or from other runs: loading, compaction, splitting and erasure.
#include <algorithm>
#include <format>
#include <memory>
#include <optional>
#include <ranges>

#include "base/paging.h"
#include "base/parallel.h"
#include "cluster/transfer/build.h"
#include "fragment/periods.h"
#include "fragment/recode.h"
#include "fragment/run.h"
#include "fragment/run_builder.h"
#include "node/build/build_job.h"
#include "node/build/cube_feed.h"
#include "node/build/marked_rows.h"
#include "node/build/slice_numbers.h"
#include "node/build/spare_keys.h"
#include "schema/column_changes.h"

namespace shellcube::node {
namespace {

using fragment::Facts;

// Large runs are built a few at a time by many threads, and not all at once by one each. So the
// disks have the first of them early, and each reuses the memory of the one before.
constexpr std::uint64_t kRowsForAThread = 1 << 15;

// Inputs that are decoded together, and give at most one run for each of their task's targets. Only
// a run that is too large for this node's memory, or for its disks' room, gives several.
struct Unit {
  int task = 0;
  std::vector<Chunk> chunks;
  std::vector<const pb::File*> files;
  std::uint64_t rows = 0;
  std::size_t threads = 1;

  std::vector<std::pair<int, std::shared_future<Result<pb::File>>>> outputs;  // With their targets.
};

class SliceBuilder {
 public:
  explicit SliceBuilder(BuildJob& job)
      : job_(job),
        request_(job.request()),
        schema_(request_.plan().schema()),
        most_rows_(fragment::MostRunRows(schema_, job.gate().most_bytes())),
        left_out_(job, cluster::DropsRows(request_) ? request_.drop() : request_.marked()),
        numbers_(job) {
    if (!request_.plan().cubes().empty()) cubes_.emplace(job);
  }

  Result<pb::BuildResponse> Run() {
    for (int task = 0; task < request_.tasks_size(); ++task) SC_TRY(Divide(task));
    if (request_.plan().has_common_paths()) {
      const Bytes stored = SC_TRY(job_.FetchRelayed(request_.plan().common_paths()));
      common_ =
          std::make_unique<fragment::CommonPaths>(SC_TRY(fragment::CommonPaths::Read(stored.view)));
    }
    std::vector<std::atomic<int>> units_left(request_.tasks_size());
    for (const Unit& unit : units_) ++units_left[unit.task];
    SC_TRY(ParallelFor(units_.size(), job_.threads(), [&](std::size_t index) -> Status {
      Unit& unit = units_[index];
      SC_TRY(Build(unit));
      if (--units_left[unit.task] == 0) numbers_.Forget(unit.task);
      return {};
    }));
    pb::BuildResponse response;
    if (cubes_ && !has_lost_cubes_) {
      SC_TRY(OfCubes(cubes_->Finish().transform(
          [&](pb::FeedReceipt receipt) { *response.mutable_cube_feed() = std::move(receipt); })));
    }

    std::vector<int> first_shard;
    for (const pb::BuildTask& task : request_.tasks()) {
      first_shard.push_back(response.shards_size());
      for (const auto& target : task.targets()) *response.add_shards() = cluster::ShardFor(target);
    }
    for (const Unit& unit : units_) {
      for (const auto& [target, file] : unit.outputs) {
        *response.mutable_shards(first_shard[unit.task] + target)->add_files() = SC_TRY(file.get());
      }
    }
    return response;
  }

 private:
  [[nodiscard]] bool IsCompaction(const pb::BuildTask& task) const {
    return task.inputs_size() > 1 && task.targets_size() == 1 && !cubes_ &&
           !cluster::DropsRows(request_);
  }

  // Rows are left out by their numbers in one run.
  [[nodiscard]] bool JoinsRuns() const { return !request_.keep_unchanged() && left_out_.empty(); }

  Status Divide(int index) {
    const pb::BuildTask& task = request_.tasks(index);
    const auto unit_for = [&](std::uint64_t rows, std::int32_t period = 0) -> Result<Unit*> {
      if (rows > fragment::kMaxRunRows) return Fail(code::kLimit, "an input has too many rows");
      const bool is_open =
          !units_.empty() && units_.back().task == index && JoinsRuns() &&
          (units_.back().files.empty() || units_.back().files.back()->period() == period);
      // Two runs are joined whatever memory that takes, or the controller would ask for ever.
      const bool is_lone_run = is_open && units_.back().files.size() == 1 && IsCompaction(task);
      if (!is_open ||
          units_.back().rows + rows > (is_lone_run ? fragment::kMaxRunRows : most_rows_)) {
        units_.push_back({.task = index});
      }
      units_.back().rows += rows;
      return &units_.back();
    };
    for (const pb::File& file : task.inputs()) {
      SC_TRY(unit_for(file.rows(), file.period()))->files.push_back(&file);
    }
    for (const Chunk& chunk : SC_TRY(job_.Staged(task))) {
      SC_TRY(unit_for(chunk.rows))->chunks.push_back(chunk);
    }
    return {};
  }

  Status Build(Unit& unit) {
    SC_TRY(job_.Continue());
    RowNumbers left_out;
    if (!unit.files.empty()) left_out = SC_TRY(LeftOut(unit, *unit.files.front()));
    const bool loses_rows = cluster::DropsRows(request_) && !left_out.empty();
    const bool is_kept = !loses_rows && !SC_TRY(LosesColumns(unit)) && KeepIfWanted(unit);
    if (is_kept && !cubes_) return {};
    const pb::BuildTask& task = request_.tasks(unit.task);
    const std::uint64_t rows =
        unit.files.size() == 1 && !IsCompaction(task)
            ? std::min({most_rows_, unit.rows, (unit.rows / std::max(task.pieces(), 1U)) + 1})
            : unit.rows;
    unit.threads = std::clamp<std::size_t>(rows / kRowsForAThread, 1, job_.threads());
    // Parts of the work are serial, so it keeps about half of its threads busy.
    const BuildGate::Pass pass =
        job_.gate().Enter(rows * fragment::BuildBytesPerRow(schema_), (unit.threads + 1) / 2);
    SC_TRY(job_.Continue());
    const auto emit = [&](Facts facts) { return Emit(unit, std::move(facts), is_kept); };
    if (rows == unit.rows && left_out.empty()) return emit(SC_TRY(Read(unit)));
    const pb::File& run = *unit.files.front();
    return DecodeInParts(job_, run, OtherRows(run, left_out), rows, unit.threads, emit);
  }

  Result<RowNumbers> LeftOut(const Unit& unit, const pb::File& run) const {
    if (!cluster::DropsRows(request_) || run.period() != fragment::kKeysPeriod)
      return left_out_.In(run);
    return SpareKeyRows(job_, left_out_, request_.tasks(unit.task), run);
  }

  // Only in a purge. A build of cubes keeps its runs as they are.
  Result<bool> LosesColumns(const Unit& unit) const {
    if (!request_.keep_unchanged() || cubes_ || unit.files.empty()) return false;
    std::vector<ColumnId> gone;
    for (const pb::ColumnSchema* column : schema::DroppedColumns(schema_)) {
      if (!schema::FindColumn(schema_, ColumnId{column->id()}))
        gone.emplace_back(ColumnId{column->id()});
    }
    if (gone.empty()) return false;
    return job_.Skim<bool>(*unit.files.front(), [gone](const fragment::Run& run) -> Result<bool> {
      return std::ranges::any_of(gone, [&](ColumnId id) {
        return run.DimensionOf(id) != nullptr || run.MeasureOf(id) != nullptr;
      });
    });
  }

  bool KeepIfWanted(Unit& unit) const {
    if (!request_.keep_unchanged() || unit.files.empty() ||
        request_.tasks(unit.task).targets_size() > 1) {
      return false;
    }
    const auto keep = [file = *unit.files.front()] { return Result<pb::File>(file); };
    unit.outputs.emplace_back(0, std::async(std::launch::deferred, keep));
    return true;
  }

  // The run comes first, so that it is sent and synced while the cubes are built.
  Status Emit(Unit& unit, Facts facts, bool is_kept) {
    if (facts.rows == 0) return {};
    if (request_.tasks(unit.task).targets_size() > 1) {
      SC_TRY(Split(unit, facts));
    } else if (!is_kept) {
      Write(unit, 0, facts);
    }
    if (!cubes_ || has_lost_cubes_) return {};
    return OfCubes(cubes_->Add(std::move(facts), unit.threads));
  }

  // A load's runs are worth keeping though no node takes their pieces, which can be made again.
  Status OfCubes(const Status& fed) {
    if (fed || !fed.error().Is(code::kUnavailable) || request_.feeds().empty()) return fed;
    has_lost_cubes_ = true;
    return {};
  }

  Result<Facts> Read(Unit& unit) {
    std::vector<Facts> parts;
    for (const pb::File* file : unit.files) {
      const auto run = SC_TRY(fragment::Run::Open(SC_TRY(job_.Fetch(*file))));
      parts.push_back(SC_TRY(run->Decode(unit.threads)));
    }
    if (std::vector<Chunk> chunks = std::exchange(unit.chunks, {}); !chunks.empty()) {
      std::vector<std::string_view> encoded;
      for (const Chunk& chunk : chunks) WillRead(chunk.bytes.view);
      for (Chunk& chunk : chunks) {
        if (chunk.is_spilled) chunk.bytes = Bytes::Own(std::string(chunk.bytes.view));
        encoded.push_back(chunk.bytes.view);
      }
      parts.push_back(SC_TRY(fragment::DecodeChunks(encoded, common_.get(), unit.threads)));
    }
    // A lone run lists each of its members once already, but may be from before a column was added.
    const bool is_whole =
        unit.files.empty() || (parts.size() == 1 && fragment::FollowsSchema(schema_, parts[0]));
    Facts facts = is_whole ? std::move(parts[0])
                           : fragment::ConcatenateAndFree(schema_, std::move(parts), unit.threads);
    if (facts.rows != unit.rows || !fragment::FollowsSchema(schema_, facts)) {
      return Fail(code::kCorrupt, "a build's inputs don't have the rows and columns expected");
    }
    return facts;
  }

  Status Split(Unit& unit, const Facts& facts) {
    std::vector<SliceId> slices;
    for (const pb::BuildTarget& target : request_.tasks(unit.task).targets()) {
      slices.push_back(SliceId{target.key().id()});
    }
    std::vector<std::vector<std::uint32_t>> by_slice(slices.size());
    if (schema_.has_entity()) {
      by_slice = fragment::RowsBySlice(facts, slices, 0);
    } else {
      for (std::uint32_t row = 0; row < facts.rows; ++row) {
        by_slice[row % slices.size()].push_back(row);
      }
    }
    std::size_t placed = 0;
    for (int target = 0; const auto& rows : by_slice) {
      if (Facts half = fragment::Take(facts, rows); half.rows > 0) Write(unit, target, half);
      placed += rows.size();
      ++target;
    }
    if (placed == facts.rows) return {};
    return Fail(code::kInvalid, std::format("a split takes {} of {} rows", placed, facts.rows));
  }

  // A unit's runs are all of one period. A load is not cut, so that a history is one run a slice.
  void Write(Unit& unit, int target, Facts& facts) {
    if (unit.files.empty()) return WriteRun(unit, target, facts, 0);
    if (const std::int32_t period = unit.files.front()->period(); period != 0) {
      return WriteRun(unit, target, facts, period);
    }
    const auto cut = fragment::RowsByPeriod(schema_, request_.plan().layout(), facts, most_rows_);
    if (cut.size() < 2) return WriteRun(unit, target, facts, cut.empty() ? 0 : cut.begin()->first);
    for (const auto& [period, rows] : cut) {
      Facts part = fragment::Take(facts, rows);
      WriteRun(unit, target, part, period);
    }
  }

  void WriteRun(Unit& unit, int target, Facts& facts, std::int32_t period) {
    std::string run = fragment::SortAndBuildRun(schema_, request_.plan().layout(), facts,
                                                unit.threads, numbers_.For(unit.task, target));
    const pb::BuildTarget& where = request_.tasks(unit.task).targets(target);
    unit.outputs.emplace_back(target, job_.Store(where, std::move(run), facts.rows, period));
  }

  BuildJob& job_;
  const pb::BuildRequest& request_;
  const pb::TableSchema& schema_;
  const std::uint64_t most_rows_;
  const MarkedRows left_out_;
  SliceNumbers numbers_;
  std::optional<CubeFeed> cubes_;
  std::atomic<bool> has_lost_cubes_ = false;
  std::unique_ptr<const fragment::CommonPaths> common_;
  std::vector<Unit> units_;
};

}  // namespace

Result<pb::BuildResponse> BuildSlices(BuildJob& job) {
  if (!job.request().plan().cubes().empty()) SC_TRY(cluster::CheckCubes(job.request().plan()));
  return SliceBuilder(job).Run();
}

}  // namespace shellcube::node
