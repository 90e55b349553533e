#include <algorithm>
#include <numeric>
#include <ranges>

#include "fragment/members.h"
#include "fragment/numbers.h"
#include "query/cells/cells.h"
#include "query/cuboid/building.h"
#include "query/scan/accumulate/totals.h"
#include "query/scan/pass.h"

namespace shellcube::query::cells {
namespace {

using Numbers = WorkVector<std::uint32_t>;

// Sorting has a counter for every combination of members.
constexpr std::size_t kMostCombinations = std::size_t{1} << 21;
// Up to this size, a bitmap for every combination is quicker than sorting.
constexpr std::size_t kMostMarkedWords = std::size_t{1} << 18;
// A bitmap is as small as a list at one entity in 16, and as quick to read at about one in 100.
constexpr std::size_t kEntitiesPerListed = 32;

// The member of each entry, while cells are being made.
class DraftAxis {
 public:
  explicit DraftAxis(Levels levels) : levels_(std::move(levels)), paths_(levels_.size()) {}

  // Its last `count` members are groups, which have these paths.
  void NameLast(std::size_t count, const std::vector<Column>& paths) {
    const std::span last = std::span(members).last(count);
    fragment::LookUp(Add(paths).data(), last, last.data());
  }

  // Returns the number that each of its members has here.
  Numbers Adopt(const Axis& earlier) {
    std::vector<Column> paths;
    for (const fragment::PackedInts& labels : earlier.labels) paths.push_back(labels.ToColumn());
    return Add(paths) | std::ranges::to<Numbers>();
  }

  // With `in_order`, it first renumbers the members by their last labels.
  Axis Finish(bool in_order) {
    std::vector<Column> paths = paths_.Paths();
    Axis axis{.levels = levels_, .members = paths[0].size()};
    if (in_order) {
      Numbers order(axis.members);
      std::ranges::iota(order, 0);
      Numbers ranks = order;
      std::ranges::sort(order, {}, [&](std::uint32_t member) { return paths.back()[member]; });
      fragment::Scatter(Numbers(ranks), order.data(), ranks.data());
      fragment::LookUp(ranks.data(), members, members.data());
      for (Column& labels : paths) fragment::TakeRows(Column(labels), order, labels);
    }
    axis.packed = std::make_unique<std::string>();
    std::vector<std::size_t> offsets;
    for (const Column& labels : paths) {
      offsets.push_back(axis.packed->size());
      axis.labels.push_back(
          {.count = axis.members, .packing = fragment::Pack(labels, *axis.packed)});
    }
    axis.packed->append(fragment::kReadAheadBytes, '\0');
    axis.packed->shrink_to_fit();
    for (auto [labels, offset] : std::views::zip(axis.labels, offsets)) {
      labels.data = axis.packed->data() + offset;
    }
    return axis;
  }

  [[nodiscard]] const Levels& levels() const { return levels_; }

  Numbers members;

 private:
  std::span<const std::uint32_t> Add(const std::vector<Column>& paths) {
    std::vector<const Column*> levels;
    for (const Column& labels : paths) levels.push_back(&labels);
    return paths_.Add(levels, paths[0].size());
  }

  Levels levels_;
  fragment::PathSet paths_;
};

// Turns counts into the places where each begins, and leaves their total in the last.
void CountsToStarts(Numbers& counts) {
  std::exclusive_scan(counts.begin(), counts.end(), counts.begin(), 0U);
}

// Collects an entry for each fact, or for each entity of an earlier cell, and sorts them into
// cells.
class Maker {
 public:
  explicit Maker(const Shape& shape) : cells_(std::make_shared<Cells>()) {
    cells_->shape = shape;
    for (const Levels& levels : shape.axes) axes_.emplace_back(levels);
    if (!shape.detail.empty()) detail_.emplace(shape.detail);
  }

  void AddCells(const Cells& earlier) {
    std::vector<std::size_t> ends;
    for (std::size_t index = 0; index < earlier.size(); ++index) {
      const Cells::Cell& cell = earlier.cells[index];
      const std::size_t first = entities_.size();
      entities_.insert(entities_.end(), earlier.entries.begin() + cell.first_entry,
                       earlier.entries.begin() + earlier.cells[index + 1].first_entry);
      if (entities_.size() == first) {
        const WorkVector<Number> listed = ListEntities(earlier.BitmapOf(cell), earlier.words());
        entities_.insert(entities_.end(), listed.begin(), listed.end());
      }
      unlisted_.emplace_back(first, cell.facts - (entities_.size() - first));
      ends.push_back(entities_.size());
    }
    for (DraftAxis& draft : axes_) {
      const Axis& axis = *std::ranges::find(earlier.axes, draft.levels(), &Axis::levels);
      const Numbers numbers = draft.Adopt(axis);
      for (const auto [end, member] : std::views::zip(ends, axis.of_cells)) {
        draft.members.resize(end, numbers[member]);
      }
    }
    if (!detail_) return;
    const Numbers numbers = detail_->Adopt(earlier.detail);
    for (const Number member : earlier.details) detail_->members.push_back(numbers[member]);
  }

  // Adds the facts of the slice's parts from `first_part` on.
  Status AddFacts(const Slice& slice, std::size_t first_part) {
    std::vector<DraftAxis*> drafts;
    for (DraftAxis& axis : axes_) drafts.push_back(&axis);
    if (detail_) drafts.push_back(&*detail_);
    pb::Cuboid cuboid;
    for (DraftAxis* draft : drafts) {
      draft->members.reserve(slice.rows());
      pb::GroupingSet& set = *cuboid.add_sets();
      for (const ColumnId level : draft->levels()) {
        set.add_keys(cuboid.keys_size());
        *cuboid.add_keys() = Node(pb::Expr::COLUMN, false);
        cuboid.mutable_keys()->rbegin()->set_value(std::to_underlying(level));
      }
    }
    const scan::PassPlan plan(std::move(cuboid));
    scan::Grouper grouper(plan.cuboid);
    const std::size_t before = entities_.size();
    entities_.reserve(slice.rows());
    const auto take = [&](scan::Selection& selection) -> Result<bool> {
      const std::size_t rows = selection.size();
      const std::span<const scan::Groups> sets = SC_TRY(grouper.Read(selection));
      for (const auto& [draft, groups] : std::views::zip(drafts, sets)) {
        Numbers& members = draft->members;
        if (groups.ids != nullptr) members.insert(members.end(), groups.ids, groups.ids + rows);
        members.resize(entities_.size() + rows);
      }
      entities_.insert(entities_.end(), selection.entities(), selection.entities() + rows);
      return true;
    };
    const std::atomic<bool> never = false;
    ScanStats uncounted;
    SC_TRY(RunPass(plan, {.slice = slice}, never,
                   {.bind = [&](scan::Source& source) { grouper.Bind(source); }, .take = take},
                   uncounted, first_part));
    for (std::size_t set = 0; set < drafts.size() && entities_.size() != before; ++set) {
      drafts[set]->NameLast(entities_.size() - before, grouper.Keys(set));
    }
    return {};
  }

  std::shared_ptr<Cells> Finish(const Slice& slice) && {
    cells_->entities = slice.entities().size();
    if (!Combine()) return nullptr;
    facts_.resize(combinations_);
    for (const auto [entry, facts] : unlisted_) facts_[codes_[entry]] += facts;
    if (!cells_->shape.lists_facts && combinations_ * cells_->words() <= kMostMarkedWords) {
      AddByMarking();
    } else {
      AddBySorting();
    }
    Close(fragment::CountBits(slice.used_numbers().data(), slice.used_numbers().size()));
    return std::move(cells_);
  }

 private:
  // Gives each entry the code of its members. Returns false if there would be too many codes.
  bool Combine() {
    std::vector<std::pair<Axis, DraftAxis*>> axes;
    for (DraftAxis& draft : axes_) axes.emplace_back(draft.Finish(false), &draft);
    std::ranges::stable_sort(axes, std::greater(), [](auto& axis) { return axis.first.members; });
    codes_ = axes.empty() ? Numbers(entities_.size()) : std::move(axes[0].second->members);
    for (auto& [axis, draft] : axes) {
      combinations_ *= axis.members;
      if (axis.members > kMostNumbers || combinations_ > kMostCombinations) return false;
      // The first has none left, so this leaves its codes as they are.
      std::ranges::transform(codes_, std::exchange(draft->members, {}), codes_.begin(),
                             [radix = static_cast<std::uint32_t>(axis.members)](
                                 auto code, auto member) { return (code * radix) + member; });
      cells_->axes.push_back(std::move(axis));
    }
    if (detail_) cells_->detail = detail_->Finish(true);
    return cells_->detail.members <= kMostNumbers;
  }

  void AddByMarking() {
    const std::size_t words = cells_->words();
    WorkVector<Word> bits(combinations_ * words);
    scan::Totals counts;
    for (std::size_t first = 0; first < codes_.size(); first += scan::kBlockRows) {
      const scan::ScratchFrame frame;
      const std::size_t some = std::min(scan::kBlockRows, codes_.size() - first);
      auto* numbers = scan::Take<std::uint32_t>(some);
      std::copy_n(&codes_[first], some, numbers);
      counts.Count({.ids = numbers, .rows = some, .count = combinations_});
      std::transform(numbers, numbers + some, &entities_[first], numbers,
                     [stride = static_cast<std::uint32_t>(64 * words)](auto code, auto entity) {
                       return (code * stride) + entity;
                     });
      scan::SetBits(numbers, some, bits.data());
    }
    const auto facts = counts.Of<std::int64_t>(0, combinations_);
    for (std::uint32_t code = 0; code < combinations_; ++code) {
      facts_[code] += static_cast<std::uint32_t>(facts[code]);
      if (facts_[code] != 0) AddCell(code, &bits[code * words], {});
    }
  }

  void AddBySorting() {
    WorkVector<Number> sorted(codes_.size());
    const Numbers ends = Sort(sorted);
    cells_->entries.reserve(sorted.size());
    WorkVector<Word> bits(cells_->words());
    last_code_of_.assign(cells_->entities, ~0U);
    for (std::uint32_t code = 0, begin = 0; code < combinations_; begin = ends[code++]) {
      const auto entries = std::span(sorted).first(ends[code]).subspan(begin);
      if (entries.empty()) continue;
      facts_[code] += entries.size();
      const bool is_long = entries.size() * kEntitiesPerListed > cells_->entities;
      if (is_long) {
        std::ranges::fill(bits, 0);
        SetEach(entries, bits.data());
      }
      AddCell(code, is_long ? bits.data() : nullptr, entries);
    }
  }

  // Puts the entities in order of their codes, and then of their details. Returns where each code's
  // end.
  Numbers Sort(std::span<Number> entries) {
    const std::size_t count = entities_.size();
    Numbers next(combinations_);
    for (const std::uint32_t code : codes_) ++next[code];
    CountsToStarts(next);
    if (!detail_) {
      for (std::size_t i = 0; i < count; ++i) entries[next[codes_[i]]++] = entities_[i];
      return next;
    }
    Numbers starts(cells_->detail.members);
    for (const std::uint32_t member : detail_->members) ++starts[member];
    CountsToStarts(starts);
    struct Entry {
      std::uint32_t code;
      Number entity;
      Number detail;
    };
    WorkVector<Entry> by_detail(count);
    for (const auto [code, entity, detail] : std::views::zip(codes_, entities_, detail_->members)) {
      by_detail[starts[detail]++] = {code, static_cast<Number>(entity),
                                     static_cast<Number>(detail)};
    }
    cells_->details.resize(count);
    for (const Entry& entry : by_detail) {
      const std::uint32_t place = next[entry.code]++;
      entries[place] = entry.entity;
      cells_->details[place] = entry.detail;
    }
    return next;
  }

  // It is given the entities as `bits`, as `entries` that may repeat, or both.
  void AddCell(std::uint32_t code, const Word* bits, std::span<Number> entries) {
    Cells& made = *cells_;
    Cells::Cell cell{.first_entry = static_cast<std::uint32_t>(made.entries.size()),
                     .facts = facts_[code]};
    if (bits != nullptr) {
      cell.entities = fragment::CountBits(bits, made.words());
    } else {
      const bool drops_repeats = !made.shape.lists_facts;
      std::uint32_t count = 0;
      for (const Number entity : entries) {
        if (drops_repeats) entries[count] = entity;
        count += std::exchange(last_code_of_[entity], code) != code ? 1 : 0;
      }
      cell.entities = count;
      if (drops_repeats) entries = entries.first(count);
    }
    const bool has_bitmap = bits != nullptr && cell.entities * kEntitiesPerListed > made.entities;
    if (has_bitmap) {
      cell.bitmap = made.bitmaps.size() / made.words();
      made.bitmaps.insert(made.bitmaps.end(), bits, bits + made.words());
    }
    if (made.shape.lists_facts || bits == nullptr) {
      made.entries.insert(made.entries.end(), entries.begin(), entries.end());
    } else if (!has_bitmap) {
      const WorkVector<Number> listed = ListEntities(bits, made.words());
      made.entries.insert(made.entries.end(), listed.begin(), listed.end());
    }
    for (Axis& axis : made.axes | std::views::reverse) {
      axis.of_cells.push_back(code % axis.members);
      code /= axis.members;
    }
    memberships_ += cell.entities;
    made.cells.push_back(cell);
  }

  void Close(std::size_t used_numbers) {
    Cells& made = *cells_;
    made.cells.push_back({.first_entry = static_cast<std::uint32_t>(made.entries.size())});
    made.entries.shrink_to_fit();
    made.cells.shrink_to_fit();
    made.bitmaps.shrink_to_fit();
    if (made.axes.empty()) return;
    const Axis& first = made.axes[0];
    made.first_cells.resize(first.members + 1);
    for (const Number member : first.of_cells) ++made.first_cells[member];
    CountsToStarts(made.first_cells);
    // Every entity has a fact, so it is in at least one cell.
    if (made.axes.size() != 1 || made.shape.lists_facts || memberships_ != used_numbers) return;
    made.member_of.resize(made.entities);
    for (const auto [entity, code] : std::views::zip(entities_, codes_))
      made.member_of[entity] = code;
  }

  std::shared_ptr<Cells> cells_;
  std::vector<DraftAxis> axes_;
  std::optional<DraftAxis> detail_;
  Numbers entities_;
  // An entry of each earlier cell, and how many of the cell's facts have none.
  std::vector<std::pair<std::uint32_t, std::uint32_t>> unlisted_;
  Numbers codes_;
  std::size_t combinations_ = 1;
  Numbers facts_;         // Of each code.
  Numbers last_code_of_;  // Of each entity.
  std::size_t memberships_ = 0;
};

}  // namespace

Result<std::shared_ptr<const Cells>> MakeCells(const Shape& shape, const Slice& slice,
                                               const Cells* earlier) {
  Maker maker(shape);
  if (earlier != nullptr) maker.AddCells(*earlier);
  SC_TRY(maker.AddFacts(slice, earlier != nullptr ? earlier->runs.size() : 0));
  const std::shared_ptr<Cells> cells = std::move(maker).Finish(slice);
  if (!cells) return nullptr;
  for (const Slice::Part& part : slice.parts()) cells->runs.push_back(part.identity());
  return cells;
}

}  // namespace shellcube::query::cells
