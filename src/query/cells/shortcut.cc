#include "query/cells/shortcut.h"

#include <algorithm>

#include "base/work.h"
#include "query/cells/choice.h"

namespace shellcube::query::cells {
namespace {

using pb::Aggregate;

// What a scan takes apart from its counts of entities, and what those add to it.
constexpr double kScanNs = 20'000;
constexpr double kFilterNs = 0.1;  // For each fact, chosen or not.
constexpr double kRowNs = 0.6;
constexpr double kMarkingNs = 0.35;
// Past so many groups, their bitmaps miss the cache.
constexpr double kManyGroups = 256;
constexpr double kListingNs = 2;

bool CountsEntities(const Aggregate& aggregate) {
  return aggregate.function() == Aggregate::COUNT_ENTITIES;
}

bool IsPlainCount(const Aggregate& aggregate) {
  return (CountsEntities(aggregate) || aggregate.function() == Aggregate::COUNT) &&
         aggregate.args().empty() && !aggregate.has_filter();
}

bool Suits(const pb::Cuboid& cuboid) {
  const auto is_filtered = [](const Aggregate& aggregate) {
    return CountsEntities(aggregate) && aggregate.has_filter();
  };
  const auto has_guides = [](const pb::GroupingSet& set) { return !set.guides().empty(); };
  // A scan of the other aggregates would find the cohort again, at more cost than cells save.
  if (!cuboid.entity_aggregates().empty() &&
      !std::ranges::all_of(cuboid.aggregates(), CountsEntities)) {
    return false;
  }
  return cuboid.use_cells() && cuboid.grain() == pb::Cuboid::FACTS && !cuboid.has_row_limit() &&
         !cuboid.has_screen() && !cuboid.has_sample() && !cuboid.has_top() &&
         cuboid.having().empty() && std::ranges::any_of(cuboid.aggregates(), CountsEntities) &&
         std::ranges::none_of(cuboid.aggregates(), is_filtered) &&
         std::ranges::none_of(cuboid.sets(), has_guides);
}

}  // namespace

std::unique_ptr<const ShortcutPlan> ShortcutPlan::For(const pb::Cuboid& cuboid,
                                                      const scan::Condition& filter) {
  if (!Suits(cuboid)) return nullptr;
  auto plan = std::make_unique<const ShortcutPlan>(cuboid, filter);
  return plan->question_ ? std::move(plan) : nullptr;
}

ShortcutPlan::ShortcutPlan(const pb::Cuboid& whole, const scan::Condition& filter)
    : whole_(whole),
      has_others_(!std::ranges::all_of(whole.aggregates(), CountsEntities)),
      question_(Question::Of(has_others_ && std::ranges::all_of(whole.aggregates(), IsPlainCount)
                                 ? Question::Kind::kEntitiesAndFacts
                                 : Question::Kind::kEntities,
                             filter, whole_)) {}

// Most scans never need it.
const ShortcutPlan::Parts& ShortcutPlan::parts() const {
  const Work::Outside outside;
  std::call_once(splitting_, [this] {
    parts_.split = SplitEntities(whole_);
    parts_.others = PlanScan(parts_.split.others);
  });
  return parts_;
}

Shortcut::Shortcut(const ShortcutPlan& plan, std::size_t memory_limit_bytes)
    : plan_(plan), memory_limit_bytes_(memory_limit_bytes) {}

double Shortcut::FactsNs(const Needs& needs, const Slice& slice, std::size_t selected,
                         bool spares_scan) {
  const double row_ns =
      (spares_scan ? kRowNs : 0) + (needs.groups > kManyGroups ? kListingNs : kMarkingNs);
  return (spares_scan ? kScanNs + (kFilterNs * static_cast<double>(slice.rows())) : 0) +
         (row_ns * static_cast<double>(selected));
}

Status Shortcut::Scan(Finder& finder, const scan::Entities& entities,
                      const std::atomic<bool>& cancelled, ScanStats& stats,
                      absl::FunctionRef<Status()> scan) {
  const Slice& slice = entities.slice;
  const Question& question = *plan_.question_;
  const bool may_spare_scan =
      !plan_.has_others_ || question.kind == Question::Kind::kEntitiesAndFacts;
  const Found found = SC_TRY(finder.Find(question, entities));
  if (found.needs == nullptr) return scan();
  if (!found.is_complete()) {
    const std::uint64_t before = stats.rows_selected;
    SC_TRY(scan());
    const bool would_spare_scan =
        !plan_.has_others_ || (may_spare_scan && found.needs->constants.empty());
    Finder::Settle(found, slice,
                   FactsNs(*found.needs, slice, stats.rows_selected - before, would_spare_scan),
                   std::nullopt);
    return {};
  }
  const std::optional<Choice> choice = Choose(*found.main, question.tests);
  if (!choice) return scan();
  const bool spares_scan = !plan_.has_others_ || (may_spare_scan && CountsFacts(question, found));
  const double facts_ns = FactsNs(*found.needs, slice, choice->facts, spares_scan);
  const double cells_ns = CountingNs(question, plan_.whole_.sets_size(), found, *choice);
  Finder::Settle(found, slice, facts_ns, cells_ns);
  if (cells_ns > facts_ns) return scan();

  stats.cells_read += choice->pieces.size();
  std::optional<Counter>& counter = spares_scan ? whole_ : entities_;
  if (!counter)
    counter.emplace(spares_scan ? plan_.whole_ : plan_.parts().split.entities, question);
  if (!spares_scan) {
    if (!others_) others_.emplace(SC_TRY(auto(plan_.parts().others)), memory_limit_bytes_);
    stats += SC_TRY(others_->Scan(slice, cancelled, entities.has_parts));
  }
  counter->Add(found, *choice, entities, spares_scan && plan_.has_others_);
  if (memory_bytes() > memory_limit_bytes_) return scan::OutOfMemory(memory_limit_bytes_);
  return {};
}

std::size_t Shortcut::memory_bytes() const {
  return (whole_ ? whole_->memory_bytes() : 0) + (entities_ ? entities_->memory_bytes() : 0) +
         (others_ ? others_->memory_bytes() : 0);
}

std::vector<Partial> Shortcut::Finish() && {
  std::vector<Partial> parts;
  if (whole_) parts.push_back(whole_->Finish());
  if (entities_ && others_) {
    parts.push_back(Rejoin(plan_.whole_, entities_->Finish(), std::move(*others_).Finish()));
  }
  return parts;
}

}  // namespace shellcube::query::cells
