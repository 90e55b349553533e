#include "query/scanner.h"

#include <algorithm>
#include <array>
#include <limits>
#include <optional>

#include "query/aggregate/states.h"
#include "query/cells/shortcut.h"
#include "query/cuboid/building.h"
#include "query/merge/top.h"
#include "query/relation/bundles.h"
#include "query/relation/executor.h"
#include "query/scan/accumulate/aggregator.h"
#include "query/scan/accumulate/statistics.h"
#include "query/scan/census.h"
#include "query/scan/entity/entity_passes.h"
#include "query/scan/entity/entity_top.h"
#include "query/scan/group/grouper.h"
#include "query/scan/group/many_groups.h"
#include "query/scan/group/slots.h"
#include "query/scan/group_sample.h"
#include "query/scan/pass.h"
#include "query/scan/sample.h"
#include "query/scan/slice_range.h"
#include "query/scan/values.h"
#include "query/scan_plan.h"

namespace shellcube::query {

using scan::Selection;

namespace {

// Steps can't start again once they have given rows, so all their scans ask beforehand.
Status AwaitSources(const relation::Plan& plan, const relation::Sources& sources,
                    const HasParts& has_parts) {
  for (const relation::StepPlan& step : plan.steps()) {
    if (!step.pass || step.origin >= sources.slices.size()) continue;
    for (const auto& slice : sources.slices[step.origin]) {
      SC_TRY(scan::AwaitPass(*step.pass, {.slice = *slice, .has_parts = &has_parts}));
    }
  }
  return {};
}

}  // namespace

ScanStats& ScanStats::operator+=(const ScanStats& more) {
  fragments_read += more.fragments_read;
  fragments_skipped += more.fragments_skipped;
  rows_scanned += more.rows_scanned;
  rows_selected += more.rows_selected;
  bytes_read += more.bytes_read;
  cells_read += more.cells_read;
  return *this;
}

class Scanner::Impl {
 public:
  // With `key_values`, it finds groups a partition at a time if so many fit their codes, and reads
  // no paths.
  Impl(std::shared_ptr<const ScanPlan> plan, std::size_t memory_limit_bytes,
       std::span<const std::size_t> key_values = {})
      : plan_(std::move(plan)),
        cuboid_(plan_->main.cuboid),
        memory_limit_bytes_(memory_limit_bytes),
        grouper_(cuboid_, plan_->statistics.subsets().empty()),
        aggregator_(plan_->main.aggregates),
        statistics_(plan_->statistics, grouper_),
        may_outgrow_(plan_->many_groups && key_values.empty()) {
    if (cuboid_.has_row_limit()) listed_.keys.resize(cuboid_.keys_size());
    if (plan_->census) census_.emplace(*plan_->census, *plan_->slots);
    if (plan_->slots && !census_) screened_.emplace(cuboid_.screen());
    if (cuboid_.sample().most_groups() != 0) sample_.emplace(cuboid_);
    if (key_values.empty()) grouper_.AllowPaths();
    if (key_values.empty() || !plan_->many_groups) return;
    if (const auto widths = plan_->many_groups->WidthsFor(key_values)) {
      many_ = std::make_unique<scan::ManyGroups>(*plan_->many_groups, *widths, memory_limit_bytes);
    }
  }

  // Whether later slices need another way of finding groups.
  [[nodiscard]] bool is_outgrown() const {
    return lost_slice_ || (may_outgrow_ && grouper_.HashedGroups(0) >= plan_->most_hashed_groups);
  }
  [[nodiscard]] bool has_slices() const { return has_slices_; }
  [[nodiscard]] scan::ManyGroups* many() const { return many_.get(); }
  [[nodiscard]] std::vector<std::size_t> KeyValues() const {
    return many_ ? many_->KeyValues() : grouper_.KeyValues(0);
  }

  [[nodiscard]] bool is_full() const {
    return cuboid_.has_row_limit() && listed_.rows >= cuboid_.row_limit();
  }

  // Returns false if it was outgrown during the slice, and has given that up.
  Result<bool> Scan(const scan::Entities& entities, const std::atomic<bool>& cancelled,
                    ScanStats& stats) {
    const auto bind = [this](scan::Source& source) {
      if (screened_) screened_->Bind(source);
      if (sample_) return sample_->Bind(source);
      if (census_) return census_->Bind(source);
      if (many_) return many_->Bind(source);
      lost_slice_ = !grouper_.Bind(source);
      aggregator_.Bind(source);
      statistics_.Bind(source);
    };
    const auto take = [this](Selection& selection) -> Result<bool> {
      if (lost_slice_) return false;
      SC_TRY(screened_ ? Screen(selection) : Take(selection));
      if (memory_bytes() > memory_limit_bytes_) {
        return scan::OutOfMemory(memory_limit_bytes_);
      }
      return !is_full() && !lost_slice_;
    };
    SC_TRY(RunPass(plan_->main, entities, cancelled, {.bind = bind, .take = take}, stats));
    if (lost_slice_) return false;
    if (many_) many_->EndSlice(entities.size());
    if (census_) census_->EndSlice();
    aggregator_.EndSlice();
    has_slices_ = true;
    return true;
  }

  [[nodiscard]] std::size_t memory_bytes() const {
    if (census_) return census_->memory_bytes();
    if (sample_) return sample_->memory_bytes();
    if (many_) return many_->memory_bytes();
    return grouper_.memory_bytes() + aggregator_.memory_bytes() + statistics_.memory_bytes() +
           9 * listed_.rows * listed_.keys.size();
  }

  Partial Finish() {
    if (census_) return census_->Finish();
    if (sample_) return sample_->Finish();
    Partial partial;
    if (many_) return {.tables = scan::ManyGroups::Finish(std::array{many_.get()})};
    if (cuboid_.has_row_limit()) {
      partial.tables.push_back(std::move(listed_));
      return partial;
    }
    for (std::size_t set = 0; std::cmp_less(set, cuboid_.sets_size()); ++set) {
      const std::size_t groups = grouper_.GroupCount(set);
      GroupTable& table = partial.tables.emplace_back(groups);
      table.aggregates = statistics_.Finish(set, groups, aggregator_.Finish(set, groups));
      table.keys = grouper_.Keys(set);
      grouper_.DropEmpty(set, table);
    }
    return partial;
  }

 private:
  Status Screen(Selection& selection) {
    const Word* marks = plan_->slots->Mark(SC_TRY(screened_->Read(selection)));
    Selection wanted(selection.block(), selection.MaskWhere(marks));
    return wanted.size() == 0 ? Status() : Take(wanted);
  }

  Status Take(Selection& selection) {
    if (census_) return census_->Add(selection);
    if (sample_) return sample_->Add(selection);
    return cuboid_.has_row_limit() ? List(selection) : Group(selection);
  }

  Status Group(Selection& selection) {
    if (many_) {
      lost_slice_ = !SC_TRY(many_->Add(selection));
      return {};
    }
    const std::span<const scan::Groups> sets = SC_TRY(grouper_.Read(selection));
    // Starting again is cheap in the first slice, and spares a merge.
    lost_slice_ = !has_slices_ && is_outgrown();
    SC_TRY(aggregator_.Add(selection, sets));
    return statistics_.Add(selection, sets);
  }

  Status List(Selection& selection) {
    // Rows past the limit are never evaluated, so they can't fail.
    const std::size_t words = selection.block().words;
    const std::size_t skipped = std::min(selection.size(), rows_to_skip_);
    const std::size_t wanted =
        std::min(selection.size() - skipped, cuboid_.row_limit() - listed_.rows);
    rows_to_skip_ -= skipped;
    if (wanted == 0) return {};
    scan::Word* first = scan::Take<scan::Word>(words);
    std::fill_n(first, words, 0);
    for (const std::size_t row :
         scan::ListBits(selection.mask(), 64 * words).subspan(skipped, wanted))
      fragment::SetBit(first, row);
    Selection listed(selection.block(), first);
    for (int key = 0; key < cuboid_.keys_size(); ++key) {
      const Column more = SC_TRY(scan::EvaluateRows(cuboid_.keys(key), listed));
      Column& all = listed_.keys[key];
      all.values.insert(all.values.end(), more.values.begin(), more.values.end());
      all.nulls.insert(all.nulls.end(), more.nulls.begin(), more.nulls.end());
    }
    listed_.rows += wanted;
    return {};
  }

  std::shared_ptr<const ScanPlan> plan_;
  const pb::Cuboid& cuboid_;
  std::size_t memory_limit_bytes_;
  scan::Grouper grouper_;
  scan::Aggregator aggregator_;
  scan::Statistics statistics_;
  GroupTable listed_;
  std::size_t rows_to_skip_ = cuboid_.slices().skipped_rows();
  std::optional<scan::RowHashes> screened_;  // If a screen is a filter.
  std::optional<scan::GroupSample> sample_;
  std::optional<scan::Census> census_;
  std::unique_ptr<scan::ManyGroups> many_;  // It does the work of the three above.
  bool may_outgrow_;
  bool has_slices_ = false;
  bool lost_slice_ = false;
};

Scanner::Scanner(std::shared_ptr<const ScanPlan> plan, std::size_t memory_limit_bytes)
    : plan_(std::move(plan)),
      memory_limit_bytes_(memory_limit_bytes),
      prepared_(std::make_shared<scan::Prepared>()),
      impl_(std::make_unique<Impl>(plan_, memory_limit_bytes)) {
  if (plan_->main.cuboid.use_cells()) finder_ = std::make_unique<cells::Finder>();
  if (plan_->steps) {
    steps_ = std::make_unique<relation::Executor>(*plan_->steps, memory_limit_bytes);
    bundler_ = std::make_unique<relation::Bundler>(
        *plan_->steps, std::ranges::any_of(plan_->main.cuboid.keys(), IsEntity),
        memory_limit_bytes);
    if (bundler_->steps().empty()) bundler_.reset();
  }
  if (plan_->shortcut) {
    shortcut_ = std::make_unique<cells::Shortcut>(*plan_->shortcut, memory_limit_bytes);
  }
}

Scanner::~Scanner() = default;

bool Scanner::Wants(SliceId slice) const {
  const pb::Sample& sample = plan_->outputs.sample();
  return !impl_->is_full() && scan::Takes(plan_->main.cuboid, slice) &&
         (sample.halvings() == 0 || scan::HalfOf(sample, slice) != 0);
}

Result<ScanStats> Scanner::Scan(const Slice& slice, const std::atomic<bool>& cancelled,
                                const HasParts* has_parts) {
  if (steps_) {
    const std::shared_ptr<const Slice> borrowed(std::shared_ptr<void>(), &slice);
    return Scan({.id = slice.id(), .slices = {{borrowed}}}, cancelled, has_parts);
  }
  return slice.rows() != 0 && Wants(slice.id()) ? ScanFacts(slice, cancelled, has_parts)
                                                : ScanStats();
}

Result<ScanStats> Scanner::Scan(const relation::Sources& sources,
                                const std::atomic<bool>& cancelled, const HasParts* has_parts) {
  SC_CHECK(steps_ != nullptr);
  ScanStats stats;
  if (!Wants(sources.id)) return stats;
  if (has_parts != nullptr) SC_TRY(AwaitSources(*plan_->steps, sources, *has_parts));
  if (bundler_) {
    SC_TRY(steps_->Send(sources, cancelled, stats, *bundler_));
    return stats;
  }
  SC_TRY(steps_->Run(sources, cancelled, stats, [&](const Slice& rows) -> Result<bool> {
    SC_TRY(ScanFacts(rows, cancelled));
    return !impl_->is_full();
  }));
  return stats;
}

Result<ScanStats> Scanner::ScanFacts(const Slice& slice, const std::atomic<bool>& cancelled,
                                     const HasParts* has_parts) {
  ScanStats stats;
  const auto has_no_entity = [](const Slice::Part& part) {
    return part.run && !part.run->directory().has_entities();
  };
  if (plan_->needs_entity && std::ranges::any_of(slice.parts(), has_no_entity)) {
    return Fail(code::kProtocol, "a cuboid asks for the entity of a table that has none");
  }
  scan::Entities entities{.slice = slice, .has_parts = has_parts, .prepared = prepared_};
  SC_TRY(plan_->entity_passes.Run(entities, finder_.get(), cancelled, stats));
  const auto scan = [&] {
    return plan_->entity_top ? ScanBestEntities(*plan_->entity_top, entities, cancelled, stats)
                             : ScanRows(entities, cancelled, stats);
  };
  SC_TRY(shortcut_ ? shortcut_->Scan(*finder_, entities, cancelled, stats, scan) : scan());
  return stats;
}

Status Scanner::ScanRows(scan::Entities& entities, const std::atomic<bool>& cancelled,
                         ScanStats& stats) {
  const ScanStats before = stats;
  for (bool is_scanned = false; !is_scanned;) {
    if (impl_->is_outgrown()) Regroup();
    stats = before;
    is_scanned = SC_TRY(impl_->Scan(entities, cancelled, stats));
    entities.has_parts = nullptr;  // It is too late to start the slice again.
  }
  // Groups that belong to one entity are complete, so those that can't matter go at once.
  if (DropsGroups(plan_->outputs)) {
    kept_.push_back(impl_->Finish());
    Partial merged = Merge(plan_->outputs, std::exchange(kept_, {}));
    kept_.push_back(std::move(merged));
    impl_ = std::make_unique<Impl>(plan_, memory_limit_bytes_, key_values_);
  }
  return {};
}

void Scanner::Regroup() {
  const std::vector<std::size_t> values = impl_->KeyValues();
  key_values_.resize(std::max(values.size(), 1UZ));  // A first set may have no keys.
  std::ranges::transform(values, key_values_, key_values_.begin(), std::ranges::max);
  if (impl_->has_slices()) {
    kept_bytes_ += impl_->memory_bytes();
    kept_.push_back(impl_->Finish());
  }
  impl_ = std::make_unique<Impl>(plan_, memory_limit_bytes_, key_values_);
}

// The likeliest entities go first. Their groups raise the bar that the others must be able to
// reach.
Status Scanner::ScanBestEntities(const scan::EntityTopPlan& top, scan::Entities& entities,
                                 const std::atomic<bool>& cancelled, ScanStats& stats) {
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  const WorkVector<double> bounds = SC_TRY(top.BoundsOf(entities, cancelled, stats));
  Column& chosen = entities.aggregates.emplace_back();
  chosen.resize(bounds.size());
  const auto scan_between = [&](double least, std::optional<double> too_much) {
    least = std::max(least, kept_.empty() ? -kInfinity : BarOf(plan_->outputs, kept_[0].tables[0]));
    std::ranges::transform(bounds, chosen.values.begin(), [&](double bound) {
      return bound >= least && (!too_much || bound < *too_much);
    });
    return std::ranges::contains(chosen.values, 1) ? ScanRows(entities, cancelled, stats)
                                                   : Status();
  };
  WorkVector<double> best(std::min<std::uint64_t>(plan_->outputs.top().limit(), bounds.size() - 1) +
                          1);
  std::ranges::partial_sort_copy(bounds, best, std::greater());
  SC_TRY(scan_between(best.back(), std::nullopt));
  return scan_between(-kInfinity, best.back());
}

std::size_t Scanner::memory_bytes() const {
  return impl_->memory_bytes() + kept_bytes_ + (shortcut_ ? shortcut_->memory_bytes() : 0) +
         (bundler_ ? bundler_->memory_bytes() : 0);
}

std::size_t Scanner::ForeseenBytes(std::size_t done, std::size_t all) const {
  return bundler_ && bundler_->may_narrow() ? bundler_->memory_bytes() * all / done
                                            : memory_bytes();
}

void Scanner::KeepShortcut() {
  if (shortcut_) std::ranges::move(std::move(*shortcut_).Finish(), std::back_inserter(kept_));
  shortcut_.reset();
}

bool Scanner::prefers_company() const { return impl_->many() != nullptr && impl_->has_slices(); }

std::vector<Partial> Scanner::FinishTogether(std::span<Scanner* const> scanners) {
  std::vector<Partial> parts;
  std::vector<scan::ManyGroups*> all;
  for (Scanner* scanner : scanners) {
    scanner->KeepShortcut();
    std::ranges::move(scanner->kept_, std::back_inserter(parts));
    all.push_back(scanner->impl_->many());
  }
  if (all.empty()) return parts;
  for (GroupTable& table : scan::ManyGroups::Finish(all)) {
    parts.emplace_back().tables.push_back(std::move(table));
  }
  return parts;
}

Partial Scanner::Finish() && {
  if (bundler_) return {.tables = impl_->Finish().tables, .bundles = std::move(*bundler_).Finish()};
  KeepShortcut();
  if (kept_.empty()) return impl_->Finish();
  if (impl_->has_slices()) kept_.push_back(impl_->Finish());
  impl_.reset();
  return Merge(plan_->outputs, std::move(kept_));
}

}  // namespace shellcube::query
