#include "fragment/run.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <mutex>
#include <ranges>

#include "base/checked_copy.h"
#include "fragment/fetch_queue.h"
#include "fragment/paths.h"
#include "fragment/row_index.h"
#include "fragment/run_format.h"
#include "fragment/simd.h"
#include "fragment/stored_column.h"

namespace shellcube::fragment {
namespace {

Run::LabelBounds BoundsOf(const Column& labels) {
  Run::LabelBounds bounds;
  for (const auto [label, is_null] : std::views::zip(labels.values, labels.nulls)) {
    bounds.has_null |= is_null != 0;
    if (is_null != 0) continue;
    bounds.low = std::min(bounds.low, label);
    bounds.high = std::max(bounds.high, label);
  }
  return bounds;
}

// The label of each member's path. Gives nothing if the codebook has no room for some level.
Result<std::optional<Column>> PathsOf(const RunFile& file, Codebook& codebook,
                                      const pb::RunDimension& dimension, int depth) {
  static_assert(LevelCodebook::kMostCodes <= 1 << kPathCodeBits);
  Column paths;
  paths.push_back(kEmptyPath);
  WorkVector<std::uint32_t> parents(1);  // By prefix.
  std::uint32_t parent_bits = 0;
  for (int at = 0; at <= depth; ++at) {
    const pb::RunLevel& level = dimension.levels(at);
    Members members = SC_TRY(file.MembersOf(level));
    WorkVector<std::uint32_t> codes(members.labels.size());
    if (!codebook.Of(ColumnId{level.column()}).Add(members.labels, codes)) return std::nullopt;
    const Column above = std::exchange(paths, {});
    paths.resize(codes.size());
    const std::uint32_t shift = level.bits() - std::exchange(parent_bits, level.bits());
    for (const auto [prefix, member] : std::views::enumerate(members.of_prefix))
      paths.values[member] = PathWith(above.values[parents[prefix >> shift]], at, codes[member]);
    parents = std::move(members.of_prefix);
  }
  return paths;
}

double SavedNs(const cache::AnySlot& slot) {
  return std::exp2(slot.worth().Rank(1) - cache::Worth(1).Rank(1));
}

// Each row of a column is taken to save what one of the model's has.
void InheritWorth(KeptFragments& model, std::span<const Fragment> of_model, KeptFragments& kept,
                  std::span<const Fragment> fragments) {
  double saved_ns = 0;
  double rows = 0;
  for (const auto [number, fragment] : std::views::enumerate(of_model)) {
    saved_ns += SavedNs(model.slot(number));
    rows += fragment.rows;
  }
  if (saved_ns == 0) return;
  for (const auto [number, fragment] : std::views::enumerate(fragments))
    kept.slot(number).Credit(cache::Worth(saved_ns * fragment.rows / rows));
}

}  // namespace

// All that a scan needs of a level but its rows, as one item of the cache.
struct Run::HeldLevel {
  LevelView view;  // Without `stored`, which would point here.
  StoredColumn column;
  WorkVector<std::uint32_t> members;
  WorkVector<std::uint32_t> zones;
};

struct Run::LevelSlots {
  cache::Slot<HeldLevel> held;
  KeptFragments kept;
  // Of the last that was held, which may have been freed.
  std::atomic<const HeldLevel*> last_held = nullptr;
  std::atomic<const std::uint32_t*> last_zones = nullptr;
  std::atomic<const std::uint32_t*> last_members = nullptr;
  double making_ns = 0;
  std::size_t bytes = 0;      // About.
  std::size_t own_bytes = 0;  // More, with codes of its own.
  std::atomic<bool> is_shared = false;
  std::atomic<bool> has_bounds = false;
  LabelBounds bounds;
  std::once_flag first_use;  // Most levels of a wide table are never read.
  int dimension = 0;
  int depth = 0;
  bool is_path = false;
  std::atomic<bool> is_refused = false;  // A path, for want of room in the codebook.

  [[nodiscard]] std::size_t Bytes() const { return bytes + (is_shared ? 0 : own_bytes); }
};

struct Run::PlainColumn {
  MeasureView view;  // Without `stored` and `arrays`.
  mutable KeptFragments kept;
  StoredColumn column;

  // The run outlives it, so `stored` owns nothing.
  [[nodiscard]] MeasureView View() const {
    MeasureView whole = view;
    whole.stored = {std::shared_ptr<void>(), &column};
    whole.arrays = kept.arrays();
    return whole;
  }
};

Run::Run(RunFile file, std::shared_ptr<Codebook> codebook)
    : file_(std::move(file)),
      codebook_(std::move(codebook)),
      indexes_(!is_old() && rows() >= RowIndexes::kLeastRows ? std::make_unique<RowIndexes>()
                                                             : nullptr) {}

Run::~Run() = default;

Result<std::shared_ptr<const Run>> Run::Open(Bytes file, std::shared_ptr<Codebook> codebook) {
  ChooseSimd();
  std::shared_ptr<Run> run(new Run(SC_TRY(RunFile::Open(std::move(file))), std::move(codebook)));
  if (!run->is_old()) SC_TRY(run->ReadFragments());
  SC_TRY(run->ReadColumns());
  return run;
}

Status Run::ReadFragments() {
  const std::span<const std::uint32_t> tile_ends = directory().tile_ends();
  const std::size_t tiles = tile_ends.size() / directory().fragment_ends_size();
  if (tiles * directory().fragment_ends_size() != tile_ends.size() ||
      tiles > (directory().has_entities() ? kMostEntities / kTileEntities : 1)) {
    return Damaged("it has the wrong number of tiles");
  }
  for (std::uint32_t begin = 0; const std::uint32_t end : directory().fragment_ends()) {
    const auto own = tile_ends.subspan(tiles * fragments_.size(), tiles);
    if (!std::ranges::is_sorted(own) || own.back() != end - begin) {
      return Damaged("its tiles don't make up a fragment");
    }
    fragments_.push_back({.first_row = begin, .rows = end - begin, .tile_ends = own});
    begin = end;
  }
  of_entities_.rows = tiles * kTileEntities;
  return {};
}

Status Run::ReadColumns() {
  std::size_t levels = 0;
  for (const pb::RunDimension& dimension : directory().dimensions()) {
    levels += dimension.levels_size() +
              std::min<std::size_t>(dimension.levels_size(), kMostPathLevels) - 1;
    if (dimension.is_by_entity() && (!directory().has_entities() || of_entities_.rows > rows())) {
      return Damaged("a dimension has the wrong number of rows");
    }
  }
  level_slots_ = std::vector<LevelSlots>(levels);
  auto slots = level_slots_.begin();
  for (const auto& [index, dimension] : std::views::enumerate(directory().dimensions())) {
    for (const auto& [depth, level] : std::views::enumerate(dimension.levels())) {
      constexpr double kNsAMember = 8;  // To look its label up.
      const std::size_t members = level.labels().count();
      const std::size_t prefixes = 1UZ << level.bits();
      const auto add = [&](ColumnId id, bool is_path) {
        slots->dimension = static_cast<int>(index);
        slots->depth = static_cast<int>(depth);
        slots->is_path = is_path;
        slots->bytes = sizeof(HeldLevel) + 256 + (4 * members) + (2 * prefixes);
        slots->own_bytes = (8 * members) + (members < LevelCodebook::kMostCodes ? 0 : 2 * prefixes);
        slots->making_ns = (3 * CopyingNs(members)) +
                           (kNsAMember * static_cast<double>((4 * members) + prefixes) / 4);
        if (is_path) slots->making_ns *= 2;
        levels_.try_emplace(id, &*slots++);
      };
      add(ColumnId{level.column()}, false);
      if (depth > 0 && std::cmp_less(depth, kMostPathLevels) && members < LevelCodebook::kMostCodes)
        add(PathOf(ColumnId{level.column()}), true);
    }
  }
  for (const auto& [index, measure] : std::views::enumerate(directory().measures())) {
    measures_.try_emplace(ColumnId{measure.column()}, index);
  }
  if (is_old()) return {};

  plain_ = std::vector<PlainColumn>(directory().measures_size() + (directory().has_entities()));
  for (auto&& [plain, measure] : std::views::zip(plain_, directory().measures())) {
    plain.column = SC_TRY(StoredColumn::Plain(file_, fragments_, measure.stream(), measure.bits(),
                                              measure.common(), measure.base()));
    MeasureView& view = plain.view;
    view.has_nulls = measure.has_nulls();
    if (plain.column.width() == 8) {
      view.null = measure.base();
    } else {
      view.base = measure.base();
      view.step = static_cast<std::int64_t>(measure.step());
    }
    if (measure.has_decimals()) view.divisor = kPowersOfTen[measure.decimals()];
    view.low = measure.low();
    view.high = measure.high();
  }
  if (directory().has_entities()) {
    plain_.back().column = SC_TRY(StoredColumn::Plain(file_, fragments_, directory().places(), 8));
  }
  for (PlainColumn& plain : plain_) {
    plain.view.width = plain.column.width();
    plain.kept.Resize(fragments_.size());
    plain.column.KeepIn(plain.kept);
  }
  return {};
}

std::span<const Fragment> Run::FragmentsOf(const pb::RunDimension& dimension) const {
  return dimension.is_by_entity() ? std::span(&of_entities_, 1) : fragments();
}

const pb::RunDimension* Run::DimensionOf(ColumnId column) const {
  const auto found = levels_.find(column);
  return found == levels_.end() ? nullptr : &directory().dimensions(found->second->dimension);
}

const pb::RunMeasure* Run::MeasureOf(ColumnId column) const {
  const auto found = measures_.find(column);
  return found == measures_.end() ? nullptr : &directory().measures(found->second);
}

Result<RunEntities> Run::Entities() const {
  RunEntities entities;
  if (!directory().has_entities()) return entities;
  entities.ids = SC_TRY(Unpack(directory().entities())).values;
  if (std::ranges::adjacent_find(entities.ids, std::greater_equal()) != entities.ids.end()) {
    return Damaged("its entities are out of order");
  }
  if (is_old()) return entities;
  const Column numbers = SC_TRY(Unpack(directory().entity_numbers()));
  const auto is_too_high = [&](std::uint64_t number) { return number >= of_entities_.rows; };
  if (numbers.size() != entities.ids.size() || std::ranges::any_of(numbers.values, is_too_high)) {
    return Damaged("its entities' numbers are wrong");
  }
  entities.numbers.assign(numbers.values.begin(), numbers.values.end());
  return entities;
}

void Run::Foresee(std::span<const ColumnId> columns) const {
  constexpr std::size_t kMostColumns = 16;
  columns = columns.first(std::min(columns.size(), kMostColumns));
  for (const ColumnId column : columns) levels_.prefetch(column);
  absl::InlinedVector<const LevelSlots*, kMostColumns> levels;
  absl::InlinedVector<const PlainColumn*, kMostColumns + 1> plains;
  if (directory().has_entities()) plains.push_back(&plain_.back());
  for (const ColumnId column : columns) {
    if (const auto level = levels_.find(column); level != levels_.end()) {
      FetchBytes(levels.emplace_back(level->second), sizeof(LevelSlots));
    } else if (const auto measure = measures_.find(column); measure != measures_.end()) {
      plains.push_back(&plain_[measure->second]);
    }
  }
  for (const PlainColumn* plain : plains)
    FetchBytes(plain, sizeof(MeasureView) + sizeof(KeptFragments));
  for (const LevelSlots* slots : levels) {
    slots->kept.Foresee();
    FetchShared(slots->last_held, sizeof(LevelView));
    FetchBytes(slots->last_zones, 64);
    FetchBytes(slots->last_members, 64);
  }
  for (const PlainColumn* plain : plains) plain->kept.Foresee();
}

Result<std::optional<LevelView>> Run::Level(ColumnId column) const {
  SC_CHECK(!is_old());
  const auto found = levels_.find(column);
  if (found == levels_.end() || found->second->is_refused) return std::nullopt;
  LevelSlots& slots = *found->second;
  auto arrays = slots.kept.arrays();
  auto held = SC_TRY(
      slots.held.GetOrMake(slots.Bytes(), slots.making_ns, [&] { return HoldLevel(slots); }));
  if (!held) return std::nullopt;
  LevelView view = held->view;
  const StoredColumn* stored = &held->column;
  view.stored = {std::move(held), stored};
  view.arrays = std::move(arrays);
  return view;
}

Result<std::shared_ptr<const Run::HeldLevel>> Run::HoldLevel(LevelSlots& slots) const {
  const pb::RunDimension& dimension = directory().dimensions(slots.dimension);
  const pb::RunLevel& level = dimension.levels(slots.depth);
  Members members = SC_TRY(file_.MembersOf(level));
  ColumnId id{level.column()};
  if (slots.is_path) {
    std::optional<Column> paths = SC_TRY(PathsOf(file_, *codebook_, dimension, slots.depth));
    if (!paths) {
      slots.is_refused = true;
      return nullptr;
    }
    members.labels = *std::move(paths);
    id = PathOf(id);
  }
  const auto held = std::make_shared<HeldLevel>();
  LevelView& view = held->view;

  const Column zones = SC_TRY(Unpack(dimension.zones()));
  if (zones.size() != 2 * fragments_.size()) return Damaged("a level lacks zones");
  const std::uint32_t finer_bits = dimension.levels().rbegin()->bits() - level.bits();
  for (const auto& [index, code] : std::views::enumerate(zones.values)) {
    const std::uint64_t prefix = static_cast<std::uint64_t>(code) >> finer_bits;
    const bool is_end = index % 2 == 1;
    if (prefix >= members.of_prefix.size() || (is_end && code < zones.values[index - 1])) {
      return Damaged("a zone is wrong");
    }
    held->zones.push_back(members.of_prefix[prefix] + (is_end ? 1 : 0));
  }

  held->members.resize(members.labels.size());
  LevelCodebook& shared = codebook_->Of(id);
  bool has_codes = false;
  {
    const Work::Outside outside;
    // Fragments that are kept have those codes, so the first choice stands.
    std::call_once(slots.first_use, [&] {
      slots.kept.Resize(FragmentsOf(dimension).size());
      has_codes = slots.is_shared = shared.Add(members.labels, held->members);
      slots.bounds = BoundsOf(members.labels);
      slots.has_bounds = true;
    });
  }
  if (slots.is_shared) {
    SC_CHECK(has_codes || shared.Add(members.labels, held->members));
    view.codebook = &shared;
    view.labels = shared.labels();
  } else {
    view.labels = LevelCodebook::Own(members.labels, held->members);
  }
  for (std::uint32_t& member : members.of_prefix) member = held->members[member];
  held->column = SC_TRY(StoredColumn::OfLevel(file_, FragmentsOf(dimension), dimension, slots.depth,
                                              members.of_prefix));
  held->column.KeepIn(slots.kept);
  view.width = held->column.width();
  view.dimension = slots.dimension;
  view.depth = slots.depth;
  view.is_by_entity = dimension.is_by_entity();
  view.members = held->members;
  view.zones = held->zones;
  slots.last_held = held.get();
  slots.last_zones = held->zones.data();
  slots.last_members = held->members.data();
  return held;
}

std::optional<Run::LabelBounds> Run::KnownBounds(ColumnId column) const {
  const auto found = levels_.find(column);
  if (found == levels_.end() || !found->second->has_bounds) return std::nullopt;
  return found->second->bounds;
}

std::size_t Run::LevelBytes(ColumnId column) const {
  const auto found = levels_.find(column);
  return found == levels_.end() ? 0 : found->second->Bytes();
}

Result<std::optional<MeasureView>> Run::LevelAsMeasure(ColumnId column) const {
  const auto found = levels_.find(column);
  if (found == levels_.end()) return std::nullopt;
  const pb::RunDimension& dimension = directory().dimensions(found->second->dimension);
  const pb::RunLevel& level = dimension.levels(found->second->depth);
  MeasureView view = MeasureView::Of(SC_TRY(Unpack(level.labels())));
  view.arrays = nullptr;
  const auto prefixes = std::make_shared<StoredColumn>(SC_TRY(
      StoredColumn::OfLevel(file_, FragmentsOf(dimension), dimension, found->second->depth, {})));
  const auto label = [this, prefixes, &dimension, &level, null = view.null](
                         std::size_t fragment, std::size_t block,
                         std::span<std::int64_t> out) -> Status {
    const Members members = SC_TRY(file_.MembersOf(level));
    const bool is_by_entity = dimension.is_by_entity();
    BlockReader reader = prefixes->Open(is_by_entity ? 0 : fragment);
    const auto* codes = static_cast<const std::uint32_t*>(reader.Read(is_by_entity ? 0 : block));
    BlockReader of_places = is_by_entity ? Places()->Open(fragment) : BlockReader();
    const auto* places =
        static_cast<const std::uint8_t*>(is_by_entity ? of_places.Read(block) : nullptr);
    const std::span<const std::uint32_t> ends = fragments_[fragment].tile_ends;
    for (std::size_t row = 0, tile = 0; row < out.size(); ++row) {
      while (tile + 1 < ends.size() && ends[tile] <= (block * kBlockRows) + row) ++tile;
      const std::uint32_t code = codes[is_by_entity ? (tile * kTileEntities) + places[row] : row];
      out[row] = members.labels[members.of_prefix[code]].value_or(null);
    }
    return {};
  };
  view.stored = std::make_shared<StoredColumn>(StoredColumn::Derived(fragments_, label));
  return view;
}

std::optional<MeasureView> Run::Measure(ColumnId column) const {
  SC_CHECK(!is_old());
  const auto found = measures_.find(column);
  if (found == measures_.end()) return {};
  return plain_[found->second].View();
}

std::optional<ColumnView> Run::Places() const {
  SC_CHECK(!is_old());
  if (!directory().has_entities()) return {};
  return plain_.back().View();
}

void Run::ListMissing(ColumnId column, std::span<const std::uint32_t> fragments,
                      std::vector<std::string_view>& ranges) const {
  const auto list = [&](const StoredColumn& stored) {
    for (const std::uint32_t fragment : fragments) stored.ListMissing(fragment, ranges);
  };
  if (column == kEntityColumn && directory().has_entities()) return list(plain_.back().column);
  if (const auto measure = measures_.find(column); measure != measures_.end()) {
    return list(plain_[measure->second].column);
  }
  const auto found = levels_.find(column);
  if (found == levels_.end()) return;
  const LevelSlots& slots = *found->second;
  const pb::RunDimension& dimension = directory().dimensions(slots.dimension);
  static constexpr std::array<std::uint32_t, 1> kOfEntities{};
  if (dimension.is_by_entity()) fragments = kOfEntities;
  if (const auto held = slots.held.Get()) return list(held->column);
  const pb::RunLevel& level = dimension.levels(slots.depth);
  for (const auto section :
       {dimension.zones().section(), level.starts(), level.labels().section()}) {
    ranges.push_back(file_.Stored(section));
  }
  // Damage is left for the scan to find.
  const std::uint32_t any = 0;
  const auto rows =
      StoredColumn::OfLevel(file_, FragmentsOf(dimension), dimension, slots.depth, {&any, 1});
  if (rows) list(*rows);
}

void Run::ListEntities(std::vector<std::string_view>& ranges) const {
  if (is_old()) return ranges.push_back(file_.body());
  if (!directory().has_entities()) return;
  for (const pb::PackedSection* packed : {&directory().entities(), &directory().entity_numbers()}) {
    ranges.push_back(file_.Stored(packed->section()));
  }
}

Status Run::Warm(const Run* like) const {
  SC_TRY(file_.VerifySections());
  for (const PlainColumn& plain : plain_) SC_TRY(plain.column.Verify());
  for (const pb::RunDimension& dimension : directory().dimensions()) {
    SC_TRY(SC_TRY(StoredColumn::OfLevel(file_, FragmentsOf(dimension), dimension,
                                        dimension.levels_size() - 1, {}))
               .Verify());
  }
  if (like == nullptr) return {};
  for (const auto& [column, model] : like->levels_) {
    const auto own = levels_.find(column);
    if (own == levels_.end() || !model->has_bounds || model->held.worth().is_forgotten()) continue;
    LevelSlots& slots = *own->second;
    slots.held.Credit(cache::Worth(SavedNs(model->held) * slots.making_ns / model->making_ns));
    if (!SC_TRY(Level(column))) continue;
    InheritWorth(model->kept, like->FragmentsOf(*like->DimensionOf(column)), slots.kept,
                 FragmentsOf(*DimensionOf(column)));
  }
  const auto inherit = [&](const PlainColumn& model, const PlainColumn& own) {
    InheritWorth(model.kept, like->fragments_, own.kept, fragments_);
  };
  if (like->is_old()) return {};
  for (const auto& [column, index] : like->measures_) {
    if (const auto own = measures_.find(column); own != measures_.end())
      inherit(like->plain_[index], plain_[own->second]);
  }
  if (directory().has_entities() && like->directory().has_entities())
    inherit(like->plain_.back(), plain_.back());
  return {};
}

}  // namespace shellcube::fragment
