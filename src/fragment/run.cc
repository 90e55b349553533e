#include "fragment/run.h"

#include <algorithm>
#include <cstring>
#include <format>
#include <functional>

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
  const std::string_view directory = file.substr(offset, trailer.directory_bytes);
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
  lists_ = std::vector<KeptLists>(directory_.dimensions_size());
  for (int dimension = 0; dimension < directory_.dimensions_size(); ++dimension) {
    const auto& levels = directory_.dimensions(dimension).levels();
    if (levels.empty()) return Damaged("a dimension has no level");
    for (int level = 0; level < levels.size(); ++level) {
      levels_[ColumnId{levels[level].column()}].place = {.dimension = dimension, .level = level};
    }
  }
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

Result<const char*> Run::Section(std::uint32_t section, std::size_t bytes) const {
  SC_TRY(CheckSize(section, bytes));
  const std::size_t offset = directory_.section_offsets(static_cast<int>(section));
  WillRead(file_.view.substr(offset, bytes));
  if (!sections_[section].verified.load(std::memory_order_relaxed)) {
    SC_TRY(Verify(section, file_.view.substr(offset, bytes)));
    sections_[section].verified.store(true, std::memory_order_relaxed);
  }
  return file_.view.data() + offset;
}

Result<const Word*> Run::Words(std::uint32_t section, std::size_t count) const {
  const char* bytes = SC_TRY(Section(section, sizeof(Word) * count));
  if ((bytes - file_.view.data()) % sizeof(Word) != 0) return Damaged("a section is misaligned");
  return reinterpret_cast<const Word*>(bytes);
}

Result<PackedInts> Run::Packed(const pb::PackedSection& packed) const {
  Packing packing{.base = packed.base(), .width = packed.width()};
  if (packed.has_null_value()) packing.null_value = packed.null_value();
  if (!packing.IsValid() || packed.count() > 2 * kMaxRunRows) return Damaged("a width is wrong");
  return PackedInts{.data = SC_TRY(Section(packed.section(), packing.BytesFor(packed.count()))),
                    .count = packed.count(),
                    .packing = packing};
}

Result<Column> Run::Unpack(const pb::PackedSection& packed) const {
  PackedInts ints = SC_TRY(Packed(packed));
  const std::size_t bytes = ints.packing.BytesFor(ints.count);
  std::string copy(ints.data, bytes);
  SC_TRY(Verify(packed.section(), copy));
  copy.resize(bytes + kReadAheadBytes);
  ints.data = copy.data();
  return ints.ToColumn();
}

Result<RankedBits> Run::Ranked(std::uint32_t section, std::size_t bits,
                               std::optional<std::size_t> set, OwnCopies* own) const {
  const std::size_t count = WordsFor(bits);
  SC_TRY(CheckSize(section, sizeof(Word) * count));
  std::atomic<const RankedCopy*>& kept = sections_[section].kept;
  const RankedCopy* copy = kept.load(std::memory_order_acquire);
  if (copy == nullptr) {
    const Word* stored = SC_TRY(Words(section, count));
    auto made = std::make_unique<const RankedCopy>(std::span(stored, count));
    if (own != nullptr && !RankedCopy::HasRoom()) {
      copy = own->emplace_back(std::move(made)).get();
    } else {
      // Later scans will use this copy and never look at the section, which may have been read from
      // the disk again since it was verified.
      SC_TRY(Verify(section, AsBytes(made->bits().words, count)));
      if (kept.compare_exchange_strong(copy, made.get())) copy = made.release();
    }
  }
  if (set && copy->set_bits() != *set) return Damaged("a bitmap has the wrong number of bits set");
  return copy->bits();
}

Result<std::optional<LevelView>> Run::Level(ColumnId column) const {
  const auto found = levels_.find(column);
  if (found == levels_.end()) return std::nullopt;
  KnownLevel& known = found->second;
  if (const LevelView* view = known.view.load(std::memory_order_acquire)) {
    WillRead(AsBytes(view->planes.first, view->planes.stride * view->planes.bits));
    for (const PackedInts& table : {view->labels, view->zones}) {
      WillRead({table.data, table.packing.BytesFor(table.count)});
    }
    return *view;
  }
  const LevelView view = SC_TRY(LevelAt(known.place));
  if (!view.copies.empty()) return view;
  auto kept = std::make_unique<LevelView>(view);
  if (const LevelView* none = nullptr; known.view.compare_exchange_strong(none, kept.get())) {
    std::ignore = kept.release();
  }
  return view;
}

Status Run::Warm(const Run* like) const {
  for (std::uint32_t section = 0; const std::size_t bytes : directory_.section_bytes()) {
    SC_TRY(Section(section++, bytes));
  }
  if (like == nullptr) return {};
  for (const auto& [column, known] : like->levels_) {
    if (known.view.load() != nullptr && RankedCopy::HasRoom()) SC_TRY(Level(column));
  }
  return {};
}

Result<LevelView> Run::LevelAt(LevelPlace place) const {
  const pb::RunDimension& dimension = directory_.dimensions(place.dimension);
  const pb::RunLevel& level = dimension.levels(place.level);
  const std::uint32_t code_bits = dimension.levels().rbegin()->bits();
  if (code_bits > kMaxCodeBits || level.bits() > code_bits ||
      dimension.common_code() >> code_bits != 0) {
    return Damaged("a code is too long");
  }
  LevelView view{.dimension = place.dimension,
                 .storage = dimension.storage(),
                 .planes = {.stride = PlaneStride(dimension.stored())},
                 .common_code = dimension.common_code() >> (code_bits - level.bits()),
                 .labels = SC_TRY(Packed(level.labels())),
                 .zones = SC_TRY(Packed(dimension.zones())),
                 .finer_bits = code_bits - level.bits()};
  view.starts = SC_TRY(
      Ranked(level.starts(), std::size_t{1} << level.bits(), view.labels.count, &view.copies));
  if (!TestBit(view.starts.words, 0) || view.zones.count != 2 * fragment_ends().size()) {
    return Damaged("a level is incomplete");
  }

  for (int above = 0; above <= place.level; ++above) {
    const pb::RunLevel& part = dimension.levels(above);
    const auto* planes =
        SC_TRY(Words(part.planes(), view.planes.stride * (part.bits() - view.planes.bits)));
    if (above == 0) view.planes.first = planes;
    if (planes != view.planes.first + view.planes.stride * view.planes.bits) {
      return Damaged("a dimension's planes are apart");
    }
    view.planes.bits = part.bits();
  }

  if (view.storage == pb::RunDimension::UNCOMMON_ROWS) {
    view.stored = SC_TRY(Ranked(dimension.uncommon(), rows(), dimension.stored(), &view.copies));
  } else if (view.storage == pb::RunDimension::EVERY_SEGMENT && directory_.has_entities()) {
    view.stored = SC_TRY(Ranked(directory_.segment_starts(), rows(), dimension.stored()));
    if (!TestBit(view.stored.words, 0)) return Damaged("a row is in no segment");
  } else if (view.storage != pb::RunDimension::EVERY_ROW || dimension.stored() != rows()) {
    return Damaged("a dimension has the wrong number of rows");
  }
  return view;
}

std::shared_ptr<const RowLists> Run::Lists(int dimension, std::size_t saving_ns) const {
  constexpr std::size_t kMakingNsARow = 4;
  KeptLists& kept = lists_[dimension];
  if (auto lists = kept.Get()) return lists;
  const pb::RunDimension& stored = directory_.dimensions(dimension);
  const std::size_t listed =
      stored.storage() == pb::RunDimension::UNCOMMON_ROWS ? stored.stored() : rows();
  const std::size_t codes = std::size_t{1}
                            << std::min(stored.levels().rbegin()->bits(), kMaxCodeBits);
  if (kept.Reserve(saving_ns, kMakingNsARow * (rows() + codes),
                   sizeof(std::uint32_t) * (listed + codes))) {
    // Damage is reported by whoever reads those planes next.
    kept.Put(MakeLists(dimension).value_or(nullptr));
  }
  return kept.Get();
}

// Lists outlast the scan that makes them, so they come from a copy that is verified as it stands.
Result<std::shared_ptr<const RowLists>> Run::MakeLists(int dimension) const {
  const auto& levels = directory_.dimensions(dimension).levels();
  LevelView leaves = SC_TRY(LevelAt({.dimension = dimension, .level = levels.size() - 1}));
  const std::vector<Word> planes(leaves.planes.first,
                                 leaves.planes.first + (leaves.planes.stride * leaves.planes.bits) +
                                     (kReadAheadBytes / sizeof(Word)));
  leaves.planes.first = planes.data();
  std::string_view rest = AsBytes(planes.data(), planes.size());
  for (const pb::RunLevel& level : levels) {
    const auto section = static_cast<int>(level.planes());
    const std::size_t bytes = directory_.section_bytes(section);
    if (Checksum(rest.substr(0, bytes)) != directory_.section_checksums(section)) {
      return Damaged("a dimension's planes changed");
    }
    rest.remove_prefix(bytes);
  }
  const bool omits = leaves.storage == pb::RunDimension::UNCOMMON_ROWS;
  const std::vector<std::uint32_t> codes = DecodeCodes(leaves, rows());
  return std::make_shared<const RowLists>(std::span(codes).first(rows()), leaves.planes.bits,
                                          omits ? std::optional(leaves.common_code) : std::nullopt);
}

Result<std::optional<MeasureView>> Run::Measure(ColumnId column) const {
  const auto found =
      std::ranges::find(directory_.measures(), std::to_underlying(column), &pb::RunMeasure::column);
  if (found == directory_.measures().end()) return std::nullopt;
  MeasureView view{.values = SC_TRY(Packed(found->values()))};
  view.skips_nulls = view.values.count != rows();
  if (found->has_present()) {
    view.present = SC_TRY(Ranked(found->present(), rows(),
                                 view.skips_nulls ? std::optional(view.values.count) : std::nullopt,
                                 &view.copies));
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
  SegmentsView view{.entities = SC_TRY(Packed(directory_.segment_entities())),
                    .ids = SC_TRY(Packed(directory_.entities()))};
  view.starts = SC_TRY(Ranked(directory_.segment_starts(), rows(), view.entities.count));
  if (!TestBit(view.starts.words, 0)) return Damaged("a row is in no segment");
  for (std::size_t segment = 0; segment < view.entities.count; ++segment) {
    if (static_cast<std::size_t>(view.entities[segment]) >= view.ids.count) {
      return Damaged("a segment has no entity");
    }
  }
  return view;
}

}  // namespace shellcube::fragment
