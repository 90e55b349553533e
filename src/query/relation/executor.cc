#include "query/relation/executor.h"

#include "query/relation/bundles.h"
#include "query/relation/reader.h"

namespace shellcube::query::relation {
namespace {

// What a thread reads of a slice at once. It holds a million facts of six columns, and a slice with
// more is filtered again for each part of its entities.
constexpr std::size_t kMostReadBytes = 64 << 20;
// Aggregation does some work for each group at the end of a slice, so rows wait until they are
// many. They stay in the second-level cache.
constexpr std::size_t kOutputValues = 1 << 16;
constexpr std::size_t kOutputEntities = 1 << 15;

// Rows that are waiting to be aggregated. Their owners have no gaps.
class Output {
 public:
  explicit Output(const StepPlan& last) : last_(last), columns_(last.width) {
    const std::size_t room = kOutputValues / (last.needed_count + 1) * 5 / 4;
    for (std::size_t i = 0; i < last.width; ++i) {
      if (last.needed[i]) columns_[i].values = Array<std::int64_t>::WithRoom(room);
    }
  }

  void Add(const Rows& rows, const std::int64_t* ids) {
    if (rows.size() == 0) return;
    const Indexes firsts = Classes::Of(rows.owners).ranges.begins;
    const std::size_t before = ids_.size();
    ids_.resize(before + firsts.size());
    starts_.resize(ids_.size());
    for (std::size_t i = 0; i < firsts.size(); ++i) {
      ids_.values[before + i] = ids[rows.owners[firsts[i]]];
      starts_[before + i] = size_ + firsts[i];
    }
    size_ += rows.size();

    for (std::size_t i = 0; i < last_.width; ++i) {
      if (last_.needed[i]) columns_[i].Append(rows.columns[i]);
    }
  }

  [[nodiscard]] bool is_full() const {
    return ids_.size() >= kOutputEntities || size_ * (last_.needed_count + 1) >= kOutputValues;
  }

  Result<bool> Flush(SliceId id, Executor::Consumer consume) {
    if (size_ == 0) return true;
    std::vector<fragment::MeasureView> measures(columns_.size());
    for (std::size_t i = 0; i < columns_.size(); ++i) {
      if (last_.needed[i]) measures[i] = ViewOf(columns_[i]);
    }
    starts_.push_back(std::exchange(size_, 0));
    const bool wants_more = SC_TRY(consume(*Slice::OfComputed(
        id, std::exchange(ids_, {}), std::exchange(starts_, {}), std::move(measures))));
    for (Field& column : columns_) {
      column.values.Shrink(0);
      column.nulls = {};
    }
    return wants_more;
  }

 private:
  static fragment::MeasureView ViewOf(const Field& field) {
    Column column{.values = {field.values.begin(), field.values.end()}};
    if (field.HasNulls()) column.nulls.assign(field.nulls.begin(), field.nulls.end());
    column.nulls.resize(column.size());
    return fragment::MeasureView::Of(column);
  }

  const StepPlan& last_;
  std::size_t size_ = 0;
  Column ids_;
  WorkVector<std::uint32_t> starts_;
  std::vector<Field> columns_;
};

Result<std::vector<Rows>> RunBatch(std::span<const std::size_t> steps, Context& context,
                                   const auto& reader, std::size_t first, std::size_t count) {
  const auto sources = [&](std::size_t step) -> Result<Rows> {
    SC_TRY(context.Admit(reader.CountRows(step, first, count),
                         context.plan.steps()[step].needed_count));
    return reader.RowsOf(step, first, count);
  };
  const auto run = [&](bool is_careful) -> Result<std::vector<Rows>> {
    context.is_careful = is_careful;
    Scope scope(context, reader.ids().Part(first, count), sources);
    std::vector<Rows> rows;
    for (const std::size_t step : steps) rows.push_back(SC_TRY(scope.Run(step)));
    return rows;
  };
  Result<std::vector<Rows>> rows = run(false);
  const bool is_of_data =
      !rows && (rows.error().sqlstate.starts_with("21") || rows.error().sqlstate.starts_with("22"));
  return is_of_data ? run(true) : rows;
}

}  // namespace

Result<bool> Executor::RunSteps(std::span<const std::size_t> steps, const Sources& sources,
                                const std::atomic<bool>& cancelled, ScanStats& stats, Taker take) {
  context_.cancelled = &cancelled;
  const auto run = [&](const auto& reader) {
    std::vector<Rows> batch;
    const auto compute = [&](std::size_t first, std::size_t count) -> Result<Rows> {
      batch = SC_TRY(RunBatch(steps, context_, reader, first, count));
      return Rows();
    };
    return context_.InPieces(reader.ids().size(), pace_, compute,
                             [&](const Rows&, std::size_t first) {
                               return take(std::exchange(batch, {}),
                                           reader.ids().Part(first, reader.ids().size() - first));
                             });
  };
  if (sources.received != nullptr) return run(*sources.received);
  Reader reader = SC_TRY(Reader::Open(context_.plan, sources,
                                      std::min(kMostReadBytes, context_.memory_limit_bytes / 4),
                                      cancelled, stats));
  while (SC_TRY(reader.ReadMore())) {
    if (!SC_TRY(run(reader))) return false;
  }
  return true;
}

Status Executor::Run(const Sources& sources, const std::atomic<bool>& cancelled, ScanStats& stats,
                     Consumer consume) {
  Output output(context_.plan.steps().back());
  const auto take = [&](std::span<const Rows> rows, const Array<std::int64_t>& ids) {
    output.Add(rows.front(), ids.data());
    return output.is_full() ? output.Flush(sources.id, consume) : true;
  };
  if (SC_TRY(RunSteps(std::array{context_.plan.last()}, sources, cancelled, stats, take)))
    SC_TRY(output.Flush(sources.id, consume));
  return {};
}

Status Executor::Send(const Sources& sources, const std::atomic<bool>& cancelled, ScanStats& stats,
                      Bundler& bundler) {
  const auto take = [&](std::span<const Rows> rows,
                        const Array<std::int64_t>& ids) -> Result<bool> {
    bundler.Add(rows, ids);
    if (bundler.memory_bytes() <= context_.memory_limit_bytes) return true;
    return scan::OutOfMemory(context_.memory_limit_bytes);
  };
  SC_TRY(RunSteps(bundler.steps(), sources, cancelled, stats, take));
  return {};
}

}  // namespace shellcube::query::relation
