#include "fragment/run.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <format>
#include <functional>
#include <ranges>

#include "base/paging.h"
#include "fragment/hierarchy_codes.h"
#include "fragment/run_builder.h"
#include "fragment/run_format.h"
#include "fragment/simd.h"

namespace shellcube::fragment {
namespace {

std::unexpected<Error> Damaged(std::string_view what) {
  return Fail(code::kCorrupt, std::format("a run file is damaged: {}", what),
              "Another copy will replace it.");
}

std::string_view AsBytes(const Word* words, std::size_t count) {
  return {reinterpret_cast<const char*>(words), sizeof(Word) * count};
}

// What a level's labels, starts and zones take in memory, if the directory is right.
std::size_t MemberBytes(const pb::RunDimension& dimension, const pb::RunLevel& level) {
  const auto copied = [](const pb::PackedSection& packed) {
    return CheckedCopy::BytesFor(Packing{.width = packed.width()}.BytesFor(packed.count()));
  };
  return sizeof(LevelView) + copied(level.labels()) + copied(dimension.zones()) +
         RankedCopy::BytesFor(std::size_t{1} << std::min(level.bits(), kMaxCodeBits));
}

}  // namespace

Result<std::shared_ptr<const Run>> Run::Open(Bytes file) {
  ChooseSimd();
  std::shared_ptr<Run> run(new Run);
  run->file_ = std::move(file);
  SC_TRY(run->ReadDirectory());
  return run;
}

Status Run::ReadDirectory() {
  const std::string_view file = file_.view;
  constexpr std::size_t kFraming = kRunMagic.size() + kReadAheadBytes + sizeof(RunTrailer);
  if (file.size() < kFraming || !file.starts_with(kRunMagic)) {
    return Damaged("it doesn't begin as a run of this version does");
  }
  RunTrailer trailer;
  std::memcpy(&trailer, file.data() + file.size() - sizeof trailer, sizeof trailer);
  if (trailer.directory_bytes > file.size() - kFraming) return Damaged("its trailer is wrong");
  const std::size_t offset = file.size() - sizeof trailer - trailer.directory_bytes;
  const std::string directory(file.substr(offset, trailer.directory_bytes));
  if (Checksum(directory) != trailer.directory_checksum || !directory_.ParseFromString(directory)) {
    return Damaged(std::format("its directory at byte {} fails its checksum", offset));
  }

  const int sections = directory_.section_offsets_size();
  const auto ends = fragment_ends();
  if (directory_.section_bytes_size() != sections ||
      directory_.section_checksums_size() != sections || ends.empty() || ends[0] == 0 ||
      ends.back() > kMaxRunRows ||
      std::ranges::adjacent_find(ends, std::greater_equal()) != ends.end()) {
    return Damaged("its directory contradicts itself");
  }
  const std::size_t body = offset - kReadAheadBytes;
  for (int section = 0; section < sections; ++section) {
    if (directory_.section_offsets(section) > body ||
        directory_.section_bytes(section) > body - directory_.section_offsets(section)) {
      return Damaged(std::format("section {} is out of bounds", section));
    }
  }
  dimension_slots_ = std::vector<DimensionSlots>(directory_.dimensions_size());
  for (int dimension = 0; dimension < directory_.dimensions_size(); ++dimension) {
    const auto& levels = directory_.dimensions(dimension).levels();
    if (levels.empty()) return Damaged("a dimension has no level");
    auto& slots = dimension_slots_[dimension].levels = std::vector<LevelSlots>(levels.size());
    for (int level = 0; level < levels.size(); ++level) {
      levels_.try_emplace(ColumnId{levels[level].column()},
                          LevelPlace{.dimension = dimension, .level = level});
      slots[level].member_bytes = MemberBytes(directory_.dimensions(dimension), levels[level]);
    }
  }
  measure_slots_ = std::vector<MeasureSlots>(directory_.measures_size());
  for (int measure = 0; measure < directory_.measures_size(); ++measure) {
    measures_.try_emplace(ColumnId{directory_.measures(measure).column()}, measure);
  }
  return {};
}

Status Run::CheckSize(std::uint32_t section, std::size_t bytes) const {
  if (std::cmp_greater_equal(section, directory_.section_bytes_size()) ||
      directory_.section_bytes(static_cast<int>(section)) != bytes) {
    return Damaged(std::format("section {} has the wrong size", section));
  }
  return {};
}

Status Run::Verify(std::uint32_t section, std::string_view bytes) const {
  const auto index = static_cast<int>(section);
  if (Checksum(bytes) == directory_.section_checksums(index)) return {};
  return Damaged(
      std::format("the section at byte {} fails its checksum", directory_.section_offsets(index)));
}

std::string_view Run::Stored(std::uint32_t section) const {
  const auto index = static_cast<int>(section);
  return file_.view.substr(directory_.section_offsets(index), directory_.section_bytes(index));
}

Run::Shared<char> Run::Copy(std::span<const std::uint32_t> sections, CheckedCopy* place) const {
  static_assert(CheckedCopy::kSpareBytes >= kReadAheadBytes);
  const std::string_view stored(Stored(sections.front()).begin(), Stored(sections.back()).end());
  Status verified;
  const auto is_sound = [&](std::string_view rest) {
    for (const std::uint32_t section : sections) {
      const std::size_t bytes = Stored(section).size();
      if (verified) verified = Verify(section, rest.substr(0, bytes));
      rest.remove_prefix(bytes);
    }
    return verified.has_value();
  };
  auto copy = place != nullptr ? place->Get(stored, is_sound) : CheckedCopy::Make(stored, is_sound);
  SC_TRY(verified);
  return copy;
}

Result<PackedInts> Run::Packed(const pb::PackedSection& packed, OwnCopies& own,
                               CheckedCopy* place) const {
  Packing packing{.base = packed.base(), .width = packed.width()};
  if (packed.has_null_value()) packing.null_value = packed.null_value();
  if (!packing.IsValid() || packed.count() > 2 * kMaxRunRows) return Damaged("a width is wrong");
  SC_TRY(CheckSize(packed.section(), packing.BytesFor(packed.count())));
  const auto copy = SC_TRY(Copy(std::array{packed.section()}, place));
  own.push_back(copy);
  return PackedInts{.data = copy.get(), .count = packed.count(), .packing = packing};
}

Result<Column> Run::Unpack(const pb::PackedSection& packed) const {
  OwnCopies own;
  return SC_TRY(Packed(packed, own)).ToColumn();
}

Run::Shared<char> Run::CopyPlanes(LevelPlace place) const {
  const pb::RunDimension& dimension = directory_.dimensions(place.dimension);
  const std::size_t plane_bytes = sizeof(Word) * PlaneStride(dimension.stored());
  std::vector<std::uint32_t> sections;
  std::uint32_t bits = 0;
  for (const pb::RunLevel& part : dimension.levels() | std::views::take(place.level + 1)) {
    SC_TRY(CheckSize(part.planes(), plane_bytes * (part.bits() - bits)));
    if (!sections.empty() && Stored(part.planes()).begin() != Stored(sections.back()).end()) {
      return Damaged("a dimension's planes are apart");
    }
    sections.push_back(part.planes());
    bits = part.bits();
  }
  return Copy(sections);
}

Run::Shared<RankedCopy> Run::CopyRanked(std::uint32_t section, std::size_t bits,
                                        std::optional<std::size_t> set) const {
  const std::size_t count = WordsFor(bits);
  SC_TRY(CheckSize(section, sizeof(Word) * count));
  const std::string_view stored = Stored(section);
  if ((stored.data() - file_.view.data()) % sizeof(Word) != 0) {
    return Damaged("a section is misaligned");
  }
  WillRead(stored);
  auto copy = std::make_shared<const RankedCopy>(
      std::span(reinterpret_cast<const Word*>(stored.data()), count));
  SC_TRY(Verify(section, AsBytes(copy->bits().words, count)));
  if (set && copy->set_bits() != *set) return Damaged("a bitmap has the wrong number of bits set");
  return copy;
}

Result<RankedBits> Run::RowBits(cache::Slot<RankedCopy>& slot, OwnCopies& own,
                                absl::FunctionRef<Shared<RankedCopy>()> copy) const {
  const std::size_t bytes = RankedCopy::BytesFor(rows());
  // Ranking takes as long as copying.
  const auto bits = SC_TRY(slot.GetOrMake(bytes, CopyingNs(2 * bytes), copy));
  own.push_back(bits);
  return bits->bits();
}

Result<RankedBits> Run::SegmentStarts(std::size_t segments) const {
  std::shared_ptr<const RankedCopy> kept = segment_starts_;
  if (!kept) {
    const auto copy = SC_TRY(CopyRanked(directory_.segment_starts(), rows(), std::nullopt));
    if (!TestBit(copy->bits().words, 0)) return Damaged("a row is in no segment");
    if (segment_starts_.compare_exchange_strong(kept, copy)) kept = copy;
  }
  if (kept->set_bits() != segments) return Damaged("it has the wrong number of segments");
  return kept->bits();
}

Result<std::optional<LevelView>> Run::Level(ColumnId column) const {
  std::optional<LevelView> view = SC_TRY(Members(column));
  if (view) SC_TRY(AddRows(*view));
  return view;
}

Result<std::optional<LevelView>> Run::Members(ColumnId column) const {
  const auto found = levels_.find(column);
  if (found == levels_.end()) return std::nullopt;
  return SC_TRY(MembersAt(found->second));
}

const pb::RunDimension* Run::DimensionOf(ColumnId column) const {
  const auto found = levels_.find(column);
  return found == levels_.end() ? nullptr : &directory_.dimensions(found->second.dimension);
}

const pb::RunMeasure* Run::MeasureOf(ColumnId column) const {
  const auto found = measures_.find(column);
  return found == measures_.end() ? nullptr : &directory_.measures(found->second);
}

Status Run::Warm(const Run* like) const {
  for (int section = 0; section < directory_.section_bytes_size(); ++section) {
    SC_TRY(Verify(section, Stored(section)));
  }
  if (like == nullptr) return {};
  for (const auto& [column, place] : like->levels_) {
    const LevelSlots& slots = like->dimension_slots_[place.dimension].levels[place.level];
    if (!slots.members.worth().is_forgotten()) SC_TRY(Level(column));
  }
  return {};
}

Result<LevelView> Run::MembersAt(LevelPlace place) const {
  constexpr int kSections = 3;
  LevelSlots& slots = dimension_slots_[place.dimension].levels[place.level];
  const double making_ns = kSections * CopyingNs(slots.member_bytes / kSections);
  auto held = SC_TRY(
      slots.members.GetOrMake(slots.member_bytes, making_ns, [&] { return CopyMembers(place); }));
  LevelView view = held->view;
  view.copies.push_back(std::move(held));
  return view;
}

Run::Shared<Run::HeldLevel> Run::CopyMembers(LevelPlace place) const {
  const pb::RunDimension& dimension = directory_.dimensions(place.dimension);
  const pb::RunLevel& level = dimension.levels(place.level);
  const std::uint32_t code_bits = dimension.levels().rbegin()->bits();
  if (code_bits > kMaxCodeBits || level.bits() > code_bits ||
      dimension.common_code() >> code_bits != 0) {
    return Damaged("a code is too long");
  }
  LevelView view{.dimension = place.dimension,
                 .depth = place.level,
                 .storage = dimension.storage(),
                 .planes = {.stride = PlaneStride(dimension.stored()), .bits = level.bits()},
                 .common_code = dimension.common_code() >> (code_bits - level.bits()),
                 .finer_bits = code_bits - level.bits()};
  OwnCopies own;
  view.labels = SC_TRY(Packed(level.labels(), own));
  view.zones = SC_TRY(Packed(dimension.zones(), own));
  const auto starts =
      SC_TRY(CopyRanked(level.starts(), std::size_t{1} << level.bits(), view.labels.count));
  own.push_back(starts);
  view.starts = starts->bits();
  if (!TestBit(view.starts.words, 0) || view.zones.count != 2 * fragment_ends().size()) {
    return Damaged("a level is incomplete");
  }
  if (view.storage == pb::RunDimension::EVERY_SEGMENT && directory_.has_entities()) {
    view.stored = SC_TRY(SegmentStarts(dimension.stored()));
  } else if (view.storage != pb::RunDimension::UNCOMMON_ROWS &&
             (view.storage != pb::RunDimension::EVERY_ROW || dimension.stored() != rows())) {
    return Damaged("a dimension has the wrong number of rows");
  }
  return std::make_shared<const HeldLevel>(std::move(view), std::move(own));
}

Status Run::AddRows(LevelView& view) const {
  DimensionSlots& slots = dimension_slots_[view.dimension];
  const std::size_t bytes = sizeof(Word) * view.planes.stride * view.planes.bits;
  // A finer level's planes begin with these, so no second copy need be kept.
  std::shared_ptr<const char> planes;
  for (auto finer = std::ssize(slots.levels) - 1; finer > view.depth && !planes; --finer) {
    planes = slots.levels[finer].planes.Get();
    if (planes) slots.levels[finer].planes.Credit(cache::Worth(CopyingNs(bytes)));
  }
  cache::Slot<char>& own = slots.levels[view.depth].planes;
  if (planes) {
    own.Clear();
  } else {
    planes = SC_TRY(own.GetOrMake(CheckedCopy::BytesFor(bytes), CopyingNs(bytes), [&] {
      return CopyPlanes({.dimension = view.dimension, .level = view.depth});
    }));
  }
  view.planes.first = reinterpret_cast<const Word*>(planes.get());
  view.copies.push_back(std::move(planes));
  if (view.storage != pb::RunDimension::UNCOMMON_ROWS) return {};
  view.stored = SC_TRY(RowBits(slots.uncommon, view.copies, [&] {
    const pb::RunDimension& dimension = directory_.dimensions(view.dimension);
    return CopyRanked(dimension.uncommon(), rows(), dimension.stored());
  }));
  return {};
}

std::shared_ptr<const RowLists> Run::Lists(int dimension, std::size_t saving_ns) const {
  constexpr std::size_t kMakingNsARow = 4;
  auto& kept = dimension_slots_[dimension].lists;
  kept.Credit(cache::Worth(static_cast<double>(saving_ns)));
  if (auto lists = kept.Get()) return lists;
  const pb::RunDimension& stored = directory_.dimensions(dimension);
  const std::size_t listed =
      stored.storage() == pb::RunDimension::UNCOMMON_ROWS ? stored.stored() : rows();
  const std::size_t codes = std::size_t{1}
                            << std::min(stored.levels().rbegin()->bits(), kMaxCodeBits);
  const cache::Worth price(static_cast<double>(kMakingNsARow * (rows() + codes)));
  const std::size_t bytes = sizeof(std::uint32_t) * (listed + codes);
  if (kept.worth() < price || !kept.MakeRoom(bytes)) return nullptr;
  const Work::Outside shared;
  // Damage is reported by whoever reads those planes next.
  auto lists = MakeLists(dimension).value_or(nullptr);
  if (lists) kept.Put(lists, bytes);
  return lists;
}

Run::Shared<RowLists> Run::MakeLists(int dimension) const {
  const auto& levels = directory_.dimensions(dimension).levels();
  LevelView leaves = SC_TRY(MembersAt({.dimension = dimension, .level = levels.size() - 1}));
  SC_TRY(AddRows(leaves));
  const bool omits = leaves.storage == pb::RunDimension::UNCOMMON_ROWS;
  const std::vector<std::uint32_t> codes = DecodeCodes(leaves, rows());
  return std::make_shared<const RowLists>(std::span(codes).first(rows()), leaves.planes.bits,
                                          omits ? std::optional(leaves.common_code) : std::nullopt);
}

Result<std::optional<MeasureView>> Run::Measure(ColumnId column) const {
  const pb::RunMeasure* found = MeasureOf(column);
  if (found == nullptr) return std::nullopt;
  MeasureSlots& slots = measure_slots_[measures_.at(column)];
  MeasureView view;
  view.values = SC_TRY(Packed(found->values(), view.copies, &slots.values));
  view.skips_nulls = view.values.count != rows();
  if (found->has_present()) {
    const auto set = view.skips_nulls ? std::optional(view.values.count) : std::nullopt;
    view.present = SC_TRY(RowBits(slots.present, view.copies,
                                  [&] { return CopyRanked(found->present(), rows(), set); }));
  } else if (view.skips_nulls) {
    return Damaged("a measure has the wrong number of rows");
  }
  if (found->has_decimals()) {
    if (found->decimals() >= kPowersOfTen.size()) return Damaged("a measure's scale is wrong");
    view.divisor = kPowersOfTen[found->decimals()];
  }
  return view;
}

Result<std::optional<SegmentsView>> Run::Segments() const {
  if (!directory_.has_entities()) return std::nullopt;
  SegmentsView view;
  view.entities = SC_TRY(Packed(directory_.segment_entities(), view.copies, &segment_entities_));
  view.ids = SC_TRY(Packed(directory_.entities(), view.copies, &ids_));
  view.starts = SC_TRY(SegmentStarts(view.entities.count));
  if (are_segments_sound_) return view;
  for (std::size_t segment = 0; segment < view.entities.count; ++segment) {
    if (static_cast<std::size_t>(view.entities[segment]) >= view.ids.count) {
      return Damaged("a segment has no entity");
    }
  }
  are_segments_sound_ = true;
  return view;
}

}  // namespace shellcube::fragment
