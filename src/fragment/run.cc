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

Result<RankedBits> Counted(const RankedCopy& copy, std::optional<std::size_t> set) {
  if (set && copy.set_bits() != *set) return Damaged("a bitmap has the wrong number of bits set");
  return copy.bits();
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
  sections_ = std::vector<SectionState>(sections);
  lists_ = decltype(lists_)(directory_.dimensions_size());
  for (int dimension = 0; dimension < directory_.dimensions_size(); ++dimension) {
    const auto& levels = directory_.dimensions(dimension).levels();
    if (levels.empty()) return Damaged("a dimension has no level");
    for (int level = 0; level < levels.size(); ++level) {
      levels_.try_emplace(
          ColumnId{levels[level].column()},
          LevelPlace{.dimension = dimension, .level = level, .number = levels_.size()});
    }
  }
  was_used_ = std::vector<std::atomic<bool>>(levels_.size());
  return {};
}

Status Run::CheckSize(std::uint32_t section, std::size_t bytes) const {
  if (section >= sections_.size() || directory_.section_bytes(static_cast<int>(section)) != bytes) {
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

Result<const char*> Run::Copy(std::span<const std::uint32_t> sections, OwnCopies& own) const {
  static_assert(CheckedCopy::kSpareBytes >= kReadAheadBytes);
  const std::string_view stored(Stored(sections.front()).begin(), Stored(sections.back()).end());
  Status verified;
  const auto copy = sections_[sections.back()].copy.Get(stored, [&](std::string_view rest) {
    for (const std::uint32_t section : sections) {
      const std::size_t bytes = Stored(section).size();
      if (verified) verified = Verify(section, rest.substr(0, bytes));
      rest.remove_prefix(bytes);
    }
    return verified.has_value();
  });
  SC_TRY(verified);
  own.push_back(copy);
  return copy.get();
}

Result<PackedInts> Run::Packed(const pb::PackedSection& packed, OwnCopies& own) const {
  Packing packing{.base = packed.base(), .width = packed.width()};
  if (packed.has_null_value()) packing.null_value = packed.null_value();
  if (!packing.IsValid() || packed.count() > 2 * kMaxRunRows) return Damaged("a width is wrong");
  SC_TRY(CheckSize(packed.section(), packing.BytesFor(packed.count())));
  return PackedInts{.data = SC_TRY(Copy(std::array{packed.section()}, own)),
                    .count = packed.count(),
                    .packing = packing};
}

Result<Column> Run::Unpack(const pb::PackedSection& packed) const {
  OwnCopies own;
  return SC_TRY(Packed(packed, own)).ToColumn();
}

Result<Planes> Run::PlanesAt(LevelPlace place, OwnCopies& own) const {
  const pb::RunDimension& dimension = directory_.dimensions(place.dimension);
  Planes planes{.stride = PlaneStride(dimension.stored())};
  std::vector<std::uint32_t> sections;
  for (const pb::RunLevel& part : dimension.levels() | std::views::take(place.level + 1)) {
    SC_TRY(CheckSize(part.planes(), sizeof(Word) * planes.stride * (part.bits() - planes.bits)));
    if (!sections.empty() && Stored(part.planes()).begin() != Stored(sections.back()).end()) {
      return Damaged("a dimension's planes are apart");
    }
    sections.push_back(part.planes());
    planes.bits = part.bits();
  }
  planes.first = reinterpret_cast<const Word*>(SC_TRY(Copy(sections, own)));
  return planes;
}

Result<std::shared_ptr<const RankedCopy>> Run::CopyRanked(std::uint32_t section) const {
  const std::string_view stored = Stored(section);
  if ((stored.data() - file_.view.data()) % sizeof(Word) != 0) {
    return Damaged("a section is misaligned");
  }
  WillRead(stored);
  const std::size_t count = stored.size() / sizeof(Word);
  auto copy = std::make_shared<const RankedCopy>(
      std::span(reinterpret_cast<const Word*>(stored.data()), count));
  SC_TRY(Verify(section, AsBytes(copy->bits().words, count)));
  return copy;
}

Result<RankedBits> Run::Ranked(std::uint32_t section, std::size_t bits,
                               std::optional<std::size_t> set, OwnCopies& own) const {
  const std::size_t bytes = sizeof(Word) * WordsFor(bits);
  SC_TRY(CheckSize(section, bytes));
  const auto copy = SC_TRY(sections_[section].ranked.GetOrMake(
      RankedCopy::BytesFor(bits), CopyingNs(2 * bytes), [&] { return CopyRanked(section); }));
  own.push_back(copy);
  return Counted(*copy, set);
}

Result<RankedBits> Run::SegmentStarts(std::size_t segments) const {
  std::shared_ptr<const RankedCopy> kept = segment_starts_;
  if (!kept) {
    SC_TRY(CheckSize(directory_.segment_starts(), sizeof(Word) * WordsFor(rows())));
    const auto copy = SC_TRY(CopyRanked(directory_.segment_starts()));
    if (!TestBit(copy->bits().words, 0)) return Damaged("a row is in no segment");
    if (segment_starts_.compare_exchange_strong(kept, copy)) kept = copy;
  }
  return Counted(*kept, segments);
}

Result<std::optional<LevelView>> Run::Level(ColumnId column) const {
  std::optional<LevelView> view = SC_TRY(Members(column));
  if (view) SC_TRY(AddRows(*view));
  return view;
}

Result<std::optional<LevelView>> Run::Members(ColumnId column) const {
  const auto found = levels_.find(column);
  if (found == levels_.end()) return std::nullopt;
  was_used_[found->second.number].store(true, std::memory_order_relaxed);
  return SC_TRY(MembersAt(found->second));
}

const pb::RunDimension* Run::DimensionOf(ColumnId column) const {
  const auto found = levels_.find(column);
  return found == levels_.end() ? nullptr : &directory_.dimensions(found->second.dimension);
}

const pb::RunMeasure* Run::MeasureOf(ColumnId column) const {
  const auto found =
      std::ranges::find(directory_.measures(), std::to_underlying(column), &pb::RunMeasure::column);
  return found == directory_.measures().end() ? nullptr : &*found;
}

Status Run::Warm(const Run* like) const {
  for (std::uint32_t section = 0; section < sections_.size(); ++section) {
    SC_TRY(Verify(section, Stored(section)));
  }
  if (like == nullptr) return {};
  for (const auto& [column, place] : like->levels_) {
    if (like->was_used_[place.number]) SC_TRY(Level(column));
  }
  return {};
}

Result<LevelView> Run::LevelAt(LevelPlace place) const {
  LevelView view = SC_TRY(MembersAt(place));
  SC_TRY(AddRows(view));
  return view;
}

Result<LevelView> Run::MembersAt(LevelPlace place) const {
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
  view.labels = SC_TRY(Packed(level.labels(), view.copies));
  view.zones = SC_TRY(Packed(dimension.zones(), view.copies));
  view.starts = SC_TRY(
      Ranked(level.starts(), std::size_t{1} << level.bits(), view.labels.count, view.copies));
  if (!TestBit(view.starts.words, 0) || view.zones.count != 2 * fragment_ends().size()) {
    return Damaged("a level is incomplete");
  }
  return view;
}

Status Run::AddRows(LevelView& view) const {
  const pb::RunDimension& dimension = directory_.dimensions(view.dimension);
  view.planes = SC_TRY(PlanesAt({.dimension = view.dimension, .level = view.depth}, view.copies));
  if (view.storage == pb::RunDimension::UNCOMMON_ROWS) {
    view.stored = SC_TRY(Ranked(dimension.uncommon(), rows(), dimension.stored(), view.copies));
  } else if (view.storage == pb::RunDimension::EVERY_SEGMENT && directory_.has_entities()) {
    view.stored = SC_TRY(SegmentStarts(dimension.stored()));
  } else if (view.storage != pb::RunDimension::EVERY_ROW || dimension.stored() != rows()) {
    return Damaged("a dimension has the wrong number of rows");
  }
  return {};
}

std::shared_ptr<const RowLists> Run::Lists(int dimension, std::size_t saving_ns) const {
  constexpr std::size_t kMakingNsARow = 4;
  auto& kept = lists_[dimension];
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

Result<std::shared_ptr<const RowLists>> Run::MakeLists(int dimension) const {
  const auto& levels = directory_.dimensions(dimension).levels();
  const LevelView leaves = SC_TRY(LevelAt({.dimension = dimension, .level = levels.size() - 1}));
  const bool omits = leaves.storage == pb::RunDimension::UNCOMMON_ROWS;
  const std::vector<std::uint32_t> codes = DecodeCodes(leaves, rows());
  return std::make_shared<const RowLists>(std::span(codes).first(rows()), leaves.planes.bits,
                                          omits ? std::optional(leaves.common_code) : std::nullopt);
}

Result<std::optional<MeasureView>> Run::Measure(ColumnId column) const {
  const pb::RunMeasure* found = MeasureOf(column);
  if (found == nullptr) return std::nullopt;
  MeasureView view;
  view.values = SC_TRY(Packed(found->values(), view.copies));
  view.skips_nulls = view.values.count != rows();
  if (found->has_present()) {
    view.present = SC_TRY(Ranked(found->present(), rows(),
                                 view.skips_nulls ? std::optional(view.values.count) : std::nullopt,
                                 view.copies));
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
  view.entities = SC_TRY(Packed(directory_.segment_entities(), view.copies));
  view.ids = SC_TRY(Packed(directory_.entities(), view.copies));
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
