#include "node/build/marked_rows.h"

#include <algorithm>
#include <iterator>
#include <mutex>
#include <ranges>

#include "fragment/run.h"

namespace shellcube::node {
namespace {

// For so few of a run's rows, copying and hashing all of it would cost more than decoding them.
constexpr std::uint64_t kRowsForOneSkimmed = 64;

Result<fragment::Facts> Decode(std::uint64_t expected_rows, std::span<const std::uint32_t> some,
                               std::size_t threads, const fragment::Run& run) {
  if (run.rows() != expected_rows) return Fail(code::kCorrupt, "a run lacks the rows expected");
  return run.Decode(threads, some);
}

}  // namespace

struct MarkedRows::Keyed {
  std::vector<const pb::File*> runs;
  std::once_flag once;
  Result<MarksPtr> marks;

  [[nodiscard]] Result<MarksPtr> Gather(BuildJob& job, const MarksPtr& bare) const {
    const auto keyed = std::make_shared<fragment::Marks>(*bare);
    const auto find = [bare](const fragment::Run& run) { return bare->KeysIn(run); };
    for (const pb::File* run : runs) {
      keyed->AddKeys(SC_TRY(job.Skim<std::vector<fragment::Keys>>(*run, find)));
    }
    return keyed;
  }
};

MarkedRows::MarkedRows(BuildJob& job, const pb::RowDrop& marks)
    : job_(job), marks_(std::make_shared<fragment::Marks>(marks)) {
  if (!marks_->has_keys()) return;
  const auto is_of_a_load = [](const pb::Mark& mark) { return mark.keys().batch() > 0; };
  const auto common = std::make_shared<Keyed>();
  if (std::ranges::any_of(marks.marks(), is_of_a_load)) {
    for (const pb::File& run : job.request().key_runs()) common->runs.push_back(&run);
  }
  for (const pb::BuildTask& task : job.request().tasks()) {
    const auto own = std::make_shared<Keyed>();
    for (const pb::File& run : task.inputs()) {
      own->runs.push_back(&run);
      keyed_[&run] = common->runs.empty() ? own : common;
    }
  }
}

bool MarkedRows::empty() const { return marks_->empty(); }

Result<RowNumbers> MarkedRows::In(const pb::File& run) const {
  if (empty()) return RowNumbers();
  MarksPtr marks = marks_;
  if (!keyed_.empty()) {
    Keyed& keyed = *keyed_.at(&run);
    std::call_once(keyed.once, [&] { keyed.marks = keyed.Gather(job_, marks_); });
    marks = SC_TRY(auto(keyed.marks));
  }
  return job_.Skim<RowNumbers>(run,
                               [marks](const fragment::Run& opened) { return marks->In(opened); });
}

Result<RowNumbers> DroppedFacts::In(const pb::File& run) const {
  const RowNumbers dropped = SC_TRY(drop_.In(run));
  RowNumbers facts;
  if (dropped.empty()) return facts;
  const RowNumbers marked = SC_TRY(marked_.In(run));
  std::ranges::set_difference(dropped, marked, std::back_inserter(facts));
  return facts;
}

RowNumbers OtherRows(const pb::File& run, const RowNumbers& rows) {
  RowNumbers others;
  std::ranges::set_difference(std::views::iota(0U, static_cast<std::uint32_t>(run.rows())), rows,
                              std::back_inserter(others));
  return others;
}

Status DecodeInParts(BuildJob& job, const pb::File& run, std::span<const std::uint32_t> rows,
                     std::size_t part_rows, std::size_t threads,
                     absl::FunctionRef<Status(fragment::Facts)> use) {
  if (rows.empty()) return {};
  const auto hand_on = [&](fragment::Facts facts) {
    std::vector<fragment::Facts> part;
    part.push_back(std::move(facts));
    return use(
        fragment::ConcatenateAndFree(job.request().plan().schema(), std::move(part), threads));
  };
  if (rows.size() <= std::min(part_rows, run.rows() / kRowsForOneSkimmed)) {
    const auto decode = std::bind_front(Decode, run.rows(), std::ranges::to<RowNumbers>(rows), 1);
    return hand_on(SC_TRY(job.Skim<fragment::Facts>(run, decode, store::Pages::kWithReadAhead)));
  }
  const auto opened = SC_TRY(fragment::Run::Open(SC_TRY(job.Fetch(run))));
  for (const auto some : rows | std::views::chunk(static_cast<std::ptrdiff_t>(part_rows))) {
    SC_TRY(job.Continue());
    // Each thread holds a whole dimension, which only a run that fits in memory allows.
    SC_TRY(
        hand_on(SC_TRY(Decode(run.rows(), some, part_rows < run.rows() ? 1 : threads, *opened))));
  }
  return {};
}

}  // namespace shellcube::node
