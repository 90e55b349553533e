#include "fragment/run_builder.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <memory>
#include <numeric>
#include <ranges>

#include "base/bytes.h"
#include "base/parallel.h"
#include "fragment/hierarchy_codes.h"
#include "fragment/members.h"
#include "fragment/numbers.h"
#include "fragment/packed.h"
#include "fragment/planes.h"
#include "fragment/run_format.h"
#include "fragment/splitter.h"
#include "proto/run.pb.h"

namespace shellcube::fragment {
namespace {

// Smaller fragments let a query skip more, but each has a zone in every dimension, and a segment
// for each of its entities.
constexpr std::size_t kFragmentRows = 4096;
constexpr std::size_t kFragmentsOfALargeRun = 24;  // Roughly. See journal/one-store.md.
// A measure with at most one NULL in this many rows keeps their places, which is quicker to sum.
constexpr std::size_t kNullsLeftInPlace = 8;

// Rows' entities as numbers from 0, in the order of their ids.
struct Entities {
  std::vector<std::int64_t> ids;
  std::vector<std::uint32_t> of_row;
};

Entities NumberEntities(std::span<const std::int64_t> rows) {
  Entities entities;
  absl::flat_hash_map<std::int64_t, std::uint32_t> numbers;
  entities.of_row.reserve(rows.size());
  for (const std::int64_t id : rows) {
    const auto [found, is_new] = numbers.try_emplace(id, entities.ids.size());
    if (is_new) entities.ids.push_back(id);
    entities.of_row.push_back(found->second);
  }
  std::ranges::sort(entities.ids);
  std::vector<std::uint32_t> ranks(entities.ids.size());
  for (std::uint32_t rank = 0; rank < ranks.size(); ++rank) {
    ranks[numbers[entities.ids[rank]]] = rank;
  }
  for (std::uint32_t& number : entities.of_row) number = ranks[number];
  return entities;
}

std::vector<std::uint32_t> OrderByEntity(const Entities& entities, std::size_t rows) {
  std::vector<std::uint32_t> order(rows);
  std::ranges::iota(order, 0U);
  std::vector<std::uint32_t> next(entities.ids.size() + 1);
  for (const std::uint32_t entity : entities.of_row) ++next[entity + 1];
  std::partial_sum(next.begin(), next.end(), next.begin());
  for (std::uint32_t row = 0; row < entities.of_row.size(); ++row) {
    order[next[entities.of_row[row]]++] = row;
  }
  return order;
}

// Doubles that were typed as short decimals take far fewer bits as integers.
std::optional<std::uint32_t> ToDecimals(std::vector<std::int64_t>& values) {
  const auto scaled = [](std::int64_t value, std::uint32_t decimals) -> Value {
    const double whole = std::nearbyint(DecodeDouble(value) * kPowersOfTen[decimals]);
    if (!(std::abs(whole) < 0x1p51)) return {};
    const auto integer = static_cast<std::int64_t>(whole);
    if (EncodeDouble(static_cast<double>(integer) / kPowersOfTen[decimals]) != value) return {};
    return integer;
  };
  std::vector<std::int64_t> integers(values.size());
  for (std::uint32_t decimals = 0; decimals < kPowersOfTen.size(); ++decimals) {
    std::size_t done = 0;
    for (; done < values.size(); ++done) {
      const Value integer = scaled(values[done], decimals);
      if (!integer) break;
      integers[done] = *integer;
    }
    if (done == values.size()) {
      values = std::move(integers);
      return decimals;
    }
  }
  return {};
}

// Where a run's rows come from, and how they are cut.
struct Arrangement {
  std::vector<std::uint32_t> order;  // The facts' rows, in the order stored.
  std::vector<std::uint32_t> fragment_ends;
  std::vector<std::int64_t> entities;
  std::vector<std::uint32_t> segment_rows;
  std::vector<std::uint32_t> segment_entities;
  std::vector<Word> segment_starts;
};

Arrangement Arrange(const Facts& facts, std::span<const SplitDimension> split) {
  Entities entities = NumberEntities(facts.entities);
  Arrangement rows{.order = OrderByEntity(entities, facts.rows)};
  rows.fragment_ends =
      SplitRows(split, std::max(kFragmentRows, facts.rows / kFragmentsOfALargeRun), rows.order);
  if (facts.entities.empty()) return rows;

  rows.entities = std::move(entities.ids);
  rows.segment_starts.resize(WordsFor(facts.rows));
  std::uint32_t row = 0;
  for (const std::uint32_t end : rows.fragment_ends) {
    for (const std::uint32_t begin = row; row < end; ++row) {
      const std::uint32_t entity = entities.of_row[rows.order[row]];
      if (row > begin && entity == rows.segment_entities.back()) continue;
      SetBit(rows.segment_starts.data(), row);
      rows.segment_entities.push_back(entity);
      rows.segment_rows.push_back(row);
    }
  }
  return rows;
}

struct StoredMeasure {
  std::vector<std::int64_t> values;
  std::vector<Word> present;  // Empty if no row is NULL.
  std::optional<std::uint32_t> decimals;
};

// Moves each value to its row. A NULL row repeats a neighbour, so the range stays the same.
void FillGaps(const std::vector<Word>& present, std::size_t rows,
              std::vector<std::int64_t>& values) {
  std::size_t before = values.size();
  values.resize(rows);
  for (std::size_t row = rows; row-- > 0;) {
    before -= TestBit(present.data(), row) ? 1 : 0;
    values[row] = values[TestBit(present.data(), row) || before == 0 ? before : before - 1];
  }
}

StoredMeasure StoreMeasure(const MeasureFacts& measure) {
  const std::size_t rows = measure.column.size();
  StoredMeasure stored{.values = {measure.column.values.begin(), measure.column.values.end()},
                       .present = std::vector<Word>(WordsFor(rows))};
  std::size_t count = 0;
  for (std::size_t row = 0; row < rows; ++row) {
    const Word has_value = measure.column.nulls[row] == 0 ? 1 : 0;
    stored.values[count] = measure.column.values[row];
    count += has_value;
    stored.present[row / 64] |= has_value << (row % 64);
  }
  stored.values.resize(count);
  if (measure.is_double) stored.decimals = ToDecimals(stored.values);
  if (count == rows) {
    stored.present.clear();
  } else if (count >= rows - rows / kNullsLeftInPlace) {
    FillGaps(stored.present, rows, stored.values);
  }
  return stored;
}

struct StoredDimension {
  pb::RunDimension::Storage storage = pb::RunDimension::EVERY_ROW;
  std::uint32_t common_code = 0;
  std::vector<Word> uncommon;
  std::vector<std::uint32_t> zones;
  std::size_t codes = 0;
  std::vector<Word> planes;
};

bool IsConstantInSegments(std::span<const std::uint32_t> codes, const Arrangement& rows) {
  // Bit i says that row i + 1 differs from row i.
  std::vector<Word> changes(WordsFor(codes.size()));
  MarkDifferent(codes.subspan(1), codes.data(), changes.data());
  for (std::size_t word = 0; word < changes.size(); ++word) {
    const Word carried = word == 0 ? 0 : changes[word - 1] >> 63;
    if (((changes[word] << 1 | carried) & ~rows.segment_starts[word]) != 0) return false;
  }
  return true;
}

// Chooses which rows to store, moves their codes to the front, and returns how many. Skipping rows
// costs time to read, so it must save a third of the bits.
// Requires: `codes` is followed by room for kWriteAhead more.
std::size_t DropRepeats(std::span<std::uint32_t> codes, std::uint32_t bits, const Arrangement& rows,
                        StoredDimension& stored) {
  const std::uint32_t common = CommonNumber(codes);
  std::vector<Word> uncommon(WordsFor(codes.size()));
  MarkDifferent(codes, common, uncommon.data());
  const std::size_t worthwhile = codes.size() * bits * 2 / 3;
  const std::size_t sparse_bits = codes.size() + CountBits(uncommon.data(), uncommon.size()) * bits;
  const std::size_t segments = rows.segment_rows.size();
  if (segments > 0 && segments * bits < std::min(worthwhile, sparse_bits) &&
      IsConstantInSegments(codes, rows)) {
    stored.storage = pb::RunDimension::EVERY_SEGMENT;
    LookUp(codes.data(), rows.segment_rows, codes.data());
    return segments;
  }
  if (sparse_bits >= worthwhile) return codes.size();
  stored.storage = pb::RunDimension::UNCOMMON_ROWS;
  stored.common_code = common;
  stored.uncommon = std::move(uncommon);
  return Keep(codes.data(), codes.size(), stored.uncommon.data(), false, codes.data());
}

StoredDimension StoreDimension(const DimensionFacts& dimension, const HierarchyCodes& hierarchy,
                               const Arrangement& rows) {
  const std::size_t count = dimension.members.size();
  const auto buffer = std::make_unique_for_overwrite<std::uint32_t[]>(count + kWriteAhead);
  const std::span codes(buffer.get(), count);
  LookUp(hierarchy.codes.data(), dimension.members, codes.data());

  StoredDimension stored;
  for (std::uint32_t row = 0; const std::uint32_t end : rows.fragment_ends) {
    const auto [low, high] = LowestAndHighest(codes.subspan(row, end - row));
    row = end;
    stored.zones.insert(stored.zones.end(), {low, high});
  }
  stored.codes = DropRepeats(codes, hierarchy.bits(), rows, stored);
  stored.planes = ToPlanes(codes.first(stored.codes), hierarchy.bits());
  return stored;
}

class RunWriter {
 public:
  RunWriter(const Facts& facts, const Arrangement& rows) {
    file_.reserve(facts.rows * (facts.dimensions.size() * 2 / 3 + 4 * facts.measures.size()));
    file_ = kRunMagic;
    directory_.mutable_fragment_ends()->Add(rows.fragment_ends.begin(), rows.fragment_ends.end());
    if (rows.entities.empty()) return;
    AddPacked(rows.entities, *directory_.mutable_entities());
    directory_.set_segment_starts(AddWords(rows.segment_starts));
    AddPacked(rows.segment_entities, *directory_.mutable_segment_entities());
  }

  void AddDimension(const DimensionFacts& dimension, const HierarchyCodes& hierarchy,
                    const StoredDimension& stored) {
    pb::RunDimension& out = *directory_.add_dimensions();
    AddPacked(stored.zones, *out.mutable_zones());
    out.set_storage(stored.storage);
    if (stored.storage == pb::RunDimension::UNCOMMON_ROWS) {
      out.set_common_code(stored.common_code);
      out.set_uncommon(AddWords(stored.uncommon));
    }
    out.set_stored(stored.codes);

    for (std::size_t index = 0; index < hierarchy.levels.size(); ++index) {
      const LevelCodes& codes = hierarchy.levels[index];
      pb::RunLevel& level = *out.add_levels();
      level.set_column(std::to_underlying(dimension.levels[index]));
      level.set_bits(codes.bits);
      std::vector<Word> starts(WordsFor(std::size_t{1} << codes.bits));
      for (const std::uint32_t start : codes.starts) SetBit(starts.data(), start);
      level.set_starts(AddWords(starts));
      AddPacked(codes.labels, *level.mutable_labels());
    }
    // All of a dimension's planes are adjacent, though each level's are checked apart.
    const std::size_t stride = PlaneStride(stored.codes);
    std::uint32_t done = 0;
    if (stride % 8 == 0) Align(64);
    for (pb::RunLevel& level : *out.mutable_levels()) {
      level.set_planes(AddWords(
          std::span(stored.planes).subspan(done * stride, (level.bits() - done) * stride)));
      done = level.bits();
    }
  }

  void AddMeasure(const MeasureFacts& measure, const StoredMeasure& stored) {
    pb::RunMeasure& out = *directory_.add_measures();
    out.set_column(std::to_underlying(measure.id));
    out.set_is_double(measure.is_double);
    if (stored.decimals) out.set_decimals(*stored.decimals);
    if (!stored.present.empty()) out.set_present(AddWords(stored.present));
    AddPacked(stored.values, *out.mutable_values());
  }

  std::string Finish() && {
    file_.append(kReadAheadBytes, '\0');
    const std::string directory = directory_.SerializeAsString();
    const RunTrailer trailer{.directory_bytes = directory.size(),
                             .directory_checksum = Checksum(directory)};
    file_ += directory;
    file_.append(reinterpret_cast<const char*>(&trailer), sizeof trailer);
    return std::move(file_);
  }

 private:
  void Align(std::size_t bytes) { file_.resize((file_.size() + bytes - 1) / bytes * bytes); }

  std::uint32_t EndSection(std::size_t offset) {
    directory_.add_section_offsets(offset);
    directory_.add_section_bytes(file_.size() - offset);
    directory_.add_section_checksums(Checksum(std::string_view(file_).substr(offset)));
    return directory_.section_offsets_size() - 1;
  }

  std::uint32_t AddWords(std::span<const Word> words) {
    Align(sizeof(Word));
    const std::size_t offset = file_.size();
    file_.append(reinterpret_cast<const char*>(words.data()), words.size_bytes());
    return EndSection(offset);
  }

  template <class Values>
  void AddPacked(const Values& values, pb::PackedSection& out) {
    const std::size_t offset = file_.size();
    const Packing packing = Pack(values, file_);
    out.set_section(EndSection(offset));
    out.set_count(values.size());
    out.set_width(packing.width);
    out.set_base(packing.base);
    if (packing.null_value) out.set_null_value(*packing.null_value);
  }

  std::string file_;
  pb::RunDirectory directory_;
};

// Gives codes to the dimensions that cut fragments, and arranges the rows by them.
Arrangement ArrangeByLayout(const pb::TableSchema& schema, const pb::Layout& layout,
                            const Facts& facts, std::span<HierarchyCodes> hierarchies) {
  std::vector<SplitDimension> split;
  for (const std::string& name : layout.fragment_by()) {
    const auto found = std::ranges::find(schema.dimensions(), name, &pb::DimensionSchema::name);
    if (found == schema.dimensions().end()) continue;
    const std::size_t index = found - schema.dimensions().begin();
    hierarchies[index] = AssignCodes(facts.dimensions[index].paths);
    split.push_back({.codes = &hierarchies[index], .members = facts.dimensions[index].members});
  }
  return Arrange(facts, split);
}

}  // namespace

// Building takes about half as much again as the facts.
std::uint64_t BuildBytesPerRow(const pb::TableSchema& schema) {
  return BytesPerRow(schema) * 3 / 2;
}

std::uint64_t MostRunRows(const pb::TableSchema& schema, std::uint64_t memory_bytes) {
  // Below this, each run's fixed costs would take more memory than its rows.
  constexpr std::uint64_t kFewestRows = 1 << 15;
  return std::clamp<std::uint64_t>(memory_bytes / BuildBytesPerRow(schema), kFewestRows,
                                   kMaxRunRows);
}

std::string SortAndBuildRun(const pb::TableSchema& schema, const pb::Layout& layout, Facts& facts,
                            std::size_t threads) {
  SC_CHECK(facts.rows > 0 && facts.rows <= kMaxRunRows);
  SC_CHECK(std::cmp_equal(facts.dimensions.size(), schema.dimensions_size()));
  std::vector<HierarchyCodes> hierarchies(facts.dimensions.size());
  const Arrangement rows = ArrangeByLayout(schema, layout, facts, hierarchies);
  for (std::size_t i = 0, segment = 0; i < facts.entities.size(); ++i) {
    segment += TestBit(rows.segment_starts.data(), i) ? 1 : 0;
    facts.entities[i] = rows.entities[rows.segment_entities[segment - 1]];
  }

  std::vector<StoredMeasure> measures(facts.measures.size());
  std::vector<StoredDimension> dimensions(facts.dimensions.size());
  std::ignore = ParallelFor(measures.size() + dimensions.size(), threads, [&](std::size_t i) {
    if (i < measures.size()) {
      Column& column = facts.measures[i].column;
      TakeRows(std::exchange(column, {}), rows.order, column);
      measures[i] = StoreMeasure(facts.measures[i]);
      return Status();
    }
    i -= measures.size();
    DimensionFacts& dimension = facts.dimensions[i];
    if (hierarchies[i].levels.empty()) hierarchies[i] = AssignCodes(dimension.paths);
    Reorder(dimension.members, dimension.paths[0].size(), rows.order);
    dimensions[i] = StoreDimension(dimension, hierarchies[i], rows);
    return Status();
  });

  RunWriter writer(facts, rows);
  for (std::size_t i = 0; i < measures.size(); ++i) {
    writer.AddMeasure(facts.measures[i], std::exchange(measures[i], {}));
  }
  for (std::size_t i = 0; i < dimensions.size(); ++i) {
    writer.AddDimension(facts.dimensions[i], hierarchies[i], std::exchange(dimensions[i], {}));
  }
  return std::move(writer).Finish();
}

}  // namespace shellcube::fragment
